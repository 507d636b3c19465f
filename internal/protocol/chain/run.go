package chain

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A run is the compact form, on disk and on the wire, of shares that each
// follow the one before. It leaves out whatever a reader can compute: each
// later header's checkpoint, index, first sequence number and previous
// fingerprint. All headers come first, so they can be sent without the data.

// minRunHeader is the least that one header takes in a run.
const minRunHeader = 4 + 32 + 64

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

// AppendRun appends shares, which must make one run. Either all have their
// data or none has.
func AppendRun(b []byte, shares []Share) []byte {
	first := &shares[0]
	b = append(append(b, first.Checkpoint[:]...), first.Prev[:]...)
	b = codec.Uvarint(codec.Uvarint(codec.Uvarint(b, first.Index), first.FirstSeq), len(shares))
	var last int64
	for i := range shares {
		s := &shares[i]
		packed := s.Size/disperse.Unit<<2 | uint32(s.End)
		if s.Troubled {
			packed |= packedTroubled
		}
		b = codec.Uvarint(codec.Uvarint(b, s.Count), packed)
		b = codec.Varint(codec.Varint(b, s.MinTime-last), s.MaxTime-s.MinTime)
		b = append(append(b, s.Root[:]...), s.Signature[:]...)
		last = s.MaxTime
	}
	for i := range shares {
		b = append(b, shares[i].Data...)
	}
	return b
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
	for range r.Count(MaxEpochBatches, minRunHeader) {
		next.Count = uint32(r.Uvarint(MaxEpochEntries))
		packed := uint32(r.Uvarint(packedTroubled | MaxBatch/disperse.Unit<<2 | 3))
		next.Troubled = packed&packedTroubled != 0
		packed &^= packedTroubled
		next.Size, next.End = packed>>2*disperse.Unit, End(packed&3)
		next.MinTime = next.MaxTime + r.Varint()
		next.MaxTime = next.MinTime + r.Varint()
		r.Fill(next.Root[:])
		r.Fill(next.Signature[:])
		if !next.wellFormed() {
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
