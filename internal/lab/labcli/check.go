package labcli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/tune/process"
	"github.com/shardwitness/shardwitness/rebuild"
)

func newCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check DIR",
		Short: "Rebuild the hosts that this machine played, and check them against its records",
		Long: `Check the receipts in this machine's records, rebuild their hosts on all cores,
compare every byte, and print a result for 'swlab merge'. Run it once the
servers have caught up. They are taken to be as the workload's "rebuild" says,
unless flags say otherwise. Each report with another verdict than intact is kept
in the folder "doubts" among the records.`,
		Example: "  swlab check lab --hostile 0 > result.json",
		Args:    cobra.ExactArgs(1),
	}
	var config check.Config
	flags, records, conditions := cmd.Flags(), recordFlag(cmd), conditionFlags(cmd)
	flags.IntVar(&config.Parallel, "parallel", 0, "hosts to rebuild at once (default: by the cores, or as rebuild --all does if there are over 256)")
	// The rebuilt entries can then be looked at. It is off because they take as much disk as the load wrote. Turn it
	// on to study a violation. The gain was not measured. No journal entry is about this switch; the nearest is
	// journal/lab.md.
	keep := flags.Bool("keep-entries", false, "write the entries and reports to the folder \"rebuilt\" among the records")
	// This saves the time of the rebuilds. It is off because only they show that nothing was lost. Turn it on when
	// only the times to saved are wanted. The gain was not measured. No journal entry is about this switch; the
	// nearest is journal/lab.md.
	skip := flags.Bool("no-rebuild", false, "only check the receipts and measure the times: this proves little")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := cluster.Open(args[0])
		if err != nil {
			return err
		}
		config.Cluster, config.Records, config.Conditions = c.Trust, records(c), conditions
		investigator, err := rebuild.Connect(c.File(), c.Investigator())
		if err != nil {
			return err
		}
		defer investigator.Close()
		config.AsRound = func(hosts int) int {
			process.ShapeRebuildHeap()
			investigator.Among = min(hosts, fleet.UsualJobs)
			return investigator.Among
		}
		if !*skip {
			config.Rebuild = check.KeepingDoubts(investigator.Rebuild, filepath.Join(config.Records, "doubts"))
			config.Windows = config.Rebuild
		}
		if *keep && !*skip {
			config.Rebuild = check.Keeping(config.Rebuild, filepath.Join(config.Records, "rebuilt"))
		}
		result, err := check.Run(cmd.Context(), config)
		if err != nil {
			return err
		}
		return errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(result), broken(result))
	}
	return profiled(cmd)
}

func conditionFlags(cmd *cobra.Command) func(*workload.Workload) (check.Conditions, error) {
	flags := cmd.Flags()
	hostile := flags.Int("hostile", 0, "how many servers are hostile now")
	down := flags.Int("down", 0, "how many servers are down now")
	// The checker then allows for what faults may rightly cause. It is off because that makes it less strict. Turn it
	// on after causing faults by hand. The gain was not measured. No journal entry is about this switch; the nearest
	// is journal/lab.md.
	faults := flags.Bool("faults", false, "servers had faults that the workload does not list")
	file := flags.String("conditions", "", "read all of this from a `file` that 'swlab run' wrote")
	return func(w *workload.Workload) (check.Conditions, error) {
		c := check.ConditionsOf(w)
		if flags.Changed("hostile") {
			c.SetHostile(*hostile)
		}
		if flags.Changed("down") {
			c.Down = *down
		}
		if c.Faults = c.Faults || *faults; *file == "" {
			return c, nil
		}
		err := readJSON(*file, &c)
		return c, err
	}
}

func readJSON(name string, v any) error {
	text, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func newMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "merge RESULT.json...",
		Short:   "Merge the results of 'swlab check' and 'swlab tend' into the last line of a run",
		Example: "  swlab merge results/*.json --window 30+15",
		Args:    cobra.MinimumNArgs(1),
	}
	report := reportFlags(cmd)
	periods := cmd.Flags().StringArray("window", nil, "report the seconds `AT+FOR` apart, instead of the workload's faults")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		all := check.NewResult()
		for _, name := range args {
			one := check.NewResult()
			if err := readJSON(name, one); err != nil {
				return err
			}
			if err := all.Merge(one); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		windows, err := windowsOf(all, *periods)
		if err != nil {
			return err
		}
		all.ExpectAllHosts()
		all.ExpectRecovery()
		return report(all, all.Summary(windows))
	}
	return cmd
}

func windowsOf(result *check.Result, periods []string) (windows []check.Window, err error) {
	for _, text := range periods {
		var p workload.Period
		if _, err := fmt.Sscanf(text, "%g+%g", &p.At, &p.For); err != nil || p.At < 0 {
			return nil, fmt.Errorf("bad window %q: use AT+FOR, in seconds", text)
		}
		windows = append(windows, check.Window{Period: p})
	}
	if len(periods) > 0 {
		return windows, nil
	}
	for i, f := range result.Workload.Faults {
		window := check.Window{Period: f.Period, Do: f.Do}
		if i < len(result.CatchUps) {
			window.CatchUp = result.CatchUps[i]
		}
		windows = append(windows, window)
	}
	return windows, nil
}

func newDumpCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "dump FOLDER",
		Short: "Print the records in a folder as JSON lines, with every entry that was offered",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return record.Dump(cmd.OutOrStdout(), args[0])
		},
	}
}
