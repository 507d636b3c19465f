package labcli

import (
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/lab/play"
)

func newTendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tend DIR WORKLOAD.json N...",
		Short: "Cause a workload's faults on this machine's servers and relays, and measure them",
		Long: `In a run on many machines, cause the workload's faults on the servers and relays
that 'swlab start' has started here. Once the arrivals are over and the servers
have caught up, print what they cost, as a result for 'swlab merge'. They go on
running, and are honest again.

Run it before the loads begin: it first restarts each relay that is to turn
hostile, and hosts that were connected to that one would have left it.`,
		Example: "  swlab tend lab workloads/fleet.json r7 --start 2027-01-04T12:00:00Z > result-r7.json",
		Args:    cobra.MinimumNArgs(3),
	}
	loadWorkload := workloadFlags(cmd)
	start := cmd.Flags().String("start", "", "the `time` of the first arrival, as for 'swlab load'")
	cobra.CheckErr(cmd.MarkFlagRequired("start"))
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		charge := play.Charge{Messages: cmd.ErrOrStderr()}
		charge.Workload, err = loadWorkload(args[1])
		if err != nil {
			return err
		}
		charge.Cluster, charge.Servers, charge.Relays, err = openMachines(args[0], args[2:])
		if err != nil {
			return err
		}
		charge.Cluster.Detached = true
		charge.Start, err = readStart(cmd, *start)
		if err != nil {
			return err
		}
		result, err := play.Tend(cmd.Context(), charge)
		if err != nil {
			return err
		}
		return errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(result), broken(result))
	}
	return cmd
}
