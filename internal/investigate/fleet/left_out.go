package fleet

import (
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// LeftOutOf is for a window whose hosts come from the servers' lists. If lives that those lists have left out may
// have recorded in it, it returns up to when, and otherwise zero. Such a window is at best open, since no host answers for them (R33).
func LeftOutOf(since time.Time, investigator *rebuild.Investigator) time.Time {
	upTo := investigator.LeftOutUpTo()
	if since.After(upTo) {
		return time.Time{}
	}
	return upTo
}

// SayLeftOut returns the words for a date up to which lives are left out.
func SayLeftOut(upTo time.Time) string {
	return fmt.Sprintf("lives that ended by %s and have expired are no longer listed, but a rebuild that names such a host shows its cut",
		upTo.Format(time.RFC3339))
}

// doubtLeftOut is the last step for the summary of a period.
func (s *Summary) doubtLeftOut(since time.Time, investigator *rebuild.Investigator) {
	if !s.isFromLists {
		return
	}
	s.LeftOutUpTo = LeftOutOf(since, investigator)
	if !s.LeftOutUpTo.IsZero() {
		s.Verdict = s.Verdict.Worse(rebuild.Open)
	}
}
