package authority

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/glob"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newAllowanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "allowance",
		Short: "Set, show or remove how fast hosts may write",
		Long: `An allowance says how many bytes of ciphertext each host that matches a pattern
may write in a second, and how many it may save up and then write at once. A
host that writes more is slowed. It is never silenced, and no other host waits.

Where several patterns match a host, the one that spells out most of its name
counts. A host that none matches may write 20MiB a second, with a burst of 2GiB.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return command.UsageError("say what to do: set, show or remove") },
	}
	cmd.AddCommand(newSetAllowanceCommand(), newShowAllowancesCommand(), newRemoveAllowanceCommand())
	return cmd
}

func newSetAllowanceCommand() *cobra.Command {
	allowance := trust.DefaultAllowance()
	cmd := &cobra.Command{
		Use:     "set PATTERN",
		Short:   "Set the allowance of the hosts that match a pattern",
		Example: "  shardwitness allowance set --authority /media/vault/authority 'proxy-*' --rate 100MiB --burst 50GiB",
		Args:    cobra.ExactArgs(1),
	}
	var rate int64
	command.BytesFlag(cmd, &rate, "rate", "the bytes that each host may write in a second")
	cmd.MarkFlagRequired("rate")
	command.BytesFlag(cmd, &allowance.Burst, "burst", "the bytes that each host may save up, and then write at once")
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		allowance.Hosts = args[0]
		allowance.BytesPerSecond = rate
		hosts, err := a.Hosts()
		if err != nil {
			return nil, err
		}
		c, err := a.Allow(allowance)
		if err != nil {
			return nil, err
		}
		count := hostsByAllowance(c, hosts)[allowance.Hosts]
		command.Say(cmd, "Hosts that match %s may write %s. Enrolled hosts to which this applies: %d.", allowance.Hosts, command.DescribeAllowance(allowance), count)
		if c.HasRegistrars() {
			command.Say(cmd, "That count leaves out the hosts that a registrar has enrolled. The pattern applies to those too.")
		}
		return c, nil
	})
}

func newRemoveAllowanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove PATTERN",
		Short:   "Remove an allowance, so that its hosts have that of the next wider pattern",
		Example: "  shardwitness allowance remove --authority /media/vault/authority 'proxy-*'",
		Args:    cobra.ExactArgs(1),
	}
	return amending(cmd, func(a *authority.Authority, args []string) (*trust.Cluster, error) {
		return a.RemoveAllowance(args[0])
	})
}

func newShowAllowancesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show [HOST]...",
		Short: "List the allowances, or those of the given hosts",
		Example: `  shardwitness allowance show --authority /media/vault/authority
  shardwitness allowance show --authority /media/vault/authority proxy-7`,
	}
	return command.WithAuthority(cmd, func(a *authority.Authority, named []string) error {
		c, err := a.Cluster()
		if err != nil {
			return err
		}
		enrolled, err := a.Hosts()
		if err != nil {
			return err
		}
		named, err = glob.Expand(named, enrolled)
		if err != nil {
			return fmt.Errorf("%w among the enrolled hosts", err)
		}
		table := command.NewTable(cmd.OutOrStdout())
		if len(named) > 0 {
			writeAllowancesOfHosts(table, c, named)
		} else {
			writeAllowances(table, c, enrolled)
		}
		return table.Flush()
	})
}

func writeAllowances(w io.Writer, c *trust.Cluster, enrolled []string) {
	counts := hostsByAllowance(c, enrolled)
	writeRow := func(label string, allowance trust.Allowance) {
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\n", label, command.ExactSize(allowance.BytesPerSecond), command.ExactSize(allowance.Burst), counts[allowance.Hosts])
	}
	fmt.Fprint(w, "PATTERN\tA SECOND\tBURST\tENROLLED HOSTS\n")
	standard := trust.DefaultAllowance()
	coversAll := false
	for _, allowance := range c.Allowances {
		writeRow(allowance.Hosts, allowance)
		coversAll = coversAll || allowance.Hosts == standard.Hosts
	}
	if !coversAll {
		writeRow("(the default)", standard)
	}
}

func writeAllowancesOfHosts(w io.Writer, c *trust.Cluster, hosts []string) {
	fmt.Fprint(w, "HOST\tA SECOND\tBURST\tPATTERN\n")
	for _, host := range hosts {
		allowance := c.Allowance(host)
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", command.Printable(host), command.ExactSize(allowance.BytesPerSecond), command.ExactSize(allowance.Burst), allowance.Hosts)
	}
}

// hostsByAllowance counts, for each pattern, the hosts that have its allowance.
func hostsByAllowance(c *trust.Cluster, hosts []string) map[string]int {
	counts := map[string]int{}
	for _, host := range hosts {
		counts[c.Allowance(host).Hosts]++
	}
	return counts
}
