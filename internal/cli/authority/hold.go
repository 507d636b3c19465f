package authority

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// namedHosts is how many hosts a message names before it only counts them.
const namedHosts = 5

// exitPartial is for a hold that is placed, while the cluster file by itself would delete some of what it covers.
const exitPartial = 3

func newHoldCommand() *cobra.Command {
	var hold trust.Hold
	var futureHosts, quiet bool
	cmd := &cobra.Command{
		Use:   "hold NAME",
		Short: "Keep what some hosts wrote from expiring",
		Long: `Place a legal hold. Repeat it under the same name to cover more hosts or periods.
A hold keeps the authority from signing cuts, and suspends its hosts' purges. It
is in force against what is signed already once seven servers have it. With
--until, it does not keep a life that begins after that time.

Every host gets the cluster file, and so does an intruder on one. The file shows
a hold's pattern and period, but not its name. With --quiet the hold stays out of
that file, and keeps all of its hosts' entries whatever the period. The servers get
it sealed: carry the file sealed-holds beside the cluster file, and run 'publish'.
To put it into the cluster file later, place it again without --quiet.

If there may be unpublished cuts, a quiet hold also signs a version of the cluster
file that changes nothing else. If one of its hosts has a purge, it exits with 3,
since only sealed-holds stops that. It is placed all the same.

The command shows which hosts the hold covers, and asks before it signs. A
pattern that matches no enrolled host is taken for a mistake. The authority knows
a registrar's hosts from the weekly expiry, so a newer one needs --future-hosts,
unless it has been revoked by name.`,
		Example: "  shardwitness hold --authority /media/vault/authority case-17 --hosts 'web-*' --since 2027-01-01T00:00:00Z",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&hold.Hosts, "hosts", "", "a host's `NAME`, in either case, in which * stands for any characters")
	cmd.MarkFlagRequired("hosts")
	command.TimeFlag(cmd, &hold.Since, "since", "the start of the period (default open)")
	command.TimeFlag(cmd, &hold.Until, "until", "the end of the period (default open)")
	// This lets a hold cover hosts that are not yet enrolled. It is off because a hold on a misspelt name would keep
	// nothing. Turn it on when such hosts are really meant. The gain was not measured. See "A typo could order 81 days
	// deleted" in journal/bugs.md.
	cmd.Flags().BoolVar(&futureHosts, "future-hosts", false, "accept a pattern that matches no host yet")
	// This tells no intruder of the inquiry. It is off because servers and rebuilds cannot see which hosts such a
	// hold covers. Turn it on while an intruder may still be on any host. See journal/quiet-holds.md.
	cmd.Flags().BoolVar(&quiet, "quiet", false, "keep the hold out of the cluster file, which every host gets")
	confirm := command.ConfirmationFlag(cmd)
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		hold.Name = args[0]
		if err := hold.Check(); err != nil {
			return err
		}
		c, enrolled, err := clusterAndHosts(a)
		if err != nil {
			return err
		}
		covered := hostsUnder(enrolled, hold)
		isDelegated := mayCoverDelegatedHosts(c, hold)
		if len(covered) == 0 && !futureHosts {
			if err := checkCoversADelegatedHost(a, c, hold); err != nil {
				return err
			}
		}

		command.Say(cmd, "This places the hold %s.", command.DescribeHold(hold))
		command.Say(cmd, "It covers %s. %s", describeCovered(covered, isDelegated), describeWhatIsKept(hold, quiet))
		if isDelegated {
			command.Say(cmd, "Only the servers know a registrar's hosts, so check the spelling with 'shardwitness hosts'.")
		}
		if err := sayWhatIsCut(cmd, a, hold); err != nil {
			return err
		}
		sayWhatIsPurged(cmd, c, hold, quiet)
		if !quiet {
			command.Say(cmd, "Every host will see its pattern and its period. If an intruder may still be on one, add --quiet.")
		}
		if err := confirm.Ask(); err != nil {
			return err
		}
		if quiet {
			return holdQuietly(cmd, a, hold)
		}
		signed, err := a.Hold(hold)
		if err != nil {
			return err
		}
		sayAmended(cmd, a, c, signed)
		command.Say(cmd, "The hold is NOT IN FORCE against what is signed already until 'publish' says that seven servers or more have it.")
		return nil
	})
}

