package ledger

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A host believes a word only if it comes within quorum.FreshFor (R36). While the host writes, its epoch
// always has records on their way to the disk, and a slow disk would make every word late that waited
// for those. So a word leaves them out, and goes at once.

// An unsyncedPart stands for some records of an epoch. None is below lowest, and all are durable with group.
type unsyncedPart struct {
	group  uint64
	lowest uint32
}

// unsyncedRecords covers all records of an epoch that may not be durable yet. Two parts are enough
// to be exact, since one group is written while the next is open.
type unsyncedRecords struct{ older, newer unsyncedPart }

// add takes a record that has just been queued.
func (u *unsyncedRecords) add(index uint32, group, lastDurable uint64) {
	if group == u.newer.group {
		u.newer.lowest = min(u.newer.lowest, index)
		return
	}
	u.older = unsyncedPart{group: u.newer.group, lowest: u.durableBelow(lastDurable)}
	u.newer = unsyncedPart{group: group, lowest: index}
}

// durableBelow returns an index below which all that the epoch has is durable.
func (u *unsyncedRecords) durableBelow(lastDurable uint64) (index uint32) {
	index = math.MaxUint32
	for _, part := range [...]unsyncedPart{u.older, u.newer} {
		if part.group > lastDurable {
			index = min(index, part.lowest)
		}
	}
	return index
}

// toListNow returns the spans for a word, and the commit that it has to wait for. It waits only if the
// very first record that is asked about may not be durable, since it would otherwise be of no use.
func (e *EpochState) toListNow(held []chain.Span, nonce chain.WordNonce, lastDurable uint64) (spans []chain.Span, group uint64) {
	durableBelow := e.unsynced.durableBelow(lastDurable)
	asked, _ := nonce.Asked(chain.Everything)
	if asked.First >= durableBelow {
		return held, e.lastGroup
	}
	for _, span := range held {
		if span.Indexes.First < durableBelow {
			span.Indexes.Last = min(span.Indexes.Last, durableBelow-1)
			spans = append(spans, span)
		}
	}
	return spans, 0
}
