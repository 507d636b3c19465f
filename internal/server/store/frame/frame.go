// Package frame has the checksummed record from which all of a store's files are made.
//
// A frame starts with its file's random id. So the next one can be found after
// damage, and no host can plant one in a share.
package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/tune/crc"
)

// The sizes of a frame.
const (
	HeaderSize = 8 + 4 + 4 // id, length, checksum
	MaxSize    = 1 << 30
)

// The first byte of a frame's body. A new layout takes a new kind.
const (
	Checkpoint byte = iota + 1
	Share
	Commit
	FirstIndex // an index that names no enrollments; it is only read
	LogEnd
	Directory
	Trailer
	FirstCuts // cuts that name no cluster file; a store that has them is not opened
	Scrub
	Index
	Cuts
	Disks
	Run
	Headers
	SuspendedCuts
	Unerased
	ErasedPurges
)

// ErrDamaged means that bytes fail their checksum, or are not well formed.
var ErrDamaged = errors.New("stored bytes are damaged")

// IsIndex reports whether a kind is that of an index, in any layout.
func IsIndex(kind byte) bool { return kind == Index || kind == FirstIndex }

// Checksum is that of frames and of blocks.
func Checksum(b []byte) uint32 { return crc.Checksum(0, b) }

// ExtendChecksum returns the checksum of some bytes and then b, given theirs.
func ExtendChecksum(sum uint32, b []byte) uint32 { return crc.Checksum(sum, b) }

// Begin starts a frame. The caller appends its fields and calls End.
func Begin(b []byte, id uint64, kind byte) []byte {
	return append(codec.U64(codec.U64(b, id), 0), kind)
}

// End completes the frame that begins at start and ends where b does.
func End(b []byte, start int) []byte {
	body := b[start+HeaderSize:]
	binary.BigEndian.PutUint32(b[start+8:], uint32(len(body)))
	binary.BigEndian.PutUint32(b[start+12:], Checksum(body))
	return b
}

// Parse returns the sound frame at the front of b. Size is 0 if there is none.
func Parse(b []byte, id uint64) (kind byte, fields []byte, size int) {
	if len(b) <= HeaderSize || binary.BigEndian.Uint64(b) != id {
		return 0, nil, 0
	}
	n := int64(binary.BigEndian.Uint32(b[8:]))
	if n == 0 || n > int64(len(b)-HeaderSize) {
		return 0, nil, 0
	}
	body := b[HeaderSize : HeaderSize+n]
	if Checksum(body) != binary.BigEndian.Uint32(b[12:]) {
		return 0, nil, 0
	}
	return body[0], body[1:], HeaderSize + len(body)
}

// Fields returns a reader of the frame at the front of b, which has
// already failed unless that frame is sound and of the given kind.
func Fields(b []byte, id uint64, kind byte) *codec.Reader {
	got, fields, _ := Parse(b, id)
	r := codec.NewReader(fields)
	if got != kind {
		r.Fail()
	}
	return r
}

// SkipDamage returns how far it is from the front of b to the next place where
// a frame may start.
func SkipDamage(b []byte, id uint64) int {
	if i := bytes.Index(b[1:], codec.U64(nil, id)); i >= 0 {
		return i + 1
	}
	return len(b)
}

// An Extent is a stretch of a file.
type Extent struct{ Offset, Length int64 }

// End returns the offset after the last byte.
func (e Extent) End() int64 { return e.Offset + e.Length }

// Append encodes e.
func (e Extent) Append(b []byte) []byte {
	return codec.Uvarint(codec.Uvarint(b, uint64(e.Offset)), uint64(e.Length))
}

// ReadExtent decodes what Append wrote.
func ReadExtent(r *codec.Reader) Extent {
	return Extent{int64(r.Uvarint(1 << 60)), int64(r.Uvarint(MaxSize))}
}

// Within returns what there is of e in b, which holds its file from base on.
func (e Extent) Within(b []byte, base int64) []byte {
	n := int64(len(b))
	return b[min(e.Offset-base, n):min(e.End()-base, n)]
}

// AppendExtents encodes a list.
func AppendExtents(b []byte, extents []Extent) []byte {
	b = codec.Uvarint(b, len(extents))
	for _, e := range extents {
		b = e.Append(b)
	}
	return b
}

// ReadExtents overwrites extents.
func ReadExtents(r *codec.Reader, extents []Extent) []Extent {
	n := r.Count(MaxSize, 2)
	extents = slices.Grow(extents[:0], n)[:n]
	for i := range extents {
		extents[i] = ReadExtent(r)
	}
	return extents
}

// AlignUp rounds n up to a whole block of the disk.
func AlignUp(n int64) int64 { return (n + durable.Block - 1) &^ (durable.Block - 1) }
