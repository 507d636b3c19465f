package authority

import (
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

func newRetainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retain DAYS",
		Short: "Change how long servers keep what they receive",
		Long: `Change the retention. If it gets shorter, the next cuts delete what is older and
not on hold: see 'shardwitness expire'. If it gets longer, that does not undo a
cut that is already signed.

The command shows the effect, and asks before it signs.`,
		Example: "  shardwitness retain --authority /media/vault/authority 180",
		Args:    cobra.ExactArgs(1),
	}
	confirm := command.ConfirmationFlag(cmd)
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		number, err := parseNumber(args[0], "DAYS")
		if err != nil {
			return nil, err
		}
		days := uint32(number)
		if err := trust.CheckRetention(days); err != nil {
			return nil, err
		}
		c, err := a.Cluster()
		if err != nil {
			return nil, err
		}
		if days == c.RetentionDays {
			command.Say(cmd, "The retention is already %d days.", days)
			return a.Retain(days)
		}
		command.Say(cmd, "%s", describeRetention(c, days, time.Now()))
		if err := confirm.Ask(); err != nil {
			return nil, err
		}
		return a.Retain(days)
	})
}

func describeRetention(c *trust.Cluster, days uint32, now time.Time) string {
	change := fmt.Sprintf("The retention goes from %d to %d days.\n", c.RetentionDays, days)
	if days > c.RetentionDays {
		return change + fmt.Sprintf("Nothing is deleted by this, and no cut that is already signed is undone.\n"+
			"The servers will need %.1f times the room.", float64(days)/float64(c.RetentionDays))
	}

	newOldest := now.AddDate(0, 0, -int(days))
	change += fmt.Sprintf("The next cuts will DELETE up to %d days of every host's entries, for good: all that the servers received before %s.\n",
		c.RetentionDays-days, command.Day(newOldest))
	if len(c.Holds) == 0 {
		return change + "No legal hold keeps any of it."
	}
	change += "Only these legal holds keep some of it:"
	for _, hold := range c.Holds {
		change += "\n  " + command.DescribeHold(hold)
	}
	return change
}

func newHoldCommand() *cobra.Command {
	var hold trust.Hold
	var futureHosts bool
	cmd := &cobra.Command{
		Use:   "hold NAME",
		Short: "Keep what some hosts wrote from expiring",
		Long: `Place a legal hold. Repeat it under the same name to cover more hosts or periods.
A hold keeps the authority from signing cuts. It cannot undo one that is signed
already, even if that is not published yet. With --until, it does not keep a life
that begins after that time.

The command shows which hosts the hold covers, and asks before it signs. A
pattern that matches no enrolled host is taken for a mistake.`,
		Example: "  shardwitness hold --authority /media/vault/authority case-17 --hosts 'web-*' --since 2027-01-01T00:00:00Z",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&hold.Hosts, "hosts", "", "a host's `NAME`, in which * stands for any characters")
	cmd.MarkFlagRequired("hosts")
	command.TimeFlag(cmd, &hold.Since, "since", "the start of the period (default open)")
	command.TimeFlag(cmd, &hold.Until, "until", "the end of the period (default open)")
	// This lets a hold cover hosts that are not yet enrolled. It is off because a hold on a misspelt name would keep
	// nothing. Turn it on when such hosts are really meant. The gain was not measured. See "A typo could order 81 days
	// deleted" in journal/bugs.md.
	cmd.Flags().BoolVar(&futureHosts, "future-hosts", false, "accept a pattern that matches no host yet")
	confirm := command.ConfirmationFlag(cmd)
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		hold.Name = args[0]
		if err := hold.Check(); err != nil {
			return nil, err
		}
		c, enrolled, err := clusterAndHosts(a)
		if err != nil {
			return nil, err
		}
		covered := hostsUnder(enrolled, hold)
		if len(covered) == 0 && !futureHosts {
			return nil, fmt.Errorf("no enrolled host matches %s, so this hold would keep nothing: "+
				"check the spelling with 'shardwitness show' on the authority's folder, or add --future-hosts", hold.Hosts)
		}

		command.Say(cmd, "This places the hold %s.", command.DescribeHold(hold))
		command.Say(cmd, "It covers %s. %s", describeHosts(covered), describeWhatIsKept(hold))
		if err := sayWhatIsCut(cmd, a, hold); err != nil {
			return nil, err
		}
		for _, order := range c.Purges {
			if hold.Covers(order.Host) {
				command.Say(cmd, "It does not undo the purge of %s.", command.DescribePurge(order))
			}
		}
		if err := confirm.Ask(); err != nil {
			return nil, err
		}
		return a.Hold(hold)
	})
}

// describeWhatIsKept follows R33. A life is cut only from its start, so one that the period
// touches also keeps all that comes after the period. One that begins later keeps nothing.
func describeWhatIsKept(hold trust.Hold) string {
	if hold.Until.IsZero() {
		return "Nothing of theirs from its start on expires until it is released."
	}
	return "Nothing of theirs from its period expires until it is released.\n" +
		"A life that begins after its end expires as usual. To keep those too, leave out --until."
}

func sayWhatIsCut(cmd *cobra.Command, a *authority.Authority, hold trust.Hold) error {
	latest, err := a.LatestCutDate()
	if err != nil {
		return err
	}
	command.Say(cmd, "It cannot undo a cut that is already signed.")
	if !latest.IsZero() && !hold.Since.After(latest) {
		command.Say(cmd, "Cuts are signed up to %s, so what was received before then may be lost to this hold.", command.Day(latest))
	}
	return nil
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
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		name := args[0]
		c, enrolled, err := clusterAndHosts(a)
		if err != nil {
			return nil, err
		}
		var lifted, staying []trust.Hold
		for _, hold := range c.Holds {
			if hold.Name == name {
				lifted = append(lifted, hold)
			} else {
				staying = append(staying, hold)
			}
		}
		if len(lifted) == 0 {
			return a.Release(name) // which says that there is none
		}

		for _, hold := range lifted {
			command.Say(cmd, "This lifts the hold %s.", command.DescribeHold(hold))
		}
		released := hostsUnder(enrolled, lifted...)
		command.Say(cmd, "It covers %s. The next cuts will DELETE, for good, what the servers received from them before %s.",
			describeHosts(released), command.Day(time.Now().Add(-c.Retention())))
		if stillHeld := hostsUnder(released, staying...); len(stillHeld) > 0 {
			command.Say(cmd, "Other holds still keep their own periods of %s.", describeHosts(stillHeld))
		}
		if err := confirm.Ask(); err != nil {
			return nil, err
		}
		return a.Release(name)
	})
}

func clusterAndHosts(a *authority.Authority) (*trust.Cluster, []string, error) {
	c, err := a.Cluster()
	if err != nil {
		return nil, nil, err
	}
	hosts, err := a.Hosts()
	return c, hosts, err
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
