package chain

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A Bookmark says what text a host has read of a followed file (R38).
//
// A start cannot tell whether a file was rewritten while it was down: the spool has no checksum, since
// a thief could test guesses against one. So the checksum is sealed, and a rebuild makes the comparison.
type Bookmark struct {
	File   uint64 // tells the file from the host's others
	Lines  uint64 // that were read of it
	Digest uint64 // of the text up to there

	// Resumed is empty if the host has read that text. If a start has only found it, where an
	// earlier run had left off, it is the name of the input.
	Resumed string
}

// MaxBookmarks bounds those in one batch.
const MaxBookmarks = 256

// Size bounds what b adds to a batch.
func (b *Bookmark) Size() int {
	const zeroKindLengthAndCount, fields = 1 + 1 + 3 + 2, 8 + 10 + 8 + 2
	return zeroKindLengthAndCount + fields + len(b.Resumed)
}

func appendBookmarks(b []byte, all []Bookmark) []byte {
	b = codec.Uvarint(b, len(all))
	for _, mark := range all {
		b = codec.Uvarint(codec.U64(b, mark.File), mark.Lines)
		b = codec.Bytes(codec.U64(b, mark.Digest), mark.Resumed)
	}
	return b
}

func readBookmarks(r *codec.Reader) (all []Bookmark) {
	const leastSize = 8 + 1 + 8 + 1
	for range r.Count(MaxBookmarks, leastSize) {
		mark := Bookmark{File: r.U64(), Lines: r.Uvarint(math.MaxInt64), Digest: r.U64(), Resumed: r.String(MaxSourceName)}
		if !IsSourceName(mark.Resumed) {
			r.Fail()
		}
		all = append(all, mark)
	}
	return all
}
