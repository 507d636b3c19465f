package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/rebuild"
)

// maxJobs keeps a round within the connections that a server allows one caller.
const maxJobs = 64

const sayUnlisted = "fewer than seven servers listed their hosts, so some may be missing: see 'shardwitness status', and try again"

func jobsFlag(cmd *cobra.Command, jobs *int, usual int) {
	cmd.Flags().IntVar(jobs, "jobs", usual, "work on `N` hosts at a time")
}

func checkJobs(jobs int) error {
	if jobs < 1 || jobs > maxJobs {
		return usageError("--jobs must be between 1 and %d", maxJobs)
	}
	return nil
}

// conclude sums up a round, and exits with its verdict.
func conclude(cmd *cobra.Command, s *fleet.Summary) error {
	if s.Unlisted {
		say(cmd, sayUnlisted)
	}
	line := fmt.Sprintf("%s: %d hosts intact, %d open, %d incomplete, %d damaged", s.Verdict,
		s.Tally[rebuild.Intact], s.Tally[rebuild.Open], s.Tally[rebuild.Incomplete], s.Tally[rebuild.Damaged])
	if s.Reserved > 0 {
		line += fmt.Sprintf(", but %d were not always recording, or had trouble with a source", s.Reserved)
	}
	if len(s.Tally) > 0 || s.Unlisted { // no verdict is said of no host
		say(cmd, "%s", line)
	}
	if len(s.Unknown) > 0 {
		return fmt.Errorf("host %s: %w", strings.Join(s.Unknown, ", "), rebuild.ErrUnknownHost)
	}
	return exitOn(s.Verdict)
}