func holdQuietly(cmd *cobra.Command, a *authority.Authority, hold trust.Hold) error {
	sealed, err := a.HoldQuietly(hold, time.Now())
	if err != nil {
		return err
	}
	// From here on nothing more is signed against the hold, so this misses no cut.
	toPublish, err := a.OutdateCuts()
	if err != nil {
		return fmt.Errorf("the hold is placed, but does not stop cuts that are signed already: %w", err)
	}
	// This folder cannot show that nothing is signed: it may have been put back from an image.
	command.Say(cmd, "The hold is placed. It is NOT IN FORCE against what is signed already until 'publish' says that seven servers or more have it.")
	command.Say(cmd, "So far only this folder has it: back it up now. Then carry %s BESIDE the cluster file, and run 'shardwitness publish'. No host gets it.", a.SealedHoldsPath())
	if toPublish != nil {
		command.Say(cmd, "The servers also need version %d of %s, which does not show the hold. Delete every unpublished file of cuts.", toPublish.Version, a.ClusterPath())
	}
	if len(sealed.Purges) > 0 {
		return command.ExitError{Code: exitPartial, Err: errors.New("the cluster file orders a purge of what the hold covers: " +
			"unless that was carried out before, publishing the file without sealed-holds DELETES held entries")}
	}
	return nil
}

// purgesUnder returns the purges that are in force for a hold's hosts.
func purgesUnder(c *trust.Cluster, hold trust.Hold) (purges []trust.Purge) {
	for _, order := range c.Purges {
		if hold.Covers(order.Host) && order.FromEpoch != trust.Suspended {
			purges = append(purges, order)
		}
	}
	return purges
}

// describeWhatIsKept follows R33. A life is cut only from its start, so one that the period
// touches also keeps all that comes after the period. One that begins later keeps nothing.
func describeWhatIsKept(hold trust.Hold, isQuiet bool) string {
	if isQuiet {
		return "Nothing of theirs expires until it is released."
	}
	if hold.Until.IsZero() {
		return "Nothing of theirs from its start on expires until it is released."
	}
	return "Nothing of theirs from its period expires until it is released.\n" +
		"A life that begins after its end expires as usual, from the next week on. To keep those too, leave out --until."
}

func sayWhatIsCut(cmd *cobra.Command, a *authority.Authority, hold trust.Hold) error {
	latest, err := a.LatestCutDate()
	if err != nil {
		return err
	}
	command.Say(cmd, "It cannot undo a cut that the servers have obeyed, unless they have yet to erase.")
	if !latest.IsZero() && !hold.Since.After(latest) {
		command.Say(cmd, "Cuts are signed up to %s, so what was received before then may be lost to this hold.", command.Day(latest))
	}
	return nil
}

func sayWhatIsPurged(cmd *cobra.Command, c *trust.Cluster, hold trust.Hold, isQuiet bool) {
	for _, order := range purgesUnder(c, hold) {
		if isQuiet {
			command.Say(cmd, "The purge of %s waits for the release. What the servers have erased already stays lost. "+
				"To read the rest, place the hold without --quiet.", command.DescribePurge(order))
		} else {
			command.Say(cmd, "It suspends the purge of %s. What the servers have erased already stays lost. "+
				"Any entries of that life from before the switch to agreement will come only with 'rebuild --apart', so rebuild them first.", command.DescribePurge(order))
		}
	}
}

func newReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release NAME",
		Short: "Lift a legal hold",
		Long: `Lift a legal hold. The next cuts then delete whatever only this hold has kept.

The command shows the effect, and asks before it signs.`,
		Example: "  shardwitness release --authority /media/vault/authority case-17",
		Args:    cobra.ExactArgs(1),
	}
	confirm := command.ConfirmationFlag(cmd)
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		name := args[0]
		c, enrolled, err := clusterAndHosts(a)
		if err != nil {
			return err
		}
		holds, err := a.Holds()
		if err != nil {
			return err
		}
		var lifted, staying []trust.Hold
		for _, hold := range holds {
			if a.IsNamed(hold, name) {
				command.Say(cmd, "This lifts the hold %s.", command.DescribeOwnHold(hold))
				lifted = append(lifted, hold.Hold)
			} else {
				staying = append(staying, hold.Hold)
			}
		}
		if len(lifted) == 0 {
			_, err := a.Release(name) // which says that there is none
			return err
		}

		released := hostsUnder(enrolled, lifted...)
		isDelegated := slices.ContainsFunc(lifted, func(hold trust.Hold) bool { return mayCoverDelegatedHosts(c, hold) })
		command.Say(cmd, "It covers %s. The next cuts will DELETE, for good, what the servers received from them before %s.",
			describeCovered(released, isDelegated), command.Day(time.Now().Add(-c.Retention())))
		if stillHeld := hostsUnder(released, staying...); len(stillHeld) > 0 {
			command.Say(cmd, "Other holds still keep their own periods of %s.", describeHosts(stillHeld))
		}
		for _, hold := range lifted {
			for _, order := range purgesUnder(c, hold) {
				command.Say(cmd, "It will no longer put off the purge of %s.", command.DescribePurge(order))
			}
		}
		if err := confirm.Ask(); err != nil {
			return err
		}
		signed, err := a.Release(name)
		if err != nil {
			return err
		}
		if signed.Digest() != c.Digest() {
			sayAmended(cmd, a, c, signed)
			sayIfQuietHoldTakesOver(cmd, a, holds, lifted)
		}
		if slices.ContainsFunc(holds, func(hold authority.Hold) bool { return hold.IsQuiet() && a.IsNamed(hold, name) }) {
			command.Say(cmd, "%s", adviseOnQuietRelease(a, c, lifted))
		}
		return nil
	})
}

