package store

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// Small indexes are not worth a place, and large ones would make the bound too loose.
const (
	minParsed = 4 << 10
	maxParsed = 128 << 10
)

// parsedIndexes remembers a few indexes, because readers go through a chapter an
// epoch or a few at a time. The bytes are still read and compared each time, so
// damage is noticed as soon as without it.
type parsedIndexes [32]atomic.Pointer[parsedIndex]

type parsedIndex struct {
	*segment.Index
	file  *file
	bytes []byte
}

var parsedSeed = maphash.MakeSeed()

// index is segment.ParseIndex. It may keep b, and nobody may change its result.
func (c *parsedIndexes) index(b []byte, f *file, offset int64) (*segment.Index, error) {
	slot := &c[maphash.Comparable(parsedSeed, [2]uint64{f.first, uint64(offset)})%uint64(len(c))]
	if p := slot.Load(); p != nil && p.file == f && bytes.Equal(p.bytes, b) {
		return p.Index, nil
	}
	x, err := segment.ParseIndex(b, f.id)
	if err == nil && minParsed <= len(b) && len(b) <= maxParsed {
		slot.Store(&parsedIndex{x, f, b})
	}
	return x, err
}
