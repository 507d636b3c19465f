package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// publishRetry is the pause between two attempts to hand a server the file.
const publishRetry = 250 * time.Millisecond

func newPublishCommand() *cobra.Command {
	var s survey
	cmd := &cobra.Command{
		Use:   "publish",
		Short: "Hand a newer cluster file to the servers",
		Long: `Hand a cluster file to all ten servers, which check its signature, put it in
force, and pass it on to their peers and to the emitters.

A server that lacks the file still honours the keys that it revokes. So publish
keeps trying each server until --timeout, and then names those that lack it.
Those would still open key shares for a revoked investigator, and four are enough.

A server takes only a file that names the one which it has. If four are on another
branch, as after a restore of the authority, nothing is published: see 'join'.

If the file sealed-holds lies beside the cluster file, its quiet holds are handed
to the servers too. A hold of either kind is in force once seven have it.

The exit code is 0 if all ten have this very file, 3 if only some do, and 1 if none
does. A server that has a later version, is on another branch, or cannot write the
file to its disk, does not count.
It is also 3 if only seven to nine confirm the sealed holds, which are then in
force, or if a purge waits because the servers lack the newest sealed-holds.
It is 4 if a new revocation names a registrar's host, or a life of one, that has
never written. The revocation is in force, but its name may be misspelt.`,
		Example: "  shardwitness publish --cluster cluster.json --identity ~/operator",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := s.connect()
			if err != nil {
				return err
			}
			defer client.Close()
			given := client.Cluster()
			holds, err := readSealedHoldsBeside(s.clusterFile, given)
			if err != nil {
				return err
			}
			before := s.askSeven(cmd.Context(), client)
			if err := s.checkBranch(client.Known(), before); err != nil {
				return err
			}

			if err := publishHoldsOnPurges(cmd, client, holds, given, before, s.timeout); err != nil {
				return err
			}
			if err := publishHoldsBeforeReleases(cmd, client, holds, given, before, s.timeout); err != nil {
				return err
			}
			newlyRevoked := ordersToCheck(cmd, s.identity, given, before)
			answers := publishToAll(cmd.Context(), client, given, s.timeout)
			holdsErr := publishSealedHolds(cmd, client, withoutEarlyReleases(holds, given, answers), s.timeout)
			if cmd.Context().Err() != nil {
				return errors.New("interrupted: some servers may lack the file")
			}
			if err := deniedByFour(answers); err != nil {
				return err
			}
			warnOfOtherBranches(cmd, client.Known())
			newest := client.Cluster()
			if newest.Supersedes(given) {
				return fmt.Errorf("%s has version %d, and the servers have version %d, which replaces it: get a fresh copy",
					s.clusterFile, given.Version, newest.Version)
			}
			publishErr := worseOf(cmd, reportPublished(cmd, given, answers), checkPurges(cmd, client, takersOf(answers), s.timeout))
			matchErr := checkOrdersMatch(cmd, client, takersOf(answers), newlyRevoked, s.timeout)
			return worseOf(cmd, matchErr, worseWithHolds(cmd, publishErr, holdsErr))
		},
	}
	s.addFlags(cmd, 10*time.Second)
	cmd.Flags().Lookup("timeout").Usage = "how long to keep trying"
	return cmd
}

// publishToAll returns each server's last answer. One without an error says that
// the server has the given file.
func publishToAll(ctx context.Context, client *wire.Client, given *trust.Cluster, timeout time.Duration) []answer {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %s", timeout))
	defer cancel()

	var mu sync.Mutex
	answers := make([]answer, disperse.Servers)
	note := func(server int, a answer) {
		mu.Lock()
		defer mu.Unlock()
		// An attempt that we have cut short says less than the one before it. A dial
		// meets the deadline by itself, a moment before ctx does, and in its own words.
		cutShort := errors.Is(a.err, context.DeadlineExceeded) || errors.Is(a.err, os.ErrDeadlineExceeded)
		if ctx.Err() != nil && errors.Is(a.err, context.Cause(ctx)) {
			cutShort = true
		}
		if !cutShort || answers[server].err == nil {
			answers[server] = a
		}
		if deniedByFour(answers) != nil {
			cancel() // an honest server refuses this identity, so trying again is useless
		}
	}

	var publishing sync.WaitGroup
	for server := range disperse.Servers {
		publishing.Go(func() {
			for {
				a := publishTo(ctx, client, server, given)
				note(server, a)
				// A server that has this version, a later one or another branch will never take the file.
				isFinal := a.ClusterVersion >= given.Version || a.isOnOtherBranch(client.Known())
				if isFinal || !pause(ctx, publishRetry) {
					return
				}
			}
		})
	}
	publishing.Wait()
	return answers
}

