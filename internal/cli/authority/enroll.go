package authority

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// exitSomeLeftOut says that enroll has signed for some requests, and has refused others.
const exitSomeLeftOut = 3

func newEnrollCommand() *cobra.Command {
	var out string
	var terms authority.Terms
	cmd := &cobra.Command{
		Use:   "enroll REQUESTS...",
		Short: "Sign enrollments for one host or for thousands",
		Long: `Sign an enrollment for every request in the given files ("-" is standard input),
and print them. They are public; each host picks its own with 'install'.

The same request always gets the same life, so it is safe to repeat this command,
and that is also how an enrollment is renewed. Without --until, a life keeps the
end that it has. A running emitter takes a renewal as soon as it is installed.

A bad request is named and left out. The exit code is then 3, or 1 if all are bad.

New keys under a known name are refused, unless --new-life names that host. They
then start its next life, one at a time, and leave its earlier lives alone.`,
		Example: `  shardwitness enroll --authority /media/vault/authority web-1.json > web-1.pem
  find requests -name '*.json' -exec cat {} + | shardwitness enroll --authority /media/vault/authority --out credentials -`,
		Args: cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringVar(&out, "out", "", "write one file for each host, `DIR`/NAME.pem, instead of printing")
	command.ListFlag(cmd, &terms.NewLives, "new-life", "known `HOSTS` that may begin a new life; * stands for any characters")
	command.TimeFlag(cmd, &terms.Until, "until", "when the hosts may no longer write (default never, for a new life)")
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		requests, refusals, err := command.ReadEachRequest(cmd, args)
		if err != nil {
			return err
		}
		warnIfPast(cmd, terms.Until)
		enrollments, refused, err := a.EnrollEach(terms, requests...)
		if err != nil {
			return err
		}
		refusals = append(refusals, refused...)
		for _, refusal := range refusals {
			command.Say(cmd, "Left out: %s.", command.Printable(refusal.Error()))
		}
		if len(enrollments) == 0 {
			return errors.New("no host was enrolled")
		}
		for _, e := range enrollments {
			if e.Life > 1 {
				command.Say(cmd, "%s is on life %d. Its earlier lives can still write, unless they are revoked.", e.Host, e.Life)
			}
		}
		tooLong, err := command.WriteEnrollments(cmd, out, enrollments)
		if err != nil {
			return err
		}
		for _, host := range tooLong {
			command.Say(cmd, "Left out of --out, since its name is too long for a file: %s. Enroll it again without --out.", host)
		}
		command.Say(cmd, "Enrolled: %d. Back up the authority's folder.", len(enrollments))
		if leftOut := len(refusals) + len(tooLong); leftOut > 0 {
			return command.ExitError{Code: exitSomeLeftOut, Err: fmt.Errorf("requests that were left out: %d", leftOut)}
		}
		return nil
	})
}

func newRecallCommand() *cobra.Command {
	var nothingMissed, allHoldsPlaced bool
	cmd := &cobra.Command{
		Use:   "recall ENROLLMENTS...",
		Short: "Put enrollments back into the register of a restored authority",
		Long: `An authority that is restored from a backup has forgotten the hosts that it
enrolled since, and would give their lives' numbers out again. Recall adds to its
register whichever of the given enrollments it lacks ("-" is standard input).

They bear the authority's own signature, so they may come from anywhere: from
what 'enroll' wrote, or from the servers, by 'shardwitness hosts --enrollments'.

The authority notices when its folder is a copy, and then begins no life until
'join' and 'recall' have both been run. Nothing can bring back a forgotten quiet
hold. So it signs no cut and no purge until you have placed those again, and
have said so with --all-holds-placed.`,
		Example: "  shardwitness recall --authority /media/vault/authority enrollments.pem",
		Args: func(cmd *cobra.Command, args []string) error {
			if nothingMissed || allHoldsPlaced {
				return cobra.NoArgs(cmd, args)
			}
			return cobra.MinimumNArgs(1)(cmd, args)
		},
	}
	// This lets an authority whose folder was only moved enroll again without a recall. It is off because, after a
	// real restore, it can give a life's number out twice. Turn it on only if nothing was signed since the folder was
	// copied. The gain was not measured. See journal/bug-number-given-out-again.md.
	cmd.Flags().BoolVar(&nothingMissed, "nothing-missed", false, "say that the folder has all that was ever signed, as when it was only moved")
	// This lets a restored authority order deletions again. It is off because only the operator knows of the quiet holds
	// that the backup lacks. Turn it on once those are placed again. See journal/bugs/restore-forgets-a-quiet-hold.md.
	cmd.Flags().BoolVar(&allHoldsPlaced, "all-holds-placed", false, "say that the folder lacks no legal hold")
	cmd.MarkFlagsMutuallyExclusive("nothing-missed", "all-holds-placed")
	return command.WithAuthority(cmd, func(a *authority.Authority, args []string) error {
		if allHoldsPlaced {
			return confirmHolds(cmd, a)
		}
		if nothingMissed {
			if err := a.ConfirmNothingMissed(); err != nil {
				return err
			}
			return sayIfDeletionWaits(cmd, a)
		}
		var enrollments []*trust.Enrollment
		for _, name := range args {
			file, err := command.ReadInput(cmd, name)
			if err != nil {
				return err
			}
			more, err := identity.DecodeEnrollments(file)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			enrollments = append(enrollments, more...)
		}
		recalled, err := a.Recall(enrollments...)
		if err != nil {
			return err
		}
		for _, record := range recalled {
			command.Say(cmd, "%s, life %d, had been forgotten.", record.Name, record.Life)
		}
		command.Say(cmd, "Recalled: %d of %d. Back up the authority's folder.", len(recalled), len(enrollments))
		return sayIfDeletionWaits(cmd, a)
	})
}

// sayIfDeletionWaits names the last step of a restore now, so that it does not first come up when the disks are full.
func sayIfDeletionWaits(cmd *cobra.Command, a *authority.Authority) error {
	c, err := a.Cluster()
	if err != nil {
		return err
	}
	if err := a.CheckMayDelete(c); err != nil {
		command.Say(cmd, "There is more to do: %v.", err)
	}
	return nil
}

func confirmHolds(cmd *cobra.Command, a *authority.Authority) error {
	holds, err := a.Holds()
	if err != nil {
		return err
	}
	if err := a.ConfirmHolds(); err != nil {
		return err
	}
	if len(holds) == 0 {
		command.Say(cmd, "The authority signs cuts and purges again. There is no legal hold.")
		return nil
	}
	command.Say(cmd, "The authority signs cuts and purges again. There are only these legal holds:")
	for _, hold := range holds {
		command.Say(cmd, "  %s", command.DescribeOwnHold(hold))
	}
	return nil
}

// warnIfPast only warns, because an offline machine's clock may be the wrong one.
func warnIfPast(cmd *cobra.Command, until time.Time) {
	if now := time.Now(); !until.IsZero() && until.Before(now) {
		command.Say(cmd, "Warning: --until has already passed, by this machine's clock (%s).", now.UTC().Format(time.RFC3339))
	}
}
