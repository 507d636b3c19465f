package labcli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/load"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// workloadFlags adds the flags that scale a workload, and returns its loader.
func workloadFlags(cmd *cobra.Command) func(name string) (*workload.Workload, error) {
	flags := cmd.Flags()
	hosts := flags.Int("hosts", 0, "play this many hosts instead; without --rate, each keeps its average rate")
	rate := flags.Float64("rate", 0, "play this many entries a second instead")
	duration := flags.Duration("duration", 0, "play for this long instead; faults and bursts keep their times")
	seed := flags.Int64("seed", 0, "use this seed instead")
	perEmitter := flags.Int("hosts-per-emitter", 0, "have this many hosts share an emitter instead; 1 gives each a whole one, and 0 is all in a process")
	relays := flags.Int("relays", 0, "have this many relays instead")
	return func(name string) (*workload.Workload, error) {
		w, err := workload.Load(name)
		if err != nil {
			return nil, err
		}
		if flags.Changed("hosts") {
			w.Hosts, w.Rate = *hosts, w.Rate*float64(*hosts)/float64(w.Hosts)
		}
		if flags.Changed("rate") {
			w.Rate = *rate
		}
		if flags.Changed("duration") {
			w.Duration = workload.Seconds(duration.Seconds())
		}
		if flags.Changed("seed") {
			w.Seed = *seed
		}
		if flags.Changed("hosts-per-emitter") {
			w.HostsPerEmitter = *perEmitter
		}
		if flags.Changed("relays") {
			w.Relays = *relays
		}
		return w, w.Check()
	}
}

func tuningFlags(cmd *cobra.Command, t *load.Tuning) {
	flags := cmd.Flags()
	flags.DurationVar(&t.Linger, "linger", 0, "how long a batch waits for more entries (default: the emitter's)")
	flags.Int64Var(&t.Buffer, "buffer", 0, "`bytes` in each emitter's spool (default: the emitter's)")
	flags.DurationVar(&t.Patience, "patience", time.Minute, "after the last arrival, give up when nothing was saved for this long")
}

func sliceFlag(cmd *cobra.Command) *workload.Slice {
	slice := &workload.Slice{Of: 1}
	cmd.Flags().Var(slice, "slice", "take every Nth host, from host I on")
	return slice
}

// profiled gives cmd the flag --cpu-profile. Its RunE must be set.
func profiled(cmd *cobra.Command) *cobra.Command {
	name, run := cmd.Flags().String("cpu-profile", "", "write a CPU profile to this `file`"), cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *name == "" {
			return run(cmd, args)
		}
		f, err := os.Create(*name)
		if err != nil {
			return err
		}
		if err = pprof.StartCPUProfile(f); err == nil {
			err = run(cmd, args)
			pprof.StopCPUProfile()
		}
		return errors.Join(err, f.Close())
	}
	return cmd
}

// reportFlags adds --timeline, and returns what prints the last line of a run.
func reportFlags(cmd *cobra.Command) func(*check.Result, *check.Summary) error {
	// The timeline shows when saves were slow. It is off because it prints a line for every second. Turn it on to see
	// how a fault played out. The gain was not measured. No journal entry is about this switch; the nearest is
	// journal/lab.md.
	timeline := cmd.Flags().Bool("timeline", false, "first print each second's entries and times to saved, in ms")
	return func(result *check.Result, summary *check.Summary) error {
		for i := 0; *timeline && i < len(result.BySecond); i++ {
			h := &result.BySecond[i]
			fmt.Fprintf(cmd.OutOrStdout(), "second %4d  entries %8d  p50 %9.1f  p99 %9.1f  max %9.1f\n", i, h.Count(), h.Millis(0.5), h.Millis(0.99), h.Millis(1))
		}
		for _, example := range result.Examples {
			cmd.PrintErrln("violation of", example)
		}
		return errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(summary), broken(result))
	}
}

func broken(result *check.Result) error {
	if len(result.Violations) > 0 {
		return fmt.Errorf("promises were broken: %v", result.Violations)
	}
	return nil
}
