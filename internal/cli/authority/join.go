package authority

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join FILE...",
		Short: "Take in cluster files that a restored authority has forgotten",
		Long: `Servers and hosts take a cluster file only if it names the one that they have.
So an authority that was restored from an old backup must take in what it has
missed. 'shardwitness status --save-files' fetches that from the servers.

If the authority has signed nothing since the restore, it just takes the later
file. Otherwise there are two branches, and it signs a file that joins them. That
has the keys, revocations, purges and holds of both, and the longer retention. No
key that either branch has retired comes back into force. A purge is suspended if
the other branch holds its host. Where the two differ in an address, a relay or
an allowance, FILE counts. A registrar gets the earlier end and the lower rate.

If one branch has retired a key at a version where the other still has it, the
join needs --servers-have. A key that the servers' own branch has retired then
counts for no receipt from that version on.

It shows the effect of a join, and asks before it signs. It takes in all the
files or none, and the authority begins no life while one of them is left.`,
		Example: "  shardwitness join --authority /media/vault/authority /media/exchange/in-force/*.json",
		Args:    cobra.MinimumNArgs(1),
	}
	var serversHave trust.ShortDigest
	cmd.Flags().Func("servers-have", "the `DIGEST` of the file that the servers have in force, or its first 16 digits", func(text string) error {
		digits := min(len(text), 2*len(serversHave))
		return serversHave.UnmarshalText([]byte(text[:digits]))
	})
	confirmation := command.ConfirmationFlag(cmd)
	confirm := func(joinings []authority.Joining) error {
		for _, j := range joinings {
			command.Say(cmd, "Neither of the authority's own file, %s, and %s replaces the other. Version %d will join them.",
				command.DescribeFile(j.Ours), command.DescribeFile(j.Theirs), j.Joined.Version)
			for _, effect := range effectsOfJoin(j) {
				command.Say(cmd, "  %s", effect)
			}
		}
		return confirmation.Ask()
	}
	return amending(cmd, func(a *authority.Authority, names []string) (*trust.Cluster, error) {
		files, err := readOwnFiles(cmd, a, names)
		if err != nil {
			return nil, err
		}
		before, err := a.Cluster()
		if err != nil {
			return nil, err
		}
		current, err := a.TakeIn(files, serversHave, confirm)
		if errors.Is(err, trust.ErrWhichBranch) {
			return nil, fmt.Errorf("%w. Say with --servers-have which file the servers have in force, and name that file first: "+
				"'shardwitness status --json' shows each one's cluster_digest", err)
		}
		if err != nil {
			return nil, err
		}
		sayForgottenKeys(cmd, before, current)
		return current, nil
	})
}

// sayForgottenKeys names the registrars and relays in force that the authority has only now learnt of.
// If it could not notice its restore, it may have revoked their earlier keys in their place.
func sayForgottenKeys(cmd *cobra.Command, before, current *trust.Cluster) {
	const message = "The %s %s has a key that this authority had forgotten, and that is not revoked. If you have revoked that name since the restore, do so again."
	for _, r := range current.Registrars {
		if before.RegistrarOf(r.Key) == nil && !r.IsRevoked(current) {
			command.Say(cmd, message, "registrar", r.Name)
		}
	}
	for _, r := range current.Relays {
		if _, wasKnown := before.RelayOf(r.Key); !wasKnown {
			command.Say(cmd, message, "relay", r.Name)
		}
	}
}

