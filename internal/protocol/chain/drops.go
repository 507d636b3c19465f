package chain

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A Drop is a note of SourceDropped that stands among a batch's entries, and not after them.
// It has no count, since a source note brings that.
type Drop struct {
	Before uint32 // the index of the entry that follows it, or is cut short, from 0
	Source string
}

// MaxDrops bounds those in one batch.
const MaxDrops = 256

// MaxDropSize bounds what one adds to a batch, even if it is the first.
const MaxDropSize = 1 + 1 + 3 + 2 + 5 + 2 + MaxSourceName

func appendDrops(b []byte, drops []Drop) []byte {
	b = codec.Uvarint(b, len(drops))
	for _, drop := range drops {
		b = codec.Uvarint(b, drop.Before)
		b = codec.Bytes(b, drop.Source)
	}
	return b
}

// readDrops is for a batch with so many entries. Several inputs can have one at the same place.
func readDrops(r *codec.Reader, entries uint32) (drops []Drop) {
	var least uint32
	for range r.Count(MaxDrops, 2) {
		drop := Drop{Before: uint32(r.Uvarint(math.MaxUint32)), Source: r.String(MaxSourceName)}
		if drop.Before < least || drop.Before >= entries || !IsSourceName(drop.Source) {
			r.Fail()
			return nil
		}
		least = drop.Before
		drops = append(drops, drop)
	}
	return drops
}
