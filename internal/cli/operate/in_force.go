package operate

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file compares the operator's cluster file with those that the servers have in force (R34).

// adviceOnBranches is for an operator whose file neither replaces one in force nor is replaced by it.
const adviceOnBranches = "If the authority was restored from an old backup, fetch the servers' files with " +
	"'shardwitness status --save-files', give them to 'shardwitness join', and publish the result"

// isOnOtherBranch reports whether the server names a file that ours does not include, and
// that the authority has signed. A mere claim does not count, since any liar can make one.
func (a answer) isOnOtherBranch(known trust.Known) bool {
	return known.Includes(a.ClusterDigest) && !known.Own.Includes(a.ClusterDigest)
}

// checkBranch refuses to publish a file if an honest server is on another branch.
//
// Such a server would refuse the file itself. But one that has missed that branch would
// take it and pass it on to its hosts, and the cluster would be split. Fewer than four may
// be liars with a file that was never in force, and must not hold up a revocation.
func (s *survey) checkBranch(known trust.Known, answers []answer) error {
	onOtherBranch := 0
	for _, a := range answers {
		if a.isOnOtherBranch(known) {
			onOtherBranch++
		}
	}
	if onOtherBranch > disperse.Liars {
		return fmt.Errorf("nothing was published: %s does not replace %s, which is in force. %s",
			s.clusterFile, command.DescribeFile(known.Others[0]), adviceOnBranches)
	}
	return nil
}

// askSeven returns the status of the first seven servers to answer, so that three silent
// ones cannot delay a revocation.
func (s *survey) askSeven(ctx context.Context, client *wire.Client) []answer {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	ask := func(ctx context.Context, server int) (answer, error) {
		a := askStatus(ctx, client, server)
		return a, a.err
	}
	heard := census.Ask(ctx, ask, census.Seven, census.For(0)).Answers
	return heard[:min(len(heard), disperse.Quorum)]
}

func warnOfOtherBranches(cmd *cobra.Command, known trust.Known) {
	for _, other := range known.Others {
		command.Say(cmd, "The authority has signed two branches: a server shows %s, which neither replaces %s nor is replaced by it. %s.",
			command.DescribeFile(other), command.DescribeFile(known.Own), adviceOnBranches)
	}
}

// saveFiles writes the newest file of each branch into a folder.
func saveFiles(cmd *cobra.Command, dir string, known trust.Known) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, c := range known.All() {
		name := filepath.Join(dir, fmt.Sprintf("cluster-%d-%s.json", c.Version, c.Digest().Short()))
		if err := os.WriteFile(name, c.Marshal(), 0o644); err != nil {
			return err
		}
		command.Say(cmd, "Saved %s.", name)
	}
	return nil
}
