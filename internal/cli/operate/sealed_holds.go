package operate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has what quiet holds add to 'publish', and to each of the three steps of expiry (R33).

// askForSealedHolds returns what goes at the very front of the file of answers.
// It passes over the servers that were left out, since one that is not ready may have a new disk.
func askForSealedHolds(cmd *cobra.Command, client *wire.Client, leftOut *expiry.Faults, patience time.Duration) ([]byte, error) {
	holds, faults := cutting.AskSealedHolds(cmd.Context(), client, faultless(leftOut), patience)
	if answered := faultless(leftOut) & faultless(&faults); answered.Len() < disperse.Quorum {
		sayFaults(cmd, &faults)
		return nil, errors.New("fewer than seven servers have said which legal holds they keep: ask again")
	}
	return holds.Marshal(), nil
}

func faultless(faults *expiry.Faults) (servers disperse.Set) {
	for server, fault := range faults {
		if fault == nil {
			servers = servers.With(server)
		}
	}
	return servers
}

// recallSealedHolds takes those off the front of a file of answers, and returns the rest.
func recallSealedHolds(cmd *cobra.Command, a *authority.Authority, file []byte) ([]byte, error) {
	cluster, err := a.Cluster()
	if err != nil {
		return nil, err
	}
	shown, rest, err := expiry.SplitSealedHolds(cluster, file)
	if err != nil {
		return nil, err
	}
	forgotten, err := a.RecallSealedHolds(shown)
	for _, hold := range forgotten {
		command.Say(cmd, "This authority had forgotten the quiet hold %s, and has it back from the servers. "+
			"Its folder must be an older copy: take the runbook's steps for a restore.", command.DescribeHold(hold))
	}
	return rest, err
}

// writeWithSealedHolds writes a file for 'expire publish'.
func writeWithSealedHolds(a *authority.Authority, plan *expiry.Plan, name string, orders []byte) error {
	if err := a.NoteSpared(plan, time.Now()); err != nil {
		return err
	}
	holds, err := a.SealedHolds()
	if err != nil {
		return err
	}
	return durable.WriteFile(durable.OS, name, append(holds.Marshal(), orders...))
}

// readSealedHoldsBeside returns none if there is no such file.
func readSealedHoldsBeside(clusterFile string, cluster *trust.Cluster) (expiry.SealedHolds, error) {
	name := filepath.Join(filepath.Dir(clusterFile), authority.SealedHoldsFile)
	file, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	holds, err := expiry.ParseSealedHolds(cluster, file)
	if err != nil || len(holds) == 0 {
		return nil, fmt.Errorf("%s is damaged, or another cluster's: copy it from the authority again, or move it away", name)
	}
	return holds, nil
}

// publishHoldsOnPurges comes before a cluster file is published, for the holds that suspend one of its purges.
// All others come afterwards, so that silent servers delay no revocation.
func publishHoldsOnPurges(cmd *cobra.Command, client *wire.Client, holds expiry.SealedHolds, given *trust.Cluster, before []answer, patience time.Duration) error {
	suspendsNone := func(hold *expiry.SealedHold) bool {
		return slices.Equal(expiry.SealedHolds{hold}.Suspend(given.Purges), given.Purges)
	}
	err := publishSealedHolds(cmd, client, slices.DeleteFunc(slices.Clone(holds), suspendsNone), patience)
	if errors.Is(err, errNotInForce) && !areHeldPurgesPublished(cmd.Context(), client, holds, given, before, patience) {
		command.Say(cmd, "If this file cannot wait for seven servers, place the hold on the purged host without --quiet. That suspends the purge in the file itself.")
		return fmt.Errorf("the cluster file was not published, since it has a purge under a quiet hold: %w", err)
	}
	return nil
}

// publishHoldsBeforeReleases is the same for the holds that take the place of one which the file releases.
func publishHoldsBeforeReleases(cmd *cobra.Command, client *wire.Client, holds expiry.SealedHolds, given *trust.Cluster, before []answer, patience time.Duration) error {
	var versions [disperse.Servers]uint32
	for server, a := range before {
		versions[server] = a.ClusterVersion
	}
	mayFollow := func(hold *expiry.SealedHold) bool {
		return !hold.PrecedesAny(quorum.BelievedValue(versions), given.Version)
	}
	err := publishSealedHolds(cmd, client, slices.DeleteFunc(slices.Clone(holds), mayFollow), patience)
	// A server that shows a signed file with all those releases can pass that on, whether or not it lies.
	hasAllReleases := func(file *trust.Cluster) bool {
		precedes := func(hold *expiry.SealedHold) bool { return hold.PrecedesAny(file.Version, given.Version) }
		return given.Includes(file.Digest()) && !slices.ContainsFunc(holds, precedes)
	}
	if errors.Is(err, errNotInForce) && !isAnyFileShown(cmd.Context(), client, patience, hasAllReleases) {
		command.Say(cmd, "If this file cannot wait for seven servers, and no quiet hold covers those hosts, move sealed-holds away for now. "+
			"If one does, first place it again without --quiet.")
		return fmt.Errorf("the cluster file was not published, since it releases hosts that a quiet hold may have to go on keeping: %w", err)
	}
	return nil
}

