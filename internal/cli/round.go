package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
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
	if len(s.Tally) > 0 || s.Unlisted { // no verdict is said of no host
		say(cmd, "%s", summaryLine(s))
	}
	if len(s.Unknown) > 0 {
		return fmt.Errorf("host %s: %w", strings.Join(s.Unknown, ", "), rebuild.ErrUnknownHost)
	}
	return exitOn(s.Verdict)
}

// reservationClauses each follow a number of hosts.
var reservationClauses = map[rebuild.Kind]string{
	rebuild.Purged:  "were purged by the authority",
	rebuild.Stopped: "were not always recording",
	rebuild.Source:  "had trouble with a source",
	rebuild.Refused: "refused entries",
	rebuild.Clock:   "have a clock that looks wrong",
	rebuild.Expired: "have entries that expired",
}

// summaryLine is verdictLine for many hosts.
func summaryLine(s *fleet.Summary) string {
	line := fmt.Sprintf("%s: %d hosts intact, %d open, %d incomplete, %d damaged", s.Verdict,
		s.Tally[rebuild.Intact], s.Tally[rebuild.Open], s.Tally[rebuild.Incomplete], s.Tally[rebuild.Damaged])
	var clauses []string
	for _, kind := range slices.Sorted(maps.Keys(s.Reservations)) {
		clause := cmp.Or(reservationClauses[kind], "have a finding of the kind "+string(kind))
		clauses = append(clauses, fmt.Sprint(s.Reservations[kind], " ", clause))
	}
	if s.Kept > 0 {
		clauses = append(clauses, fmt.Sprint(s.Kept, " were kept from an earlier run, without what they have saved since"))
	}
	if len(clauses) == 0 {
		return line
	}
	return line + ", but " + strings.Join(clauses, ", and ")
}
