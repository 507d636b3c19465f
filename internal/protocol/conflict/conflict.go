// Package conflict decides what a rival is in an unmarked epoch (R37); package agree has the wider
// test for all others. Servers ask it before they give a receipt without agreement, also for a peer that
// is catching up (R16), and an emitter asks it about what a server shows (R7). They only look things up.
//
// # Why two rivals cannot both be saved
//
// Saved means receipts from seven of the ten servers (R11). Two sets of seven have four
// servers in common, and at most three servers lie. So some honest server would have
// given a receipt to both rivals. It looks for a rival and records a position under one
// lock, and syncs the record before it signs (R8). So it held the first when the second
// came. If its disk may have lost the first, it asks six peers before it signs, and one
// of those is an honest holder (R16). [Between] is symmetric, so it does not matter which
// of the two came first: the server has refused the second.
//
// That holds for rivals of one epoch, and of two epochs that are neighbours. A server does not
// search further, since a thief can put any number of epochs in between. It checks no
// signature either: whatever it holds counts.
//
// A batch counts as saved only together with its checkpoint. So where a batch's numbers
// are taken by the epoch before, it is enough that the server refuses that checkpoint.
//
// # Why that gives each sequence number one entry
//
// An emitter uses each epoch's number in turn, and reports saves in order, so all that comes
// before a saved batch in its chain is saved too. Take two batches that emitters have reported
// as saved, with a number in common. If they are of one epoch, their chains differ at some position
// that both have. Otherwise the later one's chain has a saved checkpoint of the epoch just after the
// earlier batch. That starts no higher than the common number, so the earlier batch runs into it.
// Either is a pair of rivals.
//
// A thief need not keep to that order, and can get seven receipts for a far epoch that takes old
// numbers. They gain him nothing: only a checkpoint of the very next epoch can contest a batch (R21).
package conflict

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// A Part is a checkpoint or a batch of one stream, as far as this package needs it.
type Part struct {
	Position   chain.Position
	Checkpoint chain.Hash // of its epoch
	Hash       chain.Hash // a batch's fingerprint, or Checkpoint again

	// NextSeq is the number of the first entry that comes after the part. A checkpoint
	// has no entries, so for it that is the first number of its epoch.
	NextSeq uint64
}

// OfCheckpoint returns the part for a checkpoint with the given hash.
func OfCheckpoint(epoch uint32, hash chain.Hash, firstSeq uint64) Part {
	return Part{
		Position:   chain.Position{Epoch: epoch},
		Checkpoint: hash,
		Hash:       hash,
		NextSeq:    firstSeq,
	}
}

// OfBatch returns the part for a batch of the given epoch.
func OfBatch(epoch uint32, header *chain.SignedHeader) Part {
	return Part{
		Position:   chain.Position{Epoch: epoch, Index: header.Index},
		Checkpoint: header.Checkpoint,
		Hash:       header.Fingerprint,
		NextSeq:    header.NextSeq(),
	}
}

// LastOf returns the last part of a span of the given epoch.
func LastOf(epoch uint32, span *chain.Span) Part {
	return Part{
		Position:   chain.Position{Epoch: epoch, Index: span.Indexes.Last},
		Checkpoint: span.Checkpoint,
		Hash:       span.Tip,
		NextSeq:    span.NextSeq,
	}
}

// A Kind says in what way two parts are rivals.
type Kind uint8

const (
	// None means that both parts may be saved.
	None Kind = iota
	// TwoCheckpoints are parts of one epoch that belong to different checkpoints.
	TwoCheckpoints
	// TwoBatches are different batches at one position.
	TwoBatches
	// ReusedNumbers are parts of two epochs, of which the earlier has used sequence
	// numbers that the later takes to be still free.
	ReusedNumbers
)

// Between is the one test for rivals. Both parts must be of the same stream.
//
// It never fires within one honest chain. An honest host signs one checkpoint for each
// epoch and one batch for each position (R6), and its numbers never go back.
func Between(a, b Part) Kind {
	earlier, later := a, b
	if a.Position.Epoch > b.Position.Epoch {
		earlier, later = b, a
	}
	if earlier.Position.Epoch < later.Position.Epoch {
		if earlier.NextSeq > later.NextSeq {
			return ReusedNumbers
		}
		return None
	}

	if a.Checkpoint != b.Checkpoint {
		return TwoCheckpoints
	}
	if a.Position == b.Position && a.Hash != b.Hash {
		return TwoBatches
	}
	return None
}

// Rivals reports whether at most one of two parts of a stream may be saved.
func Rivals(a, b Part) bool { return Between(a, b) != None }
