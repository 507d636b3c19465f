// Package registrar has the commands with which a provisioning system enrolls, reinstalls and retires hosts.
package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/registrar"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	// exitTryAgain says that all which has failed may succeed if the command is repeated.
	exitTryAgain = 3
	// hostsAtOnce bounds the memory that three liars' statements can take.
	hostsAtOnce = 32
)

// Commands returns the commands of this group.
func Commands() []*cobra.Command {
	cmd := &cobra.Command{
		Use:   "registrar",
		Short: "Enroll, reinstall or retire hosts, while the authority stays offline",
		Long: `A registrar is a key that a provisioning system holds. Make it with 'keygen
registrar', have the authority run 'delegate', and 'install' what that prints.
It asks the servers each time which lives a host has had. They do not know keys
that have yet to write, so it keeps what it signs in its folder, under 'signed'.

Each command is safe to repeat. A host that fails is named, and keeps no other
from succeeding. The exit code is then 3 if too few servers have answered, and
otherwise 1.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return command.UsageError("name a step: enroll, reinstall or retire")
		},
	}
	cmd.AddCommand(newEnrollCommand(), newReinstallCommand(), newRetireCommand())
	return []*cobra.Command{cmd}
}

func newEnrollCommand() *cobra.Command {
	return enrolling((*registrar.Registrar).Enroll, &cobra.Command{
		Use:   "enroll REQUESTS...",
		Short: "Sign enrollments for new hosts",
		Long: `Sign an enrollment for every request in the given files ("-" is standard input),
and print them. New keys are refused while their host has a life that is not retired,
and if its last life was revoked or stopped. Use 'registrar reinstall' then.

A life begins when its host first writes. Until then, other keys of that name
get the same number, and only the first to write can save.`,
		Example: "  shardwitness registrar enroll --cluster cluster.json --identity /etc/shardwitness/registrar web-1.json > web-1.pem",
	})
}

func newReinstallCommand() *cobra.Command {
	return enrolling((*registrar.Registrar).Reinstall, &cobra.Command{
		Use:   "reinstall REQUESTS...",
		Short: "Retire the earlier lives of hosts, and enroll their new keys",
		Long: `Do as 'registrar enroll', and also retire the earlier lives of each host, if it
has any. Use this for a host that was reinstalled, or whose folder was restored
or damaged.`,
		Example: "  shardwitness registrar reinstall --cluster cluster.json --identity /etc/shardwitness/registrar web-1.json > web-1.pem",
	})
}

func newRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire HOST...",
		Short: "Give notice that hosts are gone for good",
		Long: `Tell the servers that these hosts have ended, so that later windows need nothing
of them. What they wrote stays until it expires.

Run this once the host is down. A notice stops nothing, and is void as soon as
its host writes again. After a day of silence, the weekly 'expire' confirms it,
and the life can then never write again.`,
		Example: "  shardwitness registrar retire --cluster cluster.json --identity /etc/shardwitness/registrar web-1",
		Args:    cobra.MinimumNArgs(1),
	}
	var ignoresUnknown bool
	cmd.Flags().BoolVar(&ignoresUnknown, "ignore-unknown", false, "succeed also for a host that has never written")
	return withRegistrar(cmd, func(r *registrar.Registrar, args []string) error {
		hosts := slices.Compact(slices.Sorted(slices.Values(args)))
		errs := forEach(len(hosts), func(i int) error { return r.Retire(cmd.Context(), hosts[i]) })
		var failures []error
		retired := 0
		for i, err := range errs {
			switch {
			case ignoresUnknown && errors.Is(err, registrar.ErrNeverSeen):
				command.Say(cmd, "%s: %v.", hosts[i], err)
			case err != nil:
				failures = append(failures, fmt.Errorf("%s: %w", hosts[i], err))
			default:
				retired++
			}
		}
		command.Say(cmd, "Retired: %d.", retired)
		return report(cmd, failures)
	})
}

// An enroller is Registrar.Enroll or Registrar.Reinstall.
type enroller func(*registrar.Registrar, context.Context, identity.Request) (*trust.Enrollment, error)

func enrolling(enroll enroller, cmd *cobra.Command) *cobra.Command {
	var out string
	cmd.Flags().StringVar(&out, "out", "", "write one file for each host, `DIR`/NAME.pem, instead of printing")
	return withRegistrar(cmd, func(r *registrar.Registrar, args []string) error {
		requests, failures, err := command.ReadEachRequest(cmd, args)
		if err != nil {
			return err
		}
		requests, claims := distinct(requests)
		enrollments := make([]*trust.Enrollment, len(requests))
		errs := forEach(len(requests), func(i int) (err error) {
			if claims[requests[i].Name] > 1 {
				return errors.New("there are several requests for it, and a host makes one: find out who made the others")
			}
			enrollments[i], err = enroll(r, cmd.Context(), requests[i])
			return err
		})
		for i, err := range errs {
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", requests[i].Name, err))
			}
		}
		enrollments = slices.DeleteFunc(enrollments, func(e *trust.Enrollment) bool { return e == nil })
		tooLong, err := command.WriteEnrollments(cmd, out, enrollments)
		if err != nil {
			return err
		}
		for _, host := range tooLong {
			failures = append(failures, fmt.Errorf("%s: the name is too long for a file, so enroll it without --out", host))
		}
		command.Say(cmd, "Enrolled: %d.", len(enrollments)-len(tooLong))
		return report(cmd, failures)
	})
}

// distinct drops repeated requests, and counts those that are left of each name.
func distinct(all []identity.Request) (requests []identity.Request, claims map[string]int) {
	claims = map[string]int{}
	isSeen := map[identity.Request]bool{}
	for _, request := range all {
		if !isSeen[request] {
			isSeen[request] = true
			claims[request.Name]++
			requests = append(requests, request)
		}
	}
	return requests, claims
}

// withRegistrar adds the flags that all three commands share, and has cmd run with a connection to the servers.
func withRegistrar(cmd *cobra.Command, run func(r *registrar.Registrar, args []string) error) *cobra.Command {
	var clusterFile, dir string
	var patience time.Duration
	command.ClusterFlag(cmd, &clusterFile)
	command.IdentityFlagFor(cmd, &dir, "the registrar's `DIR`")
	cmd.Flags().DurationVar(&patience, "timeout", 10*time.Second, "how long to wait for a server")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		cluster, id, err := command.LoadClusterAndIdentity(clusterFile, dir)
		if err != nil {
			return err
		}
		me, err := command.CredentialsOf(cluster, id)
		if err != nil {
			return err
		}
		client := wire.NewClient(cluster, me)
		defer client.Close()
		client.Refresh(cmd.Context())
		r := registrar.New(client, id.Link(), patience, time.Now)
		defer r.Close()
		var said sync.Once
		r.KeepCopiesIn(durable.OS, dir, func(err error) {
			said.Do(func() {
				command.Say(cmd, "What is signed cannot be kept (%v). So if a host is stopped before it has written, delete its request, which could be signed again.", err)
			})
		})
		return run(r, args)
	}
	return cmd
}

// forEach returns how each of so many calls has ended.
func forEach(count int, do func(i int) error) []error {
	errs := make([]error, count)
	var calls errgroup.Group
	calls.SetLimit(hostsAtOnce)
	for i := range count {
		calls.Go(func() error {
			errs[i] = do(i)
			return nil
		})
	}
	calls.Wait()
	return errs
}

// report names the failures, and returns what the command ends with.
func report(cmd *cobra.Command, failures []error) error {
	if len(failures) == 0 {
		return nil
	}
	code := exitTryAgain
	for _, failure := range failures {
		command.Say(cmd, "Left out: %s.", command.Printable(failure.Error()))
		if !errors.Is(failure, registrar.ErrTryAgain) {
			code = command.ExitFailure
		}
	}
	return command.ExitError{Code: code, Err: fmt.Errorf("left out: %d", len(failures))}
}
