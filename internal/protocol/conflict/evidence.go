package conflict

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Evidence is what a server shows as standing in the way: a checkpoint, and perhaps a
// header under it. The server may be a liar, so it counts only as far as it is signed.
type Evidence struct {
	Checkpoint *chain.Checkpoint
	Header     *chain.SignedHeader // may be nil
}

// Own is what an emitter knows of its own chain when one of its offers is refused.
type Own struct {
	Checkpoint Part                // of the offer's epoch
	Header     *chain.SignedHeader // of the offer, or nil if that was the checkpoint
	// NewestEpoch is the highest epoch of which anything has left the emitter.
	NewestEpoch uint32
}

// ShowsACopy reports whether the evidence proves that someone else has signed with the
// emitter's keys (R7). Neither a bare claim does, nor anything that the emitter wrote.
func (e Evidence) ShowsACopy(cluster *trust.Cluster, stream chain.Stream, own Own) bool {
	return e.proves(cluster, stream, own.CannotHaveWritten)
}

// CannotHaveWritten reports whether a part lies outside the emitter's own chain. Header
// is the part's header, or nil if it is a checkpoint. No signature is checked here.
//
// That is so for every rival. An emitter knows more than a server does, and so can tell
// in two more cases: an epoch that it has not reached, and a batch that does not chain.
func (own Own) CannotHaveWritten(part Part, header *chain.SignedHeader) bool {
	if part.Position.Epoch > own.NewestEpoch {
		return true
	}
	if Rivals(part, own.Checkpoint) {
		return true
	}
	if own.Header == nil {
		return false
	}
	epoch := own.Checkpoint.Position.Epoch
	if Rivals(part, OfBatch(epoch, own.Header)) {
		return true
	}
	isBatchOfSameEpoch := header != nil && part.Position.Epoch == epoch
	return isBatchOfSameEpoch && cannotChain(header, own.Header)
}

// cannotChain reports whether no chain has both of two batches of one epoch, although
// they are at different positions. Their chains then have rivals at an earlier position,
// or one goes on where the other has closed the epoch.
func cannotChain(a, b *chain.SignedHeader) bool {
	earlier, later := a, b
	if a.Index > b.Index {
		earlier, later = b, a
	}
	switch {
	case earlier.Index == later.Index:
		return false
	case earlier.End != chain.More:
		return true
	case earlier.Index+1 == later.Index:
		return !later.Follows(earlier)
	default:
		return earlier.NextSeq() > later.FirstSeq
	}
}

// proves reports whether the evidence has a validly signed part of the stream for which
// matters is true. Signatures are checked last, since a liar chooses what is shown.
func (e Evidence) proves(cluster *trust.Cluster, stream chain.Stream, matters func(Part, *chain.SignedHeader) bool) bool {
	checkpoint := e.Checkpoint
	if checkpoint.Stream() != stream {
		return false
	}
	hash := checkpoint.Hash()
	found := matters(OfCheckpoint(checkpoint.Epoch, hash, checkpoint.FirstSeq), nil)
	if !found && e.Header != nil {
		// A server takes a header on its ticket (R10), so even an honest one may show
		// a header that a thief has signed badly.
		found = matters(OfBatch(checkpoint.Epoch, e.Header), e.Header) && e.Header.SignedUnder(checkpoint, hash)
	}
	return found && checkpoint.Verify(cluster, nil) == nil
}
