package verdict

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// A verdict speaks of what was sealed. No reader of a file can know that this is all that the file ever had, so each
// report of a host that reads files or journals says what its emitter could not see (R38). That changes no verdict.

// ScopeCaveat goes with every report that has a Scope.
const ScopeCaveat = "Files and journals are read by looking at them, one to twenty times a second. " +
	"What was written and taken away again between two looks is not covered, and may have left no finding. " +
	"That includes all the time in which the emitter was stopped, and each gap in the looking. " +
	"Nor is a file covered once it has no followed name and the emitter does not have it open."

// A Scope says which of a host's inputs are read by looking at them, and when a look came late.
type Scope struct {
	Inputs []string `json:"inputs,omitempty"`
	// Gaps are the first of those that may touch what was asked for. GapCount and GapSeconds are of them all.
	// Stops and crashes are findings instead.
	Gaps       []LookGap `json:"gaps,omitempty"`
	GapCount   uint64    `json:"gap_count,omitzero"`
	GapSeconds float64   `json:"gap_seconds,omitzero"`
	// GapsUnknown says that a release which sealed no gaps has sealed a part of what was asked for.
	GapsUnknown bool `json:"gaps_unknown,omitzero"`
}

// A LookGap is a time in which some file or journal may not have been looked at, by the host's clock.
type LookGap struct {
	Life  uint32    `json:"life"`
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
}

// Summary says in one sentence what s does not cover.
func (s *Scope) Summary() string {
	summary := "What came and went between two looks at a file or a journal is not covered"
	if s.GapCount == 1 {
		summary += fmt.Sprintf(", and there was 1 gap of %.1f s in the looking", s.GapSeconds)
	} else if s.GapCount > 1 {
		summary += fmt.Sprintf(", and there were %d gaps in the looking, of %.1f s in all", s.GapCount, s.GapSeconds)
	}
	if s.GapsUnknown {
		summary += "; the host ran a release that recorded no such gaps"
	}
	return summary + "."
}

// isLookedAt goes by the names that emit gives to its inputs, so it holds for the streams of earlier releases too.
func isLookedAt(input string) bool {
	return strings.HasPrefix(input, "follow ") || strings.HasPrefix(input, "journal ")
}

// takeLookGaps takes every accepted batch, since a gap is sealed only after its end, which may lie beyond the window's.
func (l *lifeFold) takeLookGaps(b *proof.Batch, isInside bool) {
	looks := b.Contents.Notes.Later.Looks
	if looks == nil || b.NextSeq() < l.window.From {
		return
	}
	hasUntil := l.params.timeWindow().HasUntil
	for _, gap := range looks.Gaps {
		overlaps := gap.Since <= l.window.Until && gap.Until >= l.window.Since
		if isInside || hasUntil && overlaps {
			l.outcome.looking.add(l.number, gap)
		}
	}
}

// looking sums up the gaps of a report, within bounds.
type looking struct {
	gaps       []LookGap
	count      uint64
	micros     uint64
	areUnknown bool

	last     chain.LookGap // which the next may extend
	lastLife uint32        // zero if there is none
}

// add joins a gap with the one before it if they overlap. Each reader of a host reports the same pause.
func (k *looking) add(life uint32, gap chain.LookGap) {
	gap = chain.LookGap{Since: recording.Clamp(gap.Since), Until: recording.Clamp(gap.Until)}
	if life == k.lastLife && gap.Since <= k.last.Until && gap.Until >= k.last.Since {
		k.last = chain.LookGap{Since: min(gap.Since, k.last.Since), Until: max(gap.Until, k.last.Until)}
		return
	}
	k.countLast()
	k.last, k.lastLife = gap, life
}

func (k *looking) countLast() {
	if k.lastLife == 0 {
		return
	}
	k.count++
	k.micros += min(uint64(k.last.Until-k.last.Since), math.MaxUint64-k.micros)
	if len(k.gaps) < MaxLookGaps {
		k.gaps = append(k.gaps, LookGap{Life: k.lastLife, Since: TimeOf(k.last.Since), Until: TimeOf(k.last.Until)})
	}
	k.lastLife = 0
}

// describeIn completes a report that has its inputs.
func (k *looking) describeIn(report *Report) {
	k.countLast()
	scope := &Scope{Gaps: k.gaps, GapCount: k.count, GapSeconds: float64(k.micros) / 1e6, GapsUnknown: k.areUnknown}
	for _, input := range report.Inputs {
		if isLookedAt(input.Name) {
			scope.Inputs = append(scope.Inputs, input.Name)
		}
	}
	if scope.Inputs != nil || scope.Gaps != nil {
		report.Scope = scope
		report.Caveats = append(report.Caveats, ScopeCaveat)
	}
}
