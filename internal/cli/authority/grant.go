package authority

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newGrantCommand() *cobra.Command {
	var narrowing trust.Narrowing
	var hosts []string
	var until time.Time
	var days uint16
	cmd := &cobra.Command{
		Use:   "grant REQUEST",
		Short: "Let an investigator read some hosts for a time",
		Long: `Sign a grant for an investigator's request, and print it. Without --hosts it
reads nothing, and is good only for 'status' and 'publish'.

A narrow grant takes back no wider one that the same keys have. Give it to new keys.`,
		Example: `  shardwitness grant --authority /media/vault/authority --hosts 'web-*,db-1' --days 14 alice.json > alice.pem
  shardwitness grant --authority /media/vault/authority --hosts db-1 --since 2027-01-04 --entries-until 2027-01-06 --days 30 expert.json > expert.pem
  shardwitness grant --authority /media/vault/authority --days 365 operator.json > operator.pem
  shardwitness grant --authority /media/vault/authority --hosts '*' --no-entries --days 365 watcher.json > watcher.pem`,
		Args: cobra.ExactArgs(1),
	}
	command.ListFlag(cmd, &hosts, "hosts", "the `NAMES` of the hosts, in which * stands for any characters")
	command.TimeFlag(cmd, &until, "until", "when the grant ends")
	cmd.Flags().Uint16Var(&days, "days", 0, "how long the grant lasts from now")
	command.TimeFlag(cmd, &narrowing.Since, "since", "open only what was sealed from this time on, and in the three minutes before")
	command.TimeFlag(cmd, &narrowing.Until, "entries-until", "open only the epochs that the host or the servers date up to this time, or in the four minutes after")
	cmd.Flags().BoolVar(&narrowing.NoEntries, "no-entries", false, "open no entries at all, which is enough for 'watch' and 'hosts'")
	cmd.MarkFlagsMutuallyExclusive("since", "no-entries")
	cmd.MarkFlagsMutuallyExclusive("entries-until", "no-entries")
	cmd.MarkFlagsOneRequired("until", "days")
	cmd.MarkFlagsMutuallyExclusive("until", "days")
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		request, err := command.ReadRequest(cmd, args[0])
		if err != nil {
			return err
		}
		if until.IsZero() {
			until = time.Now().AddDate(0, 0, int(days))
		}
		if now := time.Now(); !until.After(now) {
			return command.UsageError("the grant would have ended already, by this machine's clock (%s): --until and --days say for how long it can be used, "+
				"and --entries-until which entries it opens", now.UTC().Format(time.RFC3339))
		}
		if narrowing.Since.After(until) || !narrowing.Until.IsZero() && narrowing.Since.After(narrowing.Until) {
			return command.UsageError("the grant would end before it begins")
		}
		if !narrowing.Until.IsZero() {
			narrowing.Until = narrowing.Until.Add(trust.EdgeOfAGrant)
		}
		if !narrowing.Since.IsZero() {
			narrowing.Since = narrowing.Since.Add(-trust.EdgeOfAGrant)
		}
		g, err := a.GrantNarrowly(request, hosts, until, narrowing)
		if err != nil {
			return err
		}
		if err := warnOfMissedHosts(cmd, a, g); err != nil {
			return err
		}
		command.Say(cmd, "%s may %s until %s.", g.Holder, describeRight(g), g.NotAfter.Format(time.RFC3339))
		_, err = cmd.OutOrStdout().Write(identity.EncodeGrant(g))
		return err
	})
}

func describeRight(g *trust.Grant) string {
	hosts := command.ListHosts(g.Hosts)
	switch {
	case g.NoEntries:
		return "watch " + hosts + ", without their entries,"
	case g.HasPeriod():
		return "read " + hosts + " " + command.DescribePeriod(g.Narrowing) + ","
	}
	return "read " + hosts
}

// warnOfMissedHosts names the patterns that match no host, and the hosts that a grant misses only by their case.
// Either may be meant, and no entry is lost by it: a wider grant can follow.
func warnOfMissedHosts(cmd *cobra.Command, a *authority.Authority, g *trust.Grant) error {
	c, enrolled, err := clusterAndHosts(a)
	if err != nil {
		return err
	}
	for _, pattern := range g.Hosts {
		inEitherCase := hostsUnder(enrolled, trust.Hold{Hosts: pattern})
		if len(inEitherCase) == 0 && pattern != "*" && !mayCoverDelegatedHosts(c, trust.Hold{Hosts: pattern}) {
			command.Say(cmd, "No enrolled host matches %s.", pattern)
		}
		if missed := slices.DeleteFunc(inEitherCase, g.Covers); len(missed) > 0 {
			command.Say(cmd, "In a grant the case must match, so %s leaves out %s.", pattern, describeHosts(missed))
		}
	}
	return nil
}
