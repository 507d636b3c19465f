package verdict

import (
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file is R21 for rivals that do not open, and that servers which are away could still supply.
//
// Such a rival may be what the host has saved, and what opens may be a thief's. So what it would
// make a fork of is withheld: that is unavailable, and its entries are exported apart.
//
// Three liars can show any signed rival, and one server that is away makes it awaited. Still they cannot
// have anything withheld that was signed before the theft. A rival checkpoint, and a later epoch, come
// after all of that. And a batch counts against the others of its epoch only if it is stamped, which
// takes the key of its index. For the indexes that were signed before the theft, that key is gone.

// mayYetProveSaved reports whether a checkpoint of e has no receipts, and servers that are away could supply what carries them.
func mayYetProveSaved(e *proof.SignedEpoch, br *proof.Branch) bool {
	isAwaited := func(b *proof.Batch) bool { return b.Lack == proof.Awaited }
	hasAwaitedPart := br.Lack == proof.Awaited || slices.ContainsFunc(br.Batches, isAwaited)
	return (hasAwaitedPart || e.ReceiptsAwaited) && !br.Receipts.Saved()
}

// mayYetCompete reports whether a checkpoint that loses for some reason may not lose once all servers are back.
//
// A claim to numbers that have been accepted does not count, since they may be from before the theft. Nor does one
// that would lose to the receipts file whatever came, or silent liars could keep the file from ever deciding.
func (l *lifeFold) mayYetCompete(e *proof.SignedEpoch, br *proof.Branch, why string) bool {
	if e.Epoch == l.cut.FirstKept() || why == sayTooFar || l.fileChoosesAgainst(e, br) {
		return false
	}
	if why != sayReused {
		return mayYetProveSaved(e, br)
	}
	// The batch that has reserved its numbers did not open, and may be a thief's.
	first := br.Checkpoint.FirstSeq
	isSaved := br.Receipts.Saved() || l.namedByFile(e.Epoch)[br.Hash]
	return first >= l.place.next && (mayYetProveSaved(e, br) || isSaved && l.hole.awaitsFrom(first))
}

// awaitCheckpoint withholds one that may yet compete. It would then contest any numbers that are reserved from its start on.
func (l *lifeFold) awaitCheckpoint(br *proof.Branch) {
	first := br.Checkpoint.FirstSeq
	l.reportAwaitedRival(first)
	l.withhold(br, br.Batches)
	if first < l.hole.reservedBelow {
		l.hole.add(piece{first: first, next: l.hole.reservedBelow, lack: proof.Awaited})
	}
}

// noteAwaited takes the batches at the next index, and the one that holds it, which may be nil.
func (c *batchChoice) noteAwaited(rivals []*proof.Batch, holder *proof.Batch, at *place) {
	for _, b := range rivals {
		if !b.Stamped || c.whyNot(b, at) != "" {
			continue
		}
		switch {
		case holder != nil && b.IsTwinOf(holder):
		case holder != nil, b.End != chain.More:
			c.awaitedBelow = math.MaxUint64 // if it opens, nothing else from its index on is valid
		default:
			c.awaitedBelow = max(c.awaitedBelow, b.NextSeq())
		}
	}
}

// withhold sets some batches of a branch apart until the servers that are away are back. Their
// numbers join the hole, so that a later epoch which starts among them is withheld too.
func (l *lifeFold) withhold(br *proof.Branch, batches []*proof.Batch) {
	l.tainted[br.Hash] = Unavailable
	next := l.setApart(Unavailable, br, l.place.next, batches, sayAwaitedRival)
	for _, b := range batches {
		if b.Lack == proof.Awaited {
			next = max(next, b.NextSeq())
		}
	}
	l.hole.add(piece{first: l.place.next, next: next, lack: proof.Awaited})
}

// awaitContested takes an awaited batch that runs into a saved checkpoint of the next epoch. It reserves
// no numbers, since either may be the host's. But it is part of the hole, so that epoch is withheld.
func (l *lifeFold) awaitContested(b *proof.Batch) {
	l.reportAwaitedRival(b.FirstSeq)
	l.hole.add(piece{first: b.FirstSeq, next: b.NextSeq(), lack: proof.Awaited})
}

// reportAwaitedRival says that what is there from a number on may yet turn out to be one branch of a fork.
//
// Nobody knows how far that fork would reach, and the rival's times say nothing of the other entries' times.
// So every window is told, unless it has ended before that number.
func (l *lifeFold) reportAwaitedRival(first uint64) {
	comesAfterEdge := l.edges.passed && first >= l.place.next
	if comesAfterEdge {
		return
	}
	why := sayAwaitedRival
	if l.fileHasDecided {
		why += sayFileDecided
	}
	l.reportPoint(Unavailable, max(first, l.window.From), why)
}
