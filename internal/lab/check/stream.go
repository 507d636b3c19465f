package check

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// A rebuild that takes longer than this, and a second for each slowestRate entries, counts as stuck.
const (
	rebuildPatience = 10 * time.Minute
	slowestRate     = 1000
)

// A span is the sequence numbers from first to last.
type span struct{ first, last uint64 }

// An entry is one that a rebuild gave as valid.
type entry struct {
	Host string
	Life uint32
	Seq  uint64
	Data []byte
}

// An answer is a rebuild's report. Its verdict and kinds are the documented words.
type answer struct {
	Verdict  string
	Entries  uint64
	Findings []finding
	Abridged bool // some findings did not fit
}

type finding struct {
	Kind, Detail           string
	First, Last, Count     uint64
	Since, Until           time.Time
	Source, Trouble, Cause string
}

// A stream is a host's rebuild, while it is compared with what was sent.
type stream struct {
	*checker
	*history
	sent    *walk
	last    uint64 // the last number that came back
	missing []span
	buffer  []byte
}

// compare rebuilds a host, and checks the entries and the report.
func (c *checker) compare(ctx context.Context, h *history) error {
	s := &stream{checker: c, history: h, sent: h.walk(c.plan), last: h.runs[0].firstSeq - 1}
	from := s.last + 1 // what came before is of another run
	limited, cancel := context.WithTimeout(ctx, rebuildPatience+time.Duration(h.counts.Offered/slowestRate)*time.Second)
	defer cancel()
	report, err := c.Rebuild.ask(limited, h.name, from, s.take)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil:
		s.judgeFailure(err)
		return nil
	}
	s.skipTo(h.savedThrough + 1)
	s.judgeMissing(report)
	s.judgeFindings(report)
	s.judgeVerdict(report)
	s.judgeStops(report)
	s.judgeClock(report)
	c.result.update(func() {
		c.result.Verdicts[report.Verdict]++
		for _, f := range report.Findings {
			c.result.Findings[f.Kind]++
		}
	})
	return nil
}

func (s *stream) violate(promise, format string, args ...any) {
	s.result.Violate(promise, "%s: %s", s.name, fmt.Sprintf(format, args...))
}

// judgeFailure is for a rebuild that ended without a report.
func (s *stream) judgeFailure(err error) {
	switch {
	case s.Overrun && isUnknownHost(err): // that many liars can hide a host
		s.counts.Withheld += s.counts.Saved
	case s.mustRebuild() && s.last < s.savedThrough:
		s.violate(PromiseSaved, "entries %d to %d were saved and did not come back: %v", s.last+1, s.savedThrough, err)
	default:
		s.violate(Progress, "the rebuild failed: %v", err)
	}
}

func (s *stream) take(e entry) {
	s.counts.Rebuilt++
	switch {
	case e.Host != s.name || e.Life != 1:
		s.violate(PromiseGenuine, "an entry of %s, life %d, came back", e.Host, e.Life)
		return
	case e.Seq <= s.last:
		s.violate(PromiseOrder, "entry %d came back after entry %d", e.Seq, s.last)
		return
	}
	s.skipTo(e.Seq)
	if s.last = e.Seq; !s.sent.seek(e.Seq) {
		s.violate(PromiseGenuine, "entry %d came back, and was never sent", e.Seq)
	} else if s.buffer = s.plan.Entry(s.buffer, s.host, s.sent.Arrival); !bytes.Equal(e.Data, s.buffer) {
		s.violate(PromiseGenuine, "entry %d came back with other bytes than were sent", e.Seq)
	}
}

func (s *stream) skipTo(seq uint64) {
	if s.last+1 < seq {
		s.missing = append(s.missing, span{s.last + 1, seq - 1})
	}
}

// judgeMissing checks that what did not come back may be missing (P1), and was reported (P2).
func (s *stream) judgeMissing(report *answer) {
	for _, m := range s.missing {
		if m.first <= s.savedThrough {
			if saved := min(m.last, s.savedThrough); s.mustRebuild() {
				s.violate(PromiseSaved, "entries %d to %d were saved and did not come back; the verdict is %s, with %s", m.first, saved, report.Verdict, describe(report))
			} else {
				s.counts.Withheld += saved - m.first + 1
			}
		}
		// With too few statements, the very existence of a tail can be hidden;
		// with too many liars, so can all that follows an earlier clean stop.
		hidden := m.last > s.last && (report.Verdict == "incomplete" || s.Overrun && s.last < s.runs[0].firstSeq)
		if !hidden && !report.Abridged && !covered(m, m.last > s.last, s.savedThrough, report.Findings) {
			s.violate(PromiseOrder, "entries %d to %d are missing, and the report has only %s", m.first, m.last, describe(report))
		}
	}
}

