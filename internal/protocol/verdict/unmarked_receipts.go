package verdict

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file says what a receipts file may decide (R21).
//
// The file comes from the host's disk, where the thief was. Seven receipts for a marked batch prove that it was agreed, whoever
// shows them. But a thief can have seven for an unmarked rival of a saved batch (R36), or for a batch that descends from one.
// So unmarked receipts are decisive only on the investigator's word that they are the host's own.
//
// Without that word they are doubtful. What they name is one more branch of a fork: it keeps its rivals from
// being valid, since the file may be the host's, and wins nothing, since the file may be a thief's.

const sayFileContests = ". The receipts file may speak for one, but a thief may have left it: " +
	"rebuild without it, or with --trust-receipts if you know that it is the host's own"

func (l *lifeFold) isDecisive(saved *chain.LastSaved) bool {
	return l.params.TrustsReceipts || saved.Checkpoint.Marked
}

func (l *lifeFold) isDoubtful(saved *chain.LastSaved) bool { return !l.isDecisive(saved) }

// decisiveAhead returns the decisive receipts for positions after the place.
func (l *lifeFold) decisiveAhead() []*chain.LastSaved {
	return slices.DeleteFunc(l.lastSavedAhead(), l.isDoubtful)
}

// doubtfulAhead returns the doubtful receipts for positions after the place.
func (l *lifeFold) doubtfulAhead() []*chain.LastSaved {
	return slices.DeleteFunc(l.lastSavedAhead(), l.isDecisive)
}

// whyForked returns the words for a fork in a branch with the given checkpoint.
func (l *lifeFold) whyForked(c *chain.Checkpoint) string {
	fileCouldDecide := !c.Marked && len(l.lastSaved) > 0 || len(l.doubtfulAhead()) > 0
	if fileCouldDecide && !l.params.TrustsReceipts {
		return sayFork + sayFileContests
	}
	return sayFork
}

// checkpointsNamed returns those of an epoch's checkpoints under which some receipts name a batch.
func checkpointsNamed(receipts []*chain.LastSaved, epoch uint32) map[chain.Hash]bool {
	named := map[chain.Hash]bool{}
	for _, last := range receipts {
		if last.Checkpoint.Epoch == epoch {
			named[last.Header.Checkpoint] = true
		}
	}
	return named
}

// batchesNamed returns, by index, those of a branch's batches that some receipts name. The servers need not have them.
func batchesNamed(receipts []*chain.LastSaved, br *proof.Branch) map[uint32][]*proof.Batch {
	named := map[uint32][]*proof.Batch{}
	for _, last := range receipts {
		if last.Header.Checkpoint == br.Hash {
			named[last.Header.Index] = append(named[last.Header.Index], &proof.Batch{SignedHeader: last.Header})
		}
	}
	return named
}

// numbersNamedBefore returns the number after all that some receipts name before an epoch, or 0.
func numbersNamedBefore(receipts []*chain.LastSaved, epoch uint32) (next uint64) {
	for _, saved := range receipts {
		if saved.Checkpoint.Epoch < epoch {
			next = max(next, saved.Header.NextSeq())
		}
	}
	return next
}
