package chain

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/shardwitness/shardwitness/internal/codec"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/trust"
)

// A thin run is a run in which only the last header keeps its signature. This
// is an experiment: nothing stores or sends one.

// A Thinning is how many bytes each of the other signatures keeps.
type Thinning int

// The two ways to thin a run.
const (
	KeepNothing Thinning = 0
	KeepPiece            = Thinning(pieceSize) // any four servers' pieces give the signature
)

const pieceSize = len(trust.Signature{}) / disperse.Needed

var pieceCode = sync.OnceValue(func() reedsolomon.Encoder {
	code, err := reedsolomon.New(disperse.Needed, disperse.Servers-disperse.Needed, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err)
	}
	return code
})

// MayThin reports whether the last signature vouches for the whole run. A server
// took it on a ticket, so until now nobody has checked it.
func MayThin(shares []Share, c *Checkpoint, hash Hash) bool {
	return shares[len(shares)-1].SignedUnder(c, hash)
}

// piecesOf returns one server's piece of each signature. Each piece depends only
// on its own signature, so servers may cut their runs in different places.
func piecesOf(shares []Share, server int) []byte {
	if len(shares) == 0 {
		return nil
	}
	size := len(shares) * pieceSize
	shards := slices.Collect(slices.Chunk(make([]byte, disperse.Servers*size), size))
	for i := range shares {
		for j := range disperse.Needed {
			copy(shards[j][i*pieceSize:], shares[i].Signature[j*pieceSize:][:pieceSize])
		}
	}
	if err := pieceCode().Encode(shards); err != nil {
		panic(err)
	}
	return shards[server]
}

// JoinPieces returns the signature that four servers' pieces stand for.
func JoinPieces(pieces *[disperse.Servers][]byte, four disperse.Set) (s trust.Signature, err error) {
	shards := make([][]byte, disperse.Servers)
	for server := range four.All() {
		shards[server] = pieces[server]
	}
	if err = pieceCode().ReconstructData(shards); err == nil {
		copy(s[:], slices.Concat(shards[:disperse.Needed]...))
	}
	return s, err
}

// AppendThinRun is AppendRun with less of the signatures.
func AppendThinRun(b []byte, shares []Share, t Thinning, server int) []byte {
	first, end := &shares[0], len(shares)-1
	b = append(append(b, first.Checkpoint[:]...), first.Prev[:]...)
	b = codec.Uvarint(codec.Uvarint(codec.Uvarint(b, first.Index), first.FirstSeq), len(shares))
	var last int64
	for i := range shares {
		s := &shares[i]
		b = codec.Uvarint(codec.Uvarint(b, s.Count), s.Size/disperse.Unit<<2|uint32(s.End))
		b = codec.Varint(codec.Varint(b, s.MinTime-last), s.MaxTime-s.MinTime)
		b, last = append(b, s.Root[:]...), s.MaxTime
	}
	if t == KeepPiece {
		b = append(b, piecesOf(shares[:end], server)...)
	}
	b = append(b, shares[end].Signature[:]...)
	for i := range shares {
		b = append(b, shares[i].Data...)
	}
	return b
}

// ParseThinRun returns a thin run's shares. Each signature but the last holds
// what was kept of it, and then zeros.
func ParseThinRun(dst []Share, run []byte, t Thinning) ([]Share, error) {
	r, start := codec.NewReader(run), len(dst)
	var next Share
	r.Fill(next.Checkpoint[:])
	r.Fill(next.Prev[:])
	next.Index, next.FirstSeq = uint32(r.Uvarint(MaxEpochBatches)), r.Uvarint(MaxSeq)
	for range r.Count(MaxEpochBatches, 4+32) {
		next.Count = uint32(r.Uvarint(MaxEpochEntries))
		packed := uint32(r.Uvarint(MaxBatch/disperse.Unit<<2 | 3))
		next.Size, next.End = packed>>2*disperse.Unit, End(packed&3)
		next.MinTime = next.MaxTime + r.Varint()
		next.MaxTime = next.MinTime + r.Varint()
		r.Fill(next.Root[:])
		if !next.wellFormed() || next.End > Stop {
			r.Fail()
			break
		}
		next.Fingerprint = next.Sum()
		dst = append(dst, next)
		next.Index, next.FirstSeq, next.Prev = next.Index+1, next.NextSeq(), next.Fingerprint
	}
	for i := start; i < len(dst); i++ {
		if i < len(dst)-1 {
			r.Fill(dst[i].Signature[:t])
		} else {
			r.Fill(dst[i].Signature[:])
		}
	}
	if r.Len() > 0 {
		for i := start; i < len(dst); i++ {
			dst[i].Data = r.Take(int(dst[i].Size / disperse.Needed))
		}
	}
	if r.Done() != nil || len(dst) == start {
		return dst[:start], fmt.Errorf("thin run of shares: %w", codec.ErrMalformed)
	}
	return dst, nil
}
