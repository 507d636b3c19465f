package chain

import (
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A run is the compact form, on disk and on the wire, of shares that each
// follow the one before. It leaves out whatever a reader can compute: each
// later header's checkpoint, index, first sequence number and previous
// fingerprint. All headers come first, so they can be sent without the data.

// minRunHeader is the least that one header takes in a run.
const minRunHeader = 5 + 8 + 32 + 64

// RunLen returns how many of the leading shares make one run.
func RunLen(shares []Share) int {
	n := min(1, len(shares))
	for n < len(shares) && shares[n].Follows(&shares[n-1].SignedHeader) {
		n++
	}
	return n
}

// packedTroubled lies above a run's packed size, so that only the rare header with
// a source note pays for it.
const packedTroubled = 1 << 16

// AppendPacked appends what the header before does not tell of h: its count, size, flags,
// unsaved positions, times and stamp. The times count from the given one.
func (h *Header) AppendPacked(b []byte, from int64) []byte {
	packed := h.Size/disperse.Unit<<2 | uint32(h.End)
	if h.Troubled {
		packed |= packedTroubled
	}
	b = codec.Uvarint(b, h.Count)
	b = codec.Uvarint(b, packed)
	b = codec.Uvarint(b, uint32(h.Unsaved))
	b = codec.Varint(b, h.MinTime-from)
	b = codec.Varint(b, h.MaxTime-h.MinTime)
	return append(b, h.Stamp[:]...)
}

// ReadPacked is the inverse of AppendPacked. It does not check that h is well formed.
func (h *Header) ReadPacked(r *codec.Reader, from int64) {
	h.Count = uint32(r.Uvarint(MaxEpochEntries))
	packed := uint32(r.Uvarint(packedTroubled | MaxBatch/disperse.Unit<<2 | 3))
	h.Troubled = packed&packedTroubled != 0
	packed &^= packedTroubled
	h.Size = packed >> 2 * disperse.Unit
	h.End = End(packed & 3)
	h.Unsaved = uint16(r.Uvarint(MaxEpochBatches))
	h.MinTime = from + r.Varint()
	h.MaxTime = h.MinTime + r.Varint()
	r.Fill(h.Stamp[:])
}

// AppendRun appends shares, which must make one run. Either all have their
// data or none has.
func AppendRun(b []byte, shares []Share) []byte {
	first := &shares[0]
	b = append(append(b, first.Checkpoint[:]...), first.Prev[:]...)
	b = codec.Uvarint(codec.Uvarint(codec.Uvarint(b, first.Index), first.FirstSeq), len(shares))
	var last int64
	for i := range shares {
		s := &shares[i]
		b = s.AppendPacked(b, last)
		b = append(append(b, s.Root[:]...), s.Signature[:]...)
		last = s.MaxTime
	}
	for i := range shares {
		b = append(b, shares[i].Data...)
	}
	return b
}

// FirstIndexOfRun returns the index at which a run claims to begin. It reads nothing after that.
func FirstIndexOfRun(run []byte) uint32 {
	r := codec.NewReader(run)
	r.Take(2 * len(Hash{})) // the checkpoint, and the fingerprint before
	return uint32(r.Uvarint(MaxEpochBatches))
}

// ParseRun appends the shares of a run to dst, with their fingerprints. Their
// data aliases run.
func ParseRun(dst []Share, run []byte) ([]Share, error) { return ParseRunWith(dst, run, (*Header).Sum) }

// ParseRunWith is ParseRun for a caller that has seen many of the headers before,
// and can give the Sum of those without hashing them again.
func ParseRunWith(dst []Share, run []byte, sum func(*Header) Hash) ([]Share, error) {
	r, start := codec.NewReader(run), len(dst)
	var next Share
	r.Fill(next.Checkpoint[:])
	r.Fill(next.Prev[:])
	next.Index, next.FirstSeq = uint32(r.Uvarint(MaxEpochBatches)), r.Uvarint(MaxSeq)
	count := r.Count(MaxEpochBatches, minRunHeader)
	dst = slices.Grow(dst, count)
	for range count {
		next.ReadPacked(r, next.MaxTime)
		r.Fill(next.Root[:])
		r.Fill(next.Signature[:])
		if !next.WellFormed() {
			r.Fail()
			break
		}
		dst = append(dst, next)
		s := &dst[len(dst)-1]
		s.Fingerprint = sum(&s.Header)
		next.Index, next.FirstSeq, next.Prev = next.Index+1, next.NextSeq(), s.Fingerprint
	}
	if r.Len() > 0 {
		for i := start; i < len(dst); i++ {
			dst[i].Data = r.Take(int(dst[i].Size / disperse.Needed))
		}
	}
	if r.Done() != nil || len(dst) == start {
		return dst[:start], fmt.Errorf("run of shares: %w", codec.ErrMalformed)
	}
	return dst, nil
}
