package ledger

import (
	"math"
)

// While a host writes, its epoch always has records on their way to the disk. This file says which are
// not, so that a peer can be told that they are stored (R41) without waiting for the others.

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