// covered reports whether findings name every number of m. Only at the tail
// does a finding without an end stand for all that follows.
//
// An open end with a count says that a hole may still be on its way (R20). That is untrue of
// saved entries, however many servers lie, so the count names only entries after savedThrough.
// At the tail nothing sealed need show that they were saved, but the count must still cover them.
func covered(m span, tail bool, savedThrough uint64, findings []finding) bool {
	byFirst := func(a, b finding) int { return cmp.Compare(a.First, b.First) }
	for _, f := range slices.SortedFunc(slices.Values(findings), byFirst) {
		if !namesMissing(f) || f.First > m.first {
			continue
		}
		isAwaited := f.Kind == "open-end" && f.Count > 0
		beginsTheTail := tail && f.First == m.first
		mayBeAwaited := beginsTheTail || f.First > savedThrough
		if isAwaited && mayBeAwaited {
			f.Last = f.First + f.Count - 1
		}
		if f.Last >= m.last || f.Last == 0 && f.First == m.first && tail {
			return true
		}
		m.first = max(m.first, f.Last+1)
	}
	return false
}

func namesMissing(f finding) bool {
	return slices.Contains([]string{"gap", "altered", "truncated", "fork", "unavailable", "open-end"}, f.Kind)
}

// dead reports whether the host's stream was left without a clean stop.
func (h *history) dead() bool { return !h.runs[len(h.runs)-1].stopped() }

// judgeFindings checks that each finding has a cause in the run.
func (s *stream) judgeFindings(report *answer) {
	var refused uint64
	for _, f := range report.Findings {
		if f.Kind == "refused" {
			refused += f.Count
		}
		if !s.explains(f, report) {
			s.violate(FalseAlarm, "nothing explains %s from %d to %d (%s); %d was the last saved and %d the last rebuilt", f.Kind, f.First, f.Last, f.Detail, s.savedThrough, s.last)
		}
	}
	// A host that is killed may not have sealed its last refusals, or recorded the very last.
	whole := report.Verdict == "intact" && len(s.runs) == 1 && !report.Abridged
	if whole && refused != s.counts.Refused {
		s.violate(PromiseQuorum, "%d entries were refused, and the stream says %d", s.counts.Refused, refused)
	} else if whole && refused > 0 {
		s.judgePlacesOfRefusals(report)
	}
}

func (s *stream) explains(f finding, report *answer) bool {
	killed := slices.ContainsFunc(s.runs, func(r run) bool { return !r.stopped() })
	// Past a dead host's last saved entry, faulty servers choose how much is left of it (R20).
	unsaved := s.dead() && f.First > s.savedThrough && (s.Faults || s.Hostile+s.Down > 0)
	switch f.Kind {
	case "open-end":
		crashed := slices.ContainsFunc(s.runs, func(r run) bool { return !r.stopped() && r.limit == f.First })
		crashed = crashed || s.mayHaveDiedStarting() && s.explainsStop(f.First)
		return crashed || s.dead() && f.First == s.last+1 || unsaved || !s.mustRebuild()
	case "unavailable":
		return unsaved || !s.canTestify()
	case "gap", "altered":
		return s.Overrun // what a dead host left unsaved is no damage (R35)
	case "rejected-share":
		return s.Lied
	case "refused":
		return s.counts.Refused > 0 || killed
	case "source":
		return s.explainsNote(f, report)
	case "clock":
		return s.faults.Has(workload.Clock) || s.WrongClocks || s.Overrun // a backlog is no cause
	case "stopped":
		if f.Cause == "paused" {
			return s.FourClocksJump || s.Overrun // no machine of the lab is paused
		}
		return s.explainsStop(f.First) || s.explainsLateEpoch(f)
	}
	// No host of the lab is stolen or enrolled twice, and nothing is old enough to expire.
	return s.Overrun && f.Kind == "truncated"
}

// judgeVerdict checks that the verdict says no more and no less than is known.
func (s *stream) judgeVerdict(report *answer) {
	has := func(kinds ...string) bool {
		return slices.ContainsFunc(report.Findings, func(f finding) bool { return slices.Contains(kinds, f.Kind) })
	}
	allowed := []string{"intact"}
	switch {
	case has("gap", "altered", "inserted", "truncated", "fork", "disputed"):
		allowed = []string{"damaged"}
	case has("unavailable") || servers-s.Down < quorum:
		allowed = []string{"incomplete"}
	case has("open-end"):
		allowed = []string{"open"}
	}
	if allowed[0] != "damaged" && !s.canTestify() {
		allowed = append(allowed, "incomplete")
	}
	last := s.runs[len(s.runs)-1]
	switch {
	case !slices.Contains(allowed, report.Verdict):
		s.violate(FalseAlarm, "the verdict is %s, with %s, and should be %s", report.Verdict, describe(report), allowed[0])
	case report.Verdict == "intact" && last.end == nil && last.until < s.faults.FirstStop(last.begin.From, s.plan.Duration):
		s.violate(PromiseOrder, "the verdict is intact, although the host was killed before it could stop")
	case report.Entries != s.counts.Rebuilt:
		s.violate(PromiseOrder, "%d entries came back, and the report says %d", s.counts.Rebuilt, report.Entries)
	}
}

func describe(report *answer) string {
	var list []string
	for _, f := range report.Findings {
		if f.Kind != "rejected-share" && len(list) < 5 {
			list = append(list, fmt.Sprintf("%s %d-%d", f.Kind, f.First, f.Last))
		}
	}
	return fmt.Sprintf("the findings %q", list)
}
