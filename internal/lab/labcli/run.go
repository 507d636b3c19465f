package labcli

import (
	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/lab/play"
)

func newRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Play a workload on a cluster of its own, rebuild every host, and check every promise",
		Long: `Start a cluster, play the workload with its faults, rebuild every host, check
every promise against the record of what was sent, and clean up. The last line
of the output has the figures, as JSON. The exit code is 0 only if no promise
was broken.`,
		Example: "  swlab run workloads/faults.json\n  swlab run workloads/steady.json --hosts 200 --duration 20s --timeline",
		Args:    cobra.ExactArgs(1),
	}
	var o play.Options
	flags, loadWorkload, report := cmd.Flags(), workloadFlags(cmd), reportFlags(cmd)
	tuningFlags(cmd, &o.Tuning)
	flags.StringVar(&o.Record, "record", "", "keep what was sent, the raw receipts, the logs and what came back in this `folder`")
	flags.StringVar(&o.Profiles, "profiles", "", "write CPU profiles of servers, relays, load and checker to this `folder`")
	flags.StringVar(&o.Dir, "dir", "", "make the cluster under this `folder` (default: that for temporary files)")
	flags.StringVar(&o.HostsDir, "hosts-dir", "", "keep the hosts' keys and spools under this `folder`, such as one on another disk")
	// A cluster that is kept can be started again and examined. This is off because it leaves ten servers' data on the
	// disk. Turn it on to run further commands against it. The gain was not measured. It is used in
	// journal/fleet-tools.md.
	flags.BoolVar(&o.Keep, "keep", false, "leave the cluster's folder, for 'swlab up'")
	// This ends a run of the scale model in a third of the time. It is off because a figure counts only if every entry
	// comes back. Turn it on to compare many settings. See journal/scale-model.md.
	flags.BoolVar(&o.TimesOnly, "times-only", false, "end with the load: await no catching up, and rebuild nothing")
	flags.IntVar(&o.Processes, "processes", 0, "divide the hosts among this many load processes (default: by the rate)")
	flags.StringVar(&o.LoadCores, "load-cores", "", "run the load processes on this `list` of cores, such as 8-31, and not on those of the servers")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := loadWorkload(args[0])
		if err != nil {
			return err
		}
		o.Messages = cmd.ErrOrStderr()
		result, summary, err := play.Run(cmd.Context(), w, o)
		if err != nil {
			return err
		}
		return report(result, summary)
	}
	return cmd
}
