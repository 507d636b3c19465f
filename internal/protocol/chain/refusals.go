package chain

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// Refusals are entries that were turned away at one place among a batch's entries. They
// are a part of Notes.Refused, the rest of which came after the batch's last entry.
type Refusals struct {
	Before uint32 // the index of the entry that follows them, from 0
	Count  uint64
}

// MaxRefusalPlaces bounds those in one batch.
const MaxRefusalPlaces = 1024

// MaxRefusalsSize bounds what one place adds to a batch, even if it is the first.
const MaxRefusalsSize = 1 + 1 + 2 + 2 + 5 + 9

func appendRefusals(b []byte, places []Refusals) []byte {
	b = codec.Uvarint(b, len(places))
	for _, place := range places {
		b = codec.Uvarint(b, place.Before)
		b = codec.Uvarint(b, place.Count)
	}
	return b
}

// readRefusals is for a batch with so many entries, and so many refusals in all.
func readRefusals(r *codec.Reader, entries uint32, refused uint64) (places []Refusals) {
	var least uint32
	for range r.Count(MaxRefusalPlaces, 2) {
		place := Refusals{Before: uint32(r.Uvarint(math.MaxUint32)), Count: r.Uvarint(min(refused, math.MaxInt64))}
		if place.Before < least || place.Before >= entries || place.Count == 0 {
			r.Fail()
			return nil
		}
		least = place.Before + 1
		refused -= place.Count
		places = append(places, place)
	}
	return places
}

// RefusedAfterEntries returns how many of the refusals have no place among the batch's entries.
func (n *Notes) RefusedAfterEntries() uint64 {
	rest := n.Refused
	for _, place := range n.Later.Refusals {
		rest -= place.Count
	}
	return rest
}
