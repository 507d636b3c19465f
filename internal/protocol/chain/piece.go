package chain

import (
	"crypto/sha256"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
)

// A piece is a run of batches of a marked epoch, of which one server makes the shares for another (R44).
//
// The maker need not be honest. Four peers give the piece's sum alike, so one that is honest has stored these
// very headers and signatures, and they are agreed (R15). Each header has the root of its ten shares. So a share
// whose path leads to that root is the one that the host has made, as it is in a live offer (R8).

const (
	// pieceOverhead bounds the header and the path that a made share comes with.
	pieceOverhead = 160 + disperse.MaxPath*len(Hash{})
	// MaxPieceSize has room for the largest batch.
	MaxPieceSize = MaxBatch/disperse.Needed + pieceOverhead
)

// SizeInPiece returns the most bytes that a batch adds to a piece.
func (h *Header) SizeInPiece() int { return int(h.Size)/disperse.Needed + pieceOverhead }

// A PieceSum commits to the headers and the signatures of a piece. The zero value stands for none.
type PieceSum struct {
	Size   int
	Digest Hash
}

// SumOfPiece returns the sum of some batches. It is the same for every server's shares.
func SumOfPiece(shares []Share) (sum PieceSum) {
	digest := sha256.New()
	digest.Write([]byte("shardwitness/2 piece\x00"))
	for i := range shares {
		digest.Write(shares[i].Fingerprint[:])
		digest.Write(shares[i].Signature[:])
		sum.Size += shares[i].SizeInPiece()
	}
	digest.Sum(sum.Digest[:0])
	return sum
}

// Proves reports whether some shares are one server's of the whole piece, given the path of each in turn.
func (sum PieceSum) Proves(server int, shares []Share, paths []Hash) bool {
	if SumOfPiece(shares) != sum {
		return false
	}
	climbs := make([]disperse.Climb, len(shares))
	roots := make([]Hash, len(shares))
	for i := range shares {
		size := int(shares[i].Size)
		length := disperse.PathLen(server, size)
		if len(paths) < length || len(shares[i].Data)*disperse.Needed != size {
			return false
		}
		climbs[i] = disperse.Climb{Share: shares[i].Data, Path: paths[:length], Root: &roots[i]}
		paths = paths[length:]
	}
	hasher := lanes.Get()
	defer hasher.Close()
	disperse.ClimbAll(hasher, server, climbs)
	for i := range shares {
		if roots[i] != shares[i].Root {
			return false
		}
	}
	return true
}

// Append appends the sum's encoding.
func (sum *PieceSum) Append(b []byte) []byte {
	return append(codec.Uvarint(b, sum.Size), sum.Digest[:]...)
}

// Read decodes a sum.
func (sum *PieceSum) Read(r *codec.Reader) {
	sum.Size = int(r.Uvarint(uint64(MaxPieceSize)))
	r.Fill(sum.Digest[:])
}