func sayIfQuietHoldTakesOver(cmd *cobra.Command, a *authority.Authority, holds []authority.Hold, lifted []trust.Hold) {
	for _, hold := range holds {
		overlaps := func(other trust.Hold) bool { return authority.MayOverlap(hold.Hold, other) }
		if hold.IsQuiet() && !slices.Contains(lifted, hold.Hold) && slices.ContainsFunc(lifted, overlaps) {
			command.Say(cmd, "Carry %s BESIDE the cluster file, or the servers may not know of the quiet hold %s.", a.SealedHoldsPath(), hold.Name)
		}
	}
}

func adviseOnQuietRelease(a *authority.Authority, c *trust.Cluster, lifted []trust.Hold) string {
	if slices.ContainsFunc(lifted, func(hold trust.Hold) bool { return len(purgesUnder(c, hold)) > 0 }) {
		return fmt.Sprintf("The hold was quiet, so its purges wait until the next expiry tells the servers. To free their room now, "+
			"carry %s beside the cluster file, and run 'shardwitness publish'.", a.SealedHoldsPath())
	}
	return "The hold was quiet, so there is nothing to publish now. The next expiry tells the servers."
}

func clusterAndHosts(a *authority.Authority) (*trust.Cluster, []string, error) {
	c, err := a.Cluster()
	if err != nil {
		return nil, nil, err
	}
	hosts, err := a.Hosts()
	return c, hosts, err
}

// checkCoversADelegatedHost is for a hold that covers none of the authority's own hosts. A misspelt one would keep nothing.
func checkCoversADelegatedHost(a *authority.Authority, c *trust.Cluster, hold trust.Hold) error {
	if !mayCoverDelegatedHosts(c, hold) {
		return fmt.Errorf("no enrolled host matches %s, so this hold would keep nothing: "+
			"check the spelling with 'shardwitness show' on the authority's folder, or add --future-hosts", hold.Hosts)
	}
	placed, err := a.Holds()
	if err != nil {
		return err
	}
	hasItsPattern := func(other authority.Hold) bool { return other.Hosts == hold.Hosts }
	isCovered := func(order trust.Purge) bool { return hold.Covers(order.Host) }
	if takesInARegistrar(c, hold) || slices.ContainsFunc(placed, hasItsPattern) || slices.ContainsFunc(c.Purges, isCovered) {
		return nil
	}
	// After a break-in the hold follows the revocation, and 'publish' checks the spelling of that.
	if c.HasRevocationNaming(hold.Hosts) {
		return nil
	}
	if isSighted, err := a.HasSighted(hold.Covers); isSighted || err != nil {
		return err
	}
	return fmt.Errorf("no expiry has shown this authority a host that matches %s, so the hold was NOT placed: "+
		"check the spelling with 'shardwitness hosts', and add --future-hosts if the host is newer than the last expiry", hold.Hosts)
}

// takesInARegistrar reports whether a hold covers all hosts of one of a registrar's patterns.
func takesInARegistrar(c *trust.Cluster, hold trust.Hold) bool {
	return slices.ContainsFunc(c.Registrars, func(r trust.Registrar) bool { return slices.ContainsFunc(r.Hosts, hold.Covers) })
}

// mayCoverDelegatedHosts reports whether a hold's pattern lies within a registrar's, or takes one in.
func mayCoverDelegatedHosts(c *trust.Cluster, hold trust.Hold) bool {
	return c.IsDelegated(hold.Hosts) || takesInARegistrar(c, hold)
}

// hostsUnder returns the hosts that any of the holds covers.
func hostsUnder(hosts []string, holds ...trust.Hold) []string {
	var covered []string
	for _, host := range hosts {
		if slices.ContainsFunc(holds, func(hold trust.Hold) bool { return hold.Covers(host) }) {
			covered = append(covered, host)
		}
	}
	return covered
}

// describeCovered names the hosts under a hold. The authority knows only those that it has enrolled itself.
func describeCovered(known []string, isDelegated bool) string {
	const delegated = "every host of that pattern that a registrar has enrolled"
	switch {
	case !isDelegated:
		return describeHosts(known)
	case len(known) == 0:
		return delegated
	}
	return describeHosts(known) + ", and " + delegated
}

func describeHosts(hosts []string) string {
	switch {
	case len(hosts) == 0:
		return "no enrolled host"
	case len(hosts) == 1:
		return fmt.Sprintf("1 enrolled host (%s)", hosts[0])
	case len(hosts) > namedHosts:
		return fmt.Sprintf("%d enrolled hosts (%s and others)", len(hosts), strings.Join(hosts[:namedHosts], ", "))
	}
	return fmt.Sprintf("%d enrolled hosts (%s)", len(hosts), strings.Join(hosts, ", "))
}
