package agree

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Vote has all that the checks of a later offer need to know of a checkpoint or a batch.
// So an open vote can stand in for its record. Two votes for one record are equal.
type Vote struct {
	Stream   chain.Stream
	Position chain.Position
	// Name is a checkpoint's hash, or the hash of a batch's fingerprint and signature.
	Name chain.Hash

	// The record has the entries from FirstSeq up to, but without, NextSeq. A checkpoint has none.
	FirstSeq, NextSeq uint64
	Checkpoint        chain.Hash // of its epoch
	Fingerprint       chain.Hash // of a batch, or Checkpoint again

	// Prev is what a batch follows, and the digest of a checkpoint's enrollment.
	Prev chain.Hash
	Size uint32 // of a batch's ciphertext
}

// ForCheckpoint returns the vote for a checkpoint.
func ForCheckpoint(c *chain.Checkpoint) Vote {
	hash := c.Hash()
	return Vote{
		Stream:      c.Stream(),
		Position:    chain.Position{Epoch: c.Epoch},
		Name:        hash,
		FirstSeq:    c.FirstSeq,
		NextSeq:     c.FirstSeq,
		Checkpoint:  hash,
		Fingerprint: hash,
		Prev:        chain.Hash(c.Enrollment.Digest()),
	}
}

// ForBatch returns the vote for a batch of the given epoch.
func ForBatch(stream chain.Stream, epoch uint32, header *chain.SignedHeader) Vote {
	return ForNamedBatch(stream, epoch, header, header.Name())
}

// ForNamedBatch is ForBatch for a caller that has the header's name already.
func ForNamedBatch(stream chain.Stream, epoch uint32, header *chain.SignedHeader, name chain.Hash) Vote {
	return Vote{
		Stream:      stream,
		Position:    chain.Position{Epoch: epoch, Index: header.Index},
		Name:        name,
		FirstSeq:    header.FirstSeq,
		NextSeq:     header.NextSeq(),
		Checkpoint:  header.Checkpoint,
		Fingerprint: header.Fingerprint,
		Prev:        header.Prev,
		Size:        header.Size,
	}
}

// IsForCheckpoint reports whether v is for a checkpoint, and not for a batch.
func (v *Vote) IsForCheckpoint() bool { return v.Position.Index == 0 }

// Enrollment returns the digest of the enrollment in the checkpoint that v is for.
func (v *Vote) Enrollment() trust.Digest { return trust.Digest(v.Prev) }

// ReceiptHash is chain.SignedHeader.ReceiptHash, without hashing again. For a checkpoint it is the hash either way.
func (v *Vote) ReceiptHash(isMarked bool) chain.Hash {
	if isMarked {
		return v.Name
	}
	return v.Fingerprint
}

// Span returns the span of the record alone, without its times.
func (v *Vote) Span() chain.Span {
	span := chain.Span{
		Checkpoint: v.Checkpoint,
		Indexes:    chain.Only(v.Position.Index),
		Tip:        v.Fingerprint,
		FirstSeq:   v.FirstSeq,
		NextSeq:    v.NextSeq,
	}
	if !v.IsForCheckpoint() {
		span.Prev = v.Prev
	}
	return span
}

// MinVoteSize is the least that an encoded vote takes.
const MinVoteSize = 2 + 4 + 3 + 2*len(chain.Hash{})

// Append appends v's encoding.
func (v *Vote) Append(b []byte) []byte {
	b = v.Stream.Append(b)
	b = codec.Uvarint(b, v.Position.Epoch)
	b = codec.Uvarint(b, v.Position.Index)
	b = codec.Uvarint(b, v.FirstSeq)
	b = append(b, v.Name[:]...)
	b = append(b, v.Prev[:]...)
	if v.IsForCheckpoint() {
		return b
	}
	b = codec.Uvarint(b, v.NextSeq-v.FirstSeq)
	b = codec.Uvarint(b, v.Size)
	b = append(b, v.Checkpoint[:]...)
	return append(b, v.Fingerprint[:]...)
}

// Read decodes v.
func (v *Vote) Read(r *codec.Reader) {
	*v = Vote{}
	v.Stream.Read(r)
	v.Position.Epoch = uint32(r.Uvarint(uint64(chain.Everything.Last)))
	v.Position.Index = uint32(r.Uvarint(chain.MaxEpochBatches))
	v.FirstSeq = r.Uvarint(chain.MaxSeq)
	r.Fill(v.Name[:])
	r.Fill(v.Prev[:])
	if v.Position.Epoch == 0 {
		r.Fail()
	}
	if v.IsForCheckpoint() {
		v.NextSeq = v.FirstSeq
		v.Checkpoint = v.Name
		v.Fingerprint = v.Name
		return
	}
	v.NextSeq = v.FirstSeq + r.Uvarint(chain.MaxEpochEntries)
	v.Size = uint32(r.Uvarint(chain.MaxBatch))
	r.Fill(v.Checkpoint[:])
	r.Fill(v.Fingerprint[:])
}
