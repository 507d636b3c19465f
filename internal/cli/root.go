// Package cli is the shardwitness command line. Each group of commands is a package
// below this one, and package command has what they share.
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
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "shardwitness",
		Short: "A log store that stays trustworthy when three of its ten servers are taken over",
		Long: `ShardWitness seals each log entry on its host, encrypts it, and spreads it over
ten servers. Any four can rebuild it, three learn nothing, and not even all ten
can forge it.`,
		Version:       command.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroups(root)
	command.ReadNumbersAsDecimal(root)
	return root
}

func addGroup(root *cobra.Command, id, title string, commands []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: id, Title: title})
	for _, c := range commands {
		c.GroupID = id
		root.AddCommand(c)
	}
}

// oneStop is how far apart two signals may be that ask for the same stop. A wrapper such as
// timeout or sudo passes on a signal that its whole group has been sent as well.
const oneStop = 2 * time.Second

// longestStop returns how long a command may go on after a signal. A read of a pipe, or a write to a full one, heeds no context.
// It returns false for the programs that hold entries, which take the time that they need, and say so.
func longestStop(name string) (limit time.Duration, hasLimit bool) {
	switch name {
	case "emit", "serve", "relay":
		return 0, false
	case "index", "tail": // they save a stream, or finish a request
		return 45 * time.Second, true
	}
	return 8 * time.Second, true
}

// endIfStuck ends the process if the command has not ended in its time. Like a kill, that spoils no file.
func endIfStuck(args []string) {
	cmd, _, _ := newRootCommand().Find(args)
	limit, hasLimit := longestStop(cmd.Name())
	if !hasLimit {
		return
	}
	time.Sleep(limit)
	const forTheMessage = 100 * time.Millisecond // standard error may be the full pipe
	time.AfterFunc(forTheMessage, func() { os.Exit(command.ExitFailure) })
	fmt.Fprintf(os.Stderr, "shardwitness: %s has not ended within %v of the signal, and is cut off\n", cmd.Name(), limit)
}

// Main runs the program and returns its exit code. The first SIGTERM, SIGINT or SIGHUP ends the
// command's context. A SIGTERM or SIGINT that comes over oneStop later ends the process, and so does longestStop.
func Main() int {
	signals := []os.Signal{syscall.SIGTERM, os.Interrupt}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		signals = append(signals, syscall.SIGHUP)
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // nobody closes a terminal to hurry a stop
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	context.AfterFunc(ctx, func() {
		time.AfterFunc(oneStop, stop)
		endIfStuck(os.Args[1:])
	})
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error { return command.RefuseRepeatedFlags(cmd, args) }
	root.SetArgs(append([]string{}, args...)) // cobra takes nil to mean os.Args
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	markFailures(root)
	cmd, err := root.ExecuteContextC(ctx)
	if queue, isQueued := cmd.ErrOrStderr().(*command.MessageQueue); isQueued {
		stderr = queue
		defer queue.Flush()
	}
	if err == nil {
		return 0
	}
	exit := command.ExitError{Code: command.ExitUsage, Err: err}
	errors.As(err, &exit)
	if exit.Err != nil {
		fmt.Fprintf(stderr, "shardwitness: %v\n", err)
	}
	if exit.Code == command.ExitUsage {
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
			if err == nil || errors.As(err, new(command.ExitError)) {
				return err
			}
			return command.ExitError{Code: command.ExitFailure, Err: err}
		}
	}
}
