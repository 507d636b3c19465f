// Package conflict decides whether a record that a server shows is a rival of a host's own chain (R7).
// The host stops if so, since something else then writes with its keys. Servers use the wider test of package agree.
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
