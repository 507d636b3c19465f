// Package cli is the shardwitness command line: a file for each command or
// family of commands, and a few for what they share.
//
// Data goes to standard output, and every message to standard error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes that all commands share.
const (
	exitError = 1
	exitUsage = 2
)

// An ExitError ends the program with a code of the command's own. Err, if
// there is one, is printed.
type ExitError struct {
	Code int
	Err  error
}

func (e ExitError) Error() string {
	if e.Err == nil {
		return fmt.Sprintf("exit code %d", e.Code)
	}
	return e.Err.Error()
}

func (e ExitError) Unwrap() error { return e.Err }

// usageError is for bad usage that only the command itself can see.
func usageError(format string, args ...any) error {
	return ExitError{Code: exitUsage, Err: fmt.Errorf(format, args...)}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "shardwitness",
		Short: "A log store that stays trustworthy when three of its ten servers are taken over",
		Long: `ShardWitness seals each log entry on its host, encrypts it, and spreads it over
ten servers. Any four can rebuild it, three learn nothing, and not even all ten
can forge it.`,
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup(root, "write", "On a host:", newEmitCommand())
	addGroup(root, "read", "For an investigator:", newHostsCommand(), newAuditCommand(), newRebuildCommand(), newVerifyCommand())
	addGroup(root, "operate", "For an operator:",
		newServeCommand(), newRelayCommand(), newStatusCommand(), newPublishCommand(), newExpireCommand(), newUsageCommand())
	addGroup(root, "identity", "On the machine that holds the keys:", newKeygenCommand(), newInstallCommand(), newShowCommand())
	addGroup(root, "authority", "For the offline authority:",
		newInitCommand(), newEnrollCommand(), newRecallCommand(), newGrantCommand(), newRevokeCommand(), newRekeyCommand(),
		newMoveCommand(), newAddRelaysCommand(), newDrainCommand(), newHoldCommand(), newReleaseCommand(), newRetainCommand(),
		newAllowanceCommand(), newPurgeCommand(), newJoinCommand())
	return root
}

func addGroup(root *cobra.Command, id, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: id, Title: title})
	for _, c := range commands {
		c.GroupID = id
		root.AddCommand(c)
	}
}

// Main runs the program and returns its exit code. The first SIGTERM, SIGINT or SIGHUP
// ends the command's context, and a second one ends the process.
func Main() int {
	signals := []os.Signal{syscall.SIGTERM, os.Interrupt}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error { return refuseRepeatedFlags(cmd, args) }
	root.SetArgs(append([]string{}, args...)) // cobra takes nil to mean os.Args
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	markFailures(root)
	cmd, err := root.ExecuteContextC(ctx)
	if queue, isQueued := cmd.ErrOrStderr().(*messageQueue); isQueued {
		stderr = queue
		defer queue.flush()
	}
	if err == nil {
		return 0
	}
	exit := ExitError{Code: exitUsage, Err: err}
	errors.As(err, &exit)
	if exit.Err != nil {
		fmt.Fprintf(stderr, "shardwitness: %v\n", err)
	}
	if exit.Code == exitUsage {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
	}
	return exit.Code
}

// markFailures gives an exit code to whatever a command itself returns. An
// error without one then comes from cobra, and is about the usage.
func markFailures(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		markFailures(sub)
	}
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			err := run(cmd, args)
			if err == nil || errors.As(err, new(ExitError)) {
				return err
			}
			return ExitError{Code: exitError, Err: err}
		}
	}
}
