package repair

import (
	"github.com/shardwitness/shardwitness/internal/chain"
)

// A Lack is what a peer claims of an epoch and this server does not hold.
type Lack struct {
	Some    bool
	Indexes chain.Range
	Entries uint64 // an estimate
	Unsure  bool   // some positions are filled, but were not checked for rivals
}

// Add notes that the indexes in gap, which lie in span, are lacking.
func (l *Lack) Add(span *chain.Span, gap chain.Range) {
	l.Entries += (span.NextSeq - span.FirstSeq) * length(gap) / length(span.Indexes)
	if l.Some {
		gap = chain.Range{First: min(gap.First, l.Indexes.First), Last: max(gap.Last, l.Indexes.Last)}
	}
	l.Some, l.Indexes = true, gap
}

func length(g chain.Range) uint64 { return uint64(g.Last-g.First) + 1 }

// Uncovered returns the smallest range that has every index of span at which
// own holds nothing under the same checkpoint.
func Uncovered(own *chain.Outline, span *chain.Span) (gap chain.Range, some bool) {
	next := span.Indexes.First // all below it is covered, or in gap
	note := func(last uint32) {
		if !some {
			gap.First, some = next, true
		}
		gap.Last = last
	}
	for i := range own.Spans {
		held := own.Spans[i].Indexes
		if own.Spans[i].Checkpoint != span.Checkpoint || held.Last < next || held.First > span.Indexes.Last {
			continue
		}
		if held.First > next {
			note(held.First - 1)
		}
		next = held.Last + 1
	}
	if next <= span.Indexes.Last {
		note(span.Indexes.Last)
	}
	return gap, some
}
