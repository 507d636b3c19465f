package labcli

import (
	"cmp"
	"fmt"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/load"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

func newPrepareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prepare DIR ADDRESS...",
		Short: "Make a lab cluster for ten machines, and start nothing",
		Long: `Make the keys and the cluster file for ten servers at the given addresses. Copy
DIR to every machine. It holds all private keys, the authority's too, so such a
cluster is good for tests only.

Servers 0-3 are in site-0, 4-6 in site-1, and 7-9 in site-2. Relays are numbered
from 0, in the order in which they are given.`,
		Example: "  swlab prepare lab server{0..9}.example:7400 --relay=site-0=relay{0..3}.example:7410",
		Args:    cobra.ExactArgs(11),
	}
	relays := cmd.Flags().StringArray("relay", nil, "list a relay at `SITE=ADDRESS`")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var places []cluster.Place
		for _, text := range *relays {
			site, address, ok := strings.Cut(text, "=")
			if !ok {
				return fmt.Errorf("bad relay %q: use SITE=ADDRESS", text)
			}
			places = append(places, cluster.Place{Address: address, Site: site})
		}
		c, err := cluster.Create(args[0], args[1:])
		if err != nil {
			return err
		}
		return c.AddRelays(places...)
	}
	return cmd
}

func newEnrollCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "enroll DIR",
		Short:   "Make keys for a slice of a workload's hosts, on all cores, and enroll them",
		Example: "  swlab enroll lab --hosts 40000 --slice 2/8",
		Args:    cobra.ExactArgs(1),
	}
	hosts, slice := cmd.Flags().Int("hosts", 0, "how many the whole workload has"), sliceFlag(cmd)
	cmd.MarkFlagRequired("hosts")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := cluster.Open(args[0])
		if err != nil {
			return err
		}
		all := (&workload.Workload{Hosts: max(*hosts, 0)}).AllHosts()
		return c.Enroll(cmd.Context(), workload.HostNames(slice.Take(all))...)
	}
	return cmd
}

func recordFlag(cmd *cobra.Command) func(*cluster.Cluster) string {
	dir := cmd.Flags().String("record", "", "the `folder` of the records (default DIR/record)")
	return func(c *cluster.Cluster) string { return cmp.Or(*dir, filepath.Join(c.Dir, "record")) }
}

func newLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load DIR WORKLOAD.json",
		Short: "Play a slice of a workload's hosts against a running cluster, and record it",
		Long: `Play a slice of a workload's hosts against a running cluster, and record it for
'swlab check'. Hosts without keys are enrolled first. No faults are caused.
After a crash the same command goes on, and leaves out what was due meanwhile.`,
		Example: "  swlab load lab workloads/fleet.json --slice 2/8 --start 2027-01-04T12:00:00Z",
		Args:    cobra.ExactArgs(2),
	}
	var config load.Config
	flags, loadWorkload, slice, records := cmd.Flags(), workloadFlags(cmd), sliceFlag(cmd), recordFlag(cmd)
	tuningFlags(cmd, &config.Tuning)
	start := flags.String("start", "", "the `time` of the first arrival, in RFC 3339 or Unix seconds; - prints a line when ready and then reads it (default: when ready)")
	group := flags.Int("group", -1, "slice only this group of hosts: those that the same faults befall, and step their clocks as those say")
	flags.StringVar(&config.Site, "site", "", "prefer the relays of this `site`")
	flags.DurationVar(&config.StopAt, "stop-at", 0, "stop cleanly this long after the start (default: at the workload's end)")
	// Buffering takes the record's writes off the hosts' path. It is off because a kill would then lose the end of the
	// record, which the checker needs. Turn it on for a large load that nothing will kill. The gain was not measured.
	// No journal entry is about this switch; the nearest is journal/lab.md.
	flags.BoolVar(&config.Buffered, "buffer-record", false, "write the record in the background: cheaper, but only for a process that nothing will kill")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if config.Workload, err = loadWorkload(args[1]); err != nil {
			return err
		}
		if config.Cluster, err = cluster.Open(args[0]); err != nil {
			return err
		}
		hosts := config.Workload.AllHosts()
		if groups := config.Workload.Groups(); *group >= len(groups) {
			return fmt.Errorf("the workload has only %d groups", len(groups))
		} else if *group >= 0 {
			hosts, config.Faults = groups[*group].Hosts, groups[*group].Faults
			config.HostFaults = config.Workload.HostFaults()[hosts[0]]
		}
		config.Hosts, config.Part, config.Records = slice.Take(hosts), slice.Part(*group), records(config.Cluster)
		config.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		config.Start = func() (time.Time, error) { return readStart(cmd, *start) }
		if err := config.Cluster.Enroll(cmd.Context(), workload.HostNames(config.Hosts)...); err != nil {
			return err
		}
		return load.Run(cmd.Context(), config)
	}
	return profiled(cmd)
}

func readStart(cmd *cobra.Command, text string) (time.Time, error) {
	switch text {
	case "":
		return time.Now().Add(100 * time.Millisecond).Round(time.Microsecond), nil
	case "-":
		fmt.Fprintln(cmd.OutOrStdout(), "ready")
		if _, err := fmt.Fscanln(cmd.InOrStdin(), &text); err != nil {
			return time.Time{}, fmt.Errorf("reading the start: %w", err)
		}
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	return time.Parse(time.RFC3339, text)
}
