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

// SayLeftOut returns the sentence for a date from LeftOutOf that is not zero.
func SayLeftOut(upTo time.Time) string {
	return fmt.Sprintf("Hosts that ended by %s and have expired are no longer listed. Name such a host to see its cut, or ask about a period that begins later.",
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