// readOwnFiles reads cluster files that the authority has signed.
func readOwnFiles(cmd *cobra.Command, a *authority.Authority, names []string) ([]*trust.Cluster, error) {
	ours, err := a.Cluster()
	if err != nil {
		return nil, err
	}
	var files []*trust.Cluster
	for _, name := range names {
		text, err := command.ReadInput(cmd, name)
		if err != nil {
			return nil, err
		}
		file, err := ours.ParseVersion(identity.PlainClusterFile(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		files = append(files, file)
	}
	return files, nil
}

// effectsOfJoin lists every choice between the two branches that an operator may want to
// undo afterwards, and the purges, which nobody can undo.
func effectsOfJoin(j authority.Joining) (effects []string) {
	add := func(format string, args ...any) { effects = append(effects, fmt.Sprintf(format, args...)) }
	for i, joined := range j.Joined.Servers {
		ours, theirs := j.Ours.Servers[i], j.Theirs.Servers[i]
		if ours.Current().Sign != theirs.Current().Sign {
			add("Server %d gets the key %s.", i, joined.Current().Sign)
		}
		if ours.Address != theirs.Address || ours.Site != theirs.Site {
			add("Server %d is at %s in %s, and not at %s in %s.", i, joined.Address, joined.Site, ours.Address, ours.Site)
		}
	}
	for _, r := range j.Joined.Relays {
		if !isInBoth(r, j.Ours.Relays, j.Theirs.Relays) {
			add("Relay %s is at %s in %s, and %s.", r.Name, r.Address, r.Site, command.UseOf(r))
		}
	}
	for _, r := range j.Ours.Relays {
		if _, isKept := j.Joined.RelayOf(r.Key); !isKept {
			add("The authority's own relay %s, at %s, is left out.", r.Name, r.Address)
		}
	}
	for _, r := range j.Joined.Registrars {
		switch {
		case listsAlike(j.Ours, j.Theirs, r.Key):
		case r.IsRevoked(j.Joined):
			add("The registrar %s with the key %s is revoked.", r.Name, r.Key)
		default:
			add("The registrar %s may enroll %s until %s, and begin %d lives a day. To change that, run 'shardwitness delegate' again.",
				r.Name, command.ListHosts(r.Hosts), r.Until.Format(time.RFC3339), r.LivesADay)
		}
	}
	for _, name := range j.Joined.RevokedHolders {
		if !isInBoth(name, j.Ours.RevokedHolders, j.Theirs.RevokedHolders) {
			add("Every grant to %s is revoked.", name)
		}
	}
	if j.Ours.RetentionDays != j.Theirs.RetentionDays {
		add("The retention is %d days.", j.Joined.RetentionDays)
	}
	if j.Ours.Agreement != j.Theirs.Agreement {
		add("The switch to agreement, which only one of them has, stays.")
	}
	for _, allowance := range j.Joined.Allowances {
		if !isInBoth(allowance, j.Ours.Allowances, j.Theirs.Allowances) {
			add("The allowance of %s is %s.", allowance.Hosts, command.DescribeAllowance(allowance))
		}
	}
	for _, hold := range j.Joined.Holds {
		if !isInBoth(hold, j.Ours.Holds, j.Theirs.Holds) {
			add("A hold that only one of them has stays: %s.", command.DescribeHold(hold))
		}
	}
	for _, host := range hostsRevokedByJoin(j) {
		isInEach := j.Joined.TimesRevoked(host) > max(j.Ours.TimesRevoked(host), j.Theirs.TimesRevoked(host))
		if isInEach {
			add("Every life of %s so far is revoked, even one that began after its revocation, since each branch has revoked that host. "+
				"If it is in use, it stops saving until it has new keys and a new life.", host)
			continue
		}
		add("Every life of %s so far is revoked, unless it began afterwards on the one branch that has revoked that host.", host)
	}
	for _, order := range j.Joined.Purges {
		if isInBoth(order, j.Ours.Purges, j.Theirs.Purges) {
			continue
		}
		if order.FromEpoch == trust.Suspended {
			add("One of them purges life %d of %s, and the other holds that host, or has held it. The purge is suspended: order it again once the hold is released.",
				order.Life, order.Host)
			continue
		}
		add("A purge that only one of them has is carried out everywhere: %s.", command.DescribePurge(order))
	}
	return effects
}

// listsAlike reports whether two files say the same of the registrar with a key.
func listsAlike(ours, theirs *trust.Cluster, key trust.Key) bool {
	our, their := ours.RegistrarOf(key), theirs.RegistrarOf(key)
	if our == nil || their == nil {
		return false
	}
	hasSameTerms := slices.Equal(our.Hosts, their.Hosts) && our.Until.Equal(their.Until) && our.LivesADay == their.LivesADay
	return hasSameTerms && our.IsRevoked(ours) == their.IsRevoked(theirs)
}

// hostsRevokedByJoin returns, in order, the hosts that the join revokes more often than one
// of the branches does. Whatever that branch has enrolled for them is revoked by it (R2).
func hostsRevokedByJoin(j authority.Joining) []string {
	var hosts []string
	for _, order := range j.Joined.Revocations {
		hosts = append(hosts, order.Hosts...)
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host string) bool {
		return j.Joined.TimesRevoked(host) == min(j.Ours.TimesRevoked(host), j.Theirs.TimesRevoked(host))
	})
}

func isInBoth[T comparable](item T, first, second []T) bool {
	return slices.Contains(first, item) && slices.Contains(second, item)
}
