// Package codec reads and writes the few primitives that every signed, stored
// or sent format is made of.
//
// Integers are big-endian or minimal varints, so a value has one encoding and
// a signature over re-encoded fields covers the bytes that were received.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is returned for input that is short, over-long or out of bounds.
var ErrMalformed = errors.New("malformed data")

// U16 appends v in two bytes.
func U16(b []byte, v uint16) []byte { return binary.BigEndian.AppendUint16(b, v) }

// U32 appends v in four bytes.
func U32(b []byte, v uint32) []byte { return binary.BigEndian.AppendUint32(b, v) }

// U64 appends v in eight bytes.
func U64(b []byte, v uint64) []byte { return binary.BigEndian.AppendUint64(b, v) }

// I64 appends v in eight bytes, two's complement.
func I64(b []byte, v int64) []byte { return U64(b, uint64(v)) }

// Uvarint appends v in base 128, low group first.
func Uvarint[T ~int | ~uint32 | ~uint64](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// Varint appends v as a zigzag uvarint.
func Varint(b []byte, v int64) []byte { return binary.AppendVarint(b, v) }

// Bytes appends v after its length.
func Bytes[T ~string | ~[]byte](b []byte, v T) []byte { return append(Uvarint(b, len(v)), v...) }

// Bool appends 0 or 1.
func Bool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// A Reader takes values off the front of a slice. After the first failure it
// returns zeros, so a decoder checks once, with Done or Err.
type Reader struct {
	b      []byte
	failed bool
}

// NewReader reads from b. Slices that it returns alias b.
func NewReader(b []byte) *Reader { return &Reader{b: b} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.b, r.failed = nil, true }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.b) }

// Err reports whether anything read so far was malformed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is Err, and also rejects unread bytes.
func (r *Reader) Done() error {
	if len(r.b) != 0 {
		r.Fail()
	}
	return r.Err()
}

// Take returns the next n bytes.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.b) {
		r.Fail()
		return nil
	}
	v := r.b[:n:n]
	r.b = r.b[n:]
	return v
}

// Rest returns all unread bytes.
func (r *Reader) Rest() []byte { return r.Take(len(r.b)) }

// Fill copies the next len(dst) bytes into dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Take(len(dst))) }

// U8 reads one byte that may not exceed limit.
func (r *Reader) U8(limit uint8) uint8 {
	if b := r.Take(1); len(b) == 1 && b[0] <= limit {
		return b[0]
	}
	r.Fail()
	return 0
}

// Bool reads 0 or 1.
func (r *Reader) Bool() bool { return r.U8(1) == 1 }

// U16 reads two bytes.
func (r *Reader) U16() uint16 {
	if b := r.Take(2); len(b) == 2 {
		return binary.BigEndian.Uint16(b)
	}
	return 0
}

// U32 reads four bytes.
func (r *Reader) U32() uint32 {
	if b := r.Take(4); len(b) == 4 {
		return binary.BigEndian.Uint32(b)
	}
	return 0
}

// U64 reads eight bytes.
func (r *Reader) U64() uint64 {
	if b := r.Take(8); len(b) == 8 {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}

// I64 reads eight bytes, two's complement.
func (r *Reader) I64() int64 { return int64(r.U64()) }

// Uvarint reads a minimal uvarint that may not exceed limit.
func (r *Reader) Uvarint(limit uint64) uint64 {
	if len(r.b) > 0 && uint64(r.b[0]) <= min(limit, 0x7f) { // most have one byte
		v := uint64(r.b[0])
		r.b = r.b[1:]
		return v
	}
	v, n := binary.Uvarint(r.b)
	isPadded := n > 1 && r.b[n-1] == 0
	if n <= 0 || v > limit || isPadded {
		r.Fail()
		return 0
	}
	r.b = r.b[n:]
	return v
}

// Varint reads a minimal zigzag varint.
func (r *Reader) Varint() int64 {
	u := r.Uvarint(^uint64(0))
	return int64(u>>1) ^ -int64(u&1)
}

// Bytes reads a length of at most limit, and that many bytes.
func (r *Reader) Bytes(limit int) []byte { return r.Take(int(r.Uvarint(uint64(limit)))) }

// String is Bytes, copied.
func (r *Reader) String(limit int) string { return string(r.Bytes(limit)) }

// Count reads the length of a list whose items take at least itemSize bytes
// each. A count that the input cannot back is refused before anyone allocates.
func (r *Reader) Count(limit, itemSize int) int {
	n := int(r.Uvarint(uint64(limit)))
	if n*itemSize > len(r.b) {
		r.Fail()
		return 0
	}
	return n
}
