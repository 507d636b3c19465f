package catchup

import (
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file counts the entries that a server lacks. The count is for operators to read,
// and decides when repair waits for a host. What counts as held never depends on it.

// entriesBehind counts the sequence numbers in a peer's doubted stretches that this server
// does not hold. It is never zero while there is a doubt.
func (own *Holdings) entriesBehind(theirs []chain.Stretch, doubts Ranges) uint64 {
	if len(doubts) == 0 {
		return 0
	}
	var entries uint64
	for i := range theirs {
		listed := &theirs[i]
		if !doubts.Overlaps(listed.Epochs) {
			continue
		}
		lacking := listed.NextSeq - min(listed.FirstSeq, listed.NextSeq)
		for _, tally := range own.tallies() {
			lacking -= min(lacking, heldWithin(tally, listed))
		}
		entries += min(lacking, mostBelievable)
	}
	return max(entries, 1)
}

// heldWithin returns how many of a tally's entries lie in a peer's stretch. If the stretch
// covers only some of the tally, the holes are taken to be spread evenly.
func heldWithin(tally chain.Tally, listed *chain.Stretch) uint64 {
	first, next := max(tally.FirstSeq, listed.FirstSeq), min(tally.NextSeq, listed.NextSeq)
	if first >= next {
		return 0
	}
	density := float64(tally.Entries) / float64(tally.NextSeq-tally.FirstSeq)
	return uint64(math.Round(min(density, 1) * float64(next-first)))
}

// tallies returns what this server holds. It works that out once.
func (own *Holdings) tallies() []chain.Tally {
	if own.held != nil {
		return own.held
	}
	own.held = []chain.Tally{}
	for i := range own.Stretches {
		mine := &own.Stretches[i]
		if !mine.Whole {
			own.held = own.Tallies()
			break
		}
		own.held = append(own.held, chain.FullTally(mine.FirstSeq, mine.NextSeq))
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
