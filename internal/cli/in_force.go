package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// checkFollows refuses a file that would undo what is in force, before any server sees it.
//
// A server that has the forgotten orders refuses such a file itself. One that has missed
// them would take it, and would pass it on to emitters (R28).
func (s *survey) checkFollows(cmd *cobra.Command, given *trust.Cluster) error {
	inForce, err := s.fileInForce(cmd.Context())
	if err != nil {
		return err
	}
	if !given.Supersedes(inForce) {
		return nil // no server that has that file takes this one
	}
	if n := given.Forgets(inForce); n > 0 {
		return fmt.Errorf("nothing was published: %s lacks %d of the revocations and purges in version %d, which is in force. %s",
			s.clusterFile, n, inForce.Version, adviceOnRivalFiles)
	}
	for _, hold := range inForce.Holds {
		isKept := slices.ContainsFunc(given.Holds, func(h trust.Hold) bool { return h.Name == hold.Name })
		if !isKept {
			say(cmd, "This file lifts the hold %q. If you did not release it, place it again at once.", hold.Name)
		}
	}
	return nil
}

// fileInForce returns the newest cluster file that the first seven servers to answer
// have, so that three silent ones cannot delay a revocation. If none answers, it returns
// the given file, without a version.
func (s *survey) fileInForce(ctx context.Context) (*trust.Cluster, error) {
	given, id, err := loadClusterAndIdentity(s.clusterFile, s.identity)
	if err != nil {
		return nil, err
	}
	me, err := credentialsOf(given, id)
	if err != nil {
		return nil, err
	}
	// A server shows its file only to a caller that names a lower version.
	unversioned := *given
	unversioned.Version = 0
	client := wire.NewClient(&unversioned, me)
	defer client.Close()

	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	answers := make(chan answer, disperse.Servers)
	for server := range disperse.Servers {
		asking.Go(func() { answers <- askStatus(ctx, client, server) })
	}
	heard := 0
	for range disperse.Servers {
		a := <-answers
		if a.err == nil {
			heard++
		}
		if heard == disperse.Quorum {
			break
		}
	}
	return client.Cluster(), nil
}