// withoutEarlyReleases leaves the releases out until seven servers have a cluster file whose holds may take their place.
// The command then fails for that file in any case.
func withoutEarlyReleases(holds expiry.SealedHolds, given *trust.Cluster, answers []answer) expiry.SealedHolds {
	if len(given.Holds) == 0 || takersOf(answers).Len() >= disperse.Quorum {
		return holds
	}
	return slices.DeleteFunc(slices.Clone(holds), func(hold *expiry.SealedHold) bool { return hold.IsReleased })
}

// areHeldPurgesPublished reports whether the servers already have all purges of a file that the holds suspend.
// One server that shows a signed file with them is enough, since it can pass that on, whether or not it lies.
// That a server has the given file is only its word, so it takes four.
func areHeldPurgesPublished(ctx context.Context, client *wire.Client, holds expiry.SealedHolds, given *trust.Cluster, before []answer, patience time.Duration) bool {
	lacksGiven := func(a answer) bool { return a.ClusterDigest != given.Digest() }
	if len(slices.DeleteFunc(slices.Clone(before), lacksGiven)) > disperse.Liars {
		return true
	}
	var held []trust.Purge
	for i, order := range holds.Suspend(given.Purges) {
		if order != given.Purges[i] {
			held = append(held, given.Purges[i])
		}
	}
	return isAnyFileShown(ctx, client, patience, func(file *trust.Cluster) bool {
		return !slices.ContainsFunc(held, func(order trust.Purge) bool { return !slices.Contains(file.Purges, order) })
	})
}

// isAnyFileShown reports whether some server has another cluster file than the client's, which isWanted picks.
func isAnyFileShown(ctx context.Context, client *wire.Client, patience time.Duration, isWanted func(*trust.Cluster) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for reply := range census.Replies(ctx, disperse.Everyone, client.OtherFileOf) {
		if reply.Err == nil && isWanted(reply.Answer) {
			return true
		}
	}
	return false
}

var (
	errNotInForce  = errors.New("a new quiet hold is NOT IN FORCE against what was signed before it: publish again")
	errNotReleased = errors.New("a quiet hold that was released may still be in force: publish again, with the authority's newest cluster file")
)

// publishSealedHolds fails unless seven servers have them. Any six peers of another then include an honest one of those.
func publishSealedHolds(cmd *cobra.Command, client *wire.Client, holds expiry.SealedHolds, patience time.Duration) error {
	if len(holds) == 0 {
		return nil
	}
	faults := cutting.PublishSealedHolds(cmd.Context(), client, holds, patience)
	lacking := sayEachFault(cmd, &faults, "has not confirmed the sealed holds")
	having := disperse.Servers - len(lacking)
	switch {
	case having == disperse.Servers:
		command.Say(cmd, "All ten servers have the sealed holds.")
		return nil
	case !arePlacedOnSeven(holds, &faults):
		return fmt.Errorf("only %d servers have the sealed holds, so %w", having, errNotInForce)
	case having < disperse.Quorum:
		return fmt.Errorf("only %d servers have the sealed holds, so %w", having, errNotReleased)
	}
	return command.ExitError{Code: exitPartial, Err: fmt.Errorf("the sealed holds are in force, but only %d of ten servers have confirmed them. "+
		"The others (%s) get them from their peers, unless they lie: publish again, and suspect one that is up and still does not confirm",
		having, strings.Join(lacking, ", "))}
}

// arePlacedOnSeven leaves the releases out. A server that lacks one only keeps too much.
func arePlacedOnSeven(holds expiry.SealedHolds, faults *expiry.Faults) bool {
	having := 0
	for _, fault := range faults {
		if _, lacksOnlyReleases := errors.AsType[cutting.ReleaseFault](fault); fault == nil || lacksOnlyReleases {
			having++
		}
	}
	isPlaced := func(hold *expiry.SealedHold) bool { return !hold.IsReleased }
	return having >= disperse.Quorum || !slices.ContainsFunc(holds, isPlaced)
}

// worseWithHolds is worseOf for a command that has also called publishSealedHolds.
func worseWithHolds(cmd *cobra.Command, err, holdsErr error) error {
	if errors.Is(holdsErr, errNotInForce) || errors.Is(holdsErr, errNotReleased) {
		return worseOf(cmd, holdsErr, err)
	}
	return worseOf(cmd, err, holdsErr)
}