func publishTo(ctx context.Context, client *wire.Client, server int, given *trust.Cluster) answer {
	sendErr := client.Hand(ctx, server, &wire.ClusterFile{File: client.Cluster().Marshal()})
	refusal, isRefused := errors.AsType[*wire.Error](sendErr)
	isFileRefused := isRefused && refusal.Code == wire.CodeInvalid // its status may show why
	if sendErr != nil && !isFileRefused {
		return answer{err: sendErr}
	}
	a := askStatus(ctx, client, server)
	switch {
	case a.err != nil || a.ClusterDigest == given.Digest():
	case a.isOnOtherBranch(client.Known()):
		a.err = fmt.Errorf("server %d: has version %d of another branch", server, a.ClusterVersion)
	case sendErr != nil:
		a.err = sendErr
	case a.ClusterVersion < given.Version:
		a.err = fmt.Errorf("server %d: still has version %d", server, a.ClusterVersion)
	default:
		a.err = fmt.Errorf("server %d: says that it has another file, with version %d", server, a.ClusterVersion)
	}
	return a
}

// takersOf returns the servers that have the file.
func takersOf(answers []answer) (takers disperse.Set) {
	for server, a := range answers {
		if a.err == nil {
			takers = takers.With(server)
		}
	}
	return takers
}

// worseOf returns the error that a command ends with. If there are two, it says the lesser one.
func worseOf(cmd *cobra.Command, worse, lesser error) error {
	if worse != nil && lesser != nil {
		command.Say(cmd, "%v.", lesser)
	}
	return cmp.Or(worse, lesser)
}

func reportPublished(cmd *cobra.Command, given *trust.Cluster, answers []answer) error {
	version := given.Version
	var lacking []string
	for server, a := range answers {
		if a.err != nil {
			command.Say(cmd, "%s", command.Printable(a.err.Error()))
			lacking = append(lacking, strconv.Itoa(server))
		}
	}
	if len(lacking) == 0 {
		command.Say(cmd, "All ten servers have version %d.", version)
		return nil
	}
	if len(given.Holds) > 0 && len(answers)-len(lacking) < disperse.Quorum {
		command.Say(cmd, "A new legal hold is NOT IN FORCE until seven servers have it. Until then, cuts that are signed already can hide what it covers, "+
			"and erase it if the servers that have the hold are lost or lie: publish none, and delete their files.")
	}
	if len(lacking) == len(answers) {
		return errors.New("no server has taken the cluster file onto its disk")
	}

	who := fmt.Sprintf("servers %s lack", strings.Join(lacking, ", "))
	if len(lacking) == 1 {
		who = fmt.Sprintf("server %s lacks", lacking[0])
	}
	if len(given.Revoked)+len(given.RevokedHolders) > 0 {
		command.Say(cmd, "%s", stillOpening(lacking))
	}
	return command.ExitError{Code: exitPartial, Err: fmt.Errorf("%d of ten servers have version %d, and %s it. "+
		"Such a server honours revoked keys until it hears a peer: publish again, or put the file on its disk before it returns",
		len(answers)-len(lacking), version, who)}
}

// stillOpening says what a revoked investigator can get from the servers that lack the file (R28).
func stillOpening(lacking []string) string {
	who := "Servers " + strings.Join(lacking, ", ")
	if len(lacking) == 1 {
		who = "Server " + lacking[0]
	}
	warning := who + " would still open key shares for a grant that this file revokes, while out of touch with the others."
	if len(lacking) >= disperse.Needed {
		return warning + " Four key shares are enough, so that investigator may still be able to read."
	}
	return warning + fmt.Sprintf(" Reading takes four, so that investigator would need %d more from servers that were taken over.", disperse.Needed-len(lacking))
}

// pause waits for a time, and reports whether ctx is still alive.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
