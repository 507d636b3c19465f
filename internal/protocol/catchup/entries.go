package catchup

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file counts the entries that a server lacks. The count is for operators to read,
// and decides when repair waits for a host. What counts as held never depends on it.

// A seqRange is the sequence numbers from first up to, but without, next.
type seqRange struct{ first, next uint64 }

func (r seqRange) count() uint64 { return r.next - min(r.first, r.next) }

func (r seqRange) within(other seqRange) seqRange {
	return seqRange{first: max(r.first, other.first), next: min(r.next, other.next)}
}

// entriesBehind counts the sequence numbers in a peer's doubted stretches that this server
// does not hold. It is never zero while there is a doubt.
func (own *Holdings) entriesBehind(theirs []chain.Stretch, doubts Ranges) uint64 {
	if len(doubts) == 0 {
		return 0
	}
	var entries uint64
	held := own.heldSeqs()
	for i := range theirs {
		if !doubts.Overlaps(theirs[i].Epochs) {
			continue
		}
		listed := seqRange{first: theirs[i].FirstSeq, next: theirs[i].NextSeq}
		lacking := listed.count()
		for _, r := range held {
			lacking -= min(lacking, r.within(listed).count())
		}
		entries += min(lacking, mostBelievable)
	}
	return max(entries, 1)
}

// heldSeqs returns the sequence numbers that this server holds. It works them out once.
func (own *Holdings) heldSeqs() []seqRange {
	if own.held != nil {
		return own.held
	}
	for i := range own.Stretches {
		mine := &own.Stretches[i]
		all := seqRange{first: mine.FirstSeq, next: mine.NextSeq}
		if mine.Whole {
			own.held = append(own.held, all)
			continue
		}
		spans, isKnown := own.Spans(mine.Epochs)
		if !isKnown {
			guess := seqRange{first: all.first, next: all.first + all.count()/2}
			own.held = append(own.held, guess)
			continue
		}
		for j := range spans {
			own.held = append(own.held, seqRange{first: spans[j].FirstSeq, next: spans[j].NextSeq})
		}
	}
	return own.held
}

// mostBelievable bounds one stream's count. A stolen host chooses its sequence numbers,
// and the sum over all streams must not overflow.
const mostBelievable = 1 << 40

// believedEntries returns the fourth highest of the peers' estimates, which three
// liars cannot inflate.
func believedEntries(estimates [disperse.Servers]uint64) uint64 {
	slices.Sort(estimates[:])
	return min(estimates[disperse.Servers-disperse.Needed], mostBelievable)
}
