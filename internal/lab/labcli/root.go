// Package labcli is the swlab command line. Results go to standard output, and
// every message to standard error.
package labcli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "swlab",
		Short:         "Test clusters, load and attacks for ShardWitness",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		newUpCommand(), newStopCommand(), newStartCommand(), newDownCommand(), newWaitCommand(), newHostileCommand(), newHistoryCommand(),
		newHostileRelayCommand(), newTroubledCommand(), newAttackCommand(), newRunCommand(), newSoakCommand(), newDumpCommand(),
		newPrepareCommand(), newEnrollCommand(), newLoadCommand(), newTendCommand(), newCheckCommand(), newMergeCommand(),
	)
	return root
}

// Main runs the program and returns its exit code: 1 for a failure or a broken
// promise, 2 for bad usage. The first SIGTERM or SIGINT ends the command's
// context, so that it can clean up, and a second one ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	context.AfterFunc(ctx, stop)
	root, code := newRootCommand(), 2
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmd.ValidateRequiredFlags()
		if err == nil {
			code = 1
		}
		return err
	}
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "swlab:", err)
		return code
	}
	return 0
}
