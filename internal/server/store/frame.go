package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A frame is a checksummed record that starts with its file's random id. So
// the next one can be found after damage, and no host can plant one in a share.
const (
	frameHeader = 8 + 4 + 4 // id, length, checksum
	maxFrame    = 1 << 30
)

// The first byte of a frame's body. A new layout takes a new kind.
const (
	kindCheckpoint byte = iota + 1
	kindShare
	kindCommit
	kindFirstIndex // an index that names no enrollments; it is only read
	kindLogEnd
	kindDirectory
	kindTrailer
	kindFirstCuts // cuts that name no cluster file; a store that has them is not opened
	kindScrub
	kindIndex
	kindCuts
)

var (
	errDamaged = errors.New("stored bytes are damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func isIndex(kind byte) bool { return kind == kindIndex || kind == kindFirstIndex }

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// beginFrame starts a frame. The caller appends its fields and calls endFrame.
func beginFrame(b []byte, id uint64, kind byte) []byte {
	return append(codec.U64(codec.U64(b, id), 0), kind)
}

// endFrame completes the frame that begins at start and ends where b does.
func endFrame(b []byte, start int) []byte {
	body := b[start+frameHeader:]
	binary.BigEndian.PutUint32(b[start+8:], uint32(len(body)))
	binary.BigEndian.PutUint32(b[start+12:], checksum(body))
	return b
}

// parseFrame returns the sound frame at the front of b. Size is 0 if there is none.
func parseFrame(b []byte, id uint64) (kind byte, fields []byte, size int) {
	if len(b) <= frameHeader || binary.BigEndian.Uint64(b) != id {
		return 0, nil, 0
	}
	n := int64(binary.BigEndian.Uint32(b[8:]))
	if n == 0 || n > int64(len(b)-frameHeader) {
		return 0, nil, 0
	}
	body := b[frameHeader : frameHeader+n]
	if checksum(body) != binary.BigEndian.Uint32(b[12:]) {
		return 0, nil, 0
	}
	return body[0], body[1:], frameHeader + len(body)
}

// frameFields returns a reader of the frame at the front of b, which has
// already failed unless that frame is sound and of the given kind.
func frameFields(b []byte, id uint64, kind byte) *codec.Reader {
	got, fields, _ := parseFrame(b, id)
	r := codec.NewReader(fields)
	if got != kind {
		r.Fail()
	}
	return r
}

// skipDamage returns how far it is from the front of b to the next place where
// a frame may start.
func skipDamage(b []byte, id uint64) int {
	if i := bytes.Index(b[1:], codec.U64(nil, id)); i >= 0 {
		return i + 1
	}
	return len(b)
}

// An extent is a stretch of a file.
type extent struct{ offset, length int64 }

func (e extent) end() int64 { return e.offset + e.length }

func (e extent) append(b []byte) []byte {
	return codec.Uvarint(codec.Uvarint(b, uint64(e.offset)), uint64(e.length))
}

func readExtent(r *codec.Reader) extent {
	return extent{int64(r.Uvarint(1 << 60)), int64(r.Uvarint(maxFrame))}
}

// within returns what there is of e in b, which holds its file from base on.
func (e extent) within(b []byte, base int64) []byte {
	n := int64(len(b))
	return b[min(e.offset-base, n):min(e.end()-base, n)]
}

func appendExtents(b []byte, extents []extent) []byte {
	b = codec.Uvarint(b, len(extents))
	for _, e := range extents {
		b = e.append(b)
	}
	return b
}

// readExtents overwrites extents.
func readExtents(r *codec.Reader, extents []extent) []extent {
	n := r.Count(maxFrame, 2)
	extents = slices.Grow(extents[:0], n)[:n]
	for i := range extents {
		extents[i] = readExtent(r)
	}
	return extents
}
