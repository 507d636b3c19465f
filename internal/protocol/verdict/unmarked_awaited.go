package verdict

import (
	"math"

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
//
// Only a receipts file can withhold more, on the investigator's word that it is the host's own: see awaitHeir.

// isOrphan reports whether the epoch just before a checkpoint has been accepted, and no checkpoint of that is its parent.
// Tainted has the rivals of the accepted one.
//
// A host uses each epoch in turn and saves in order. So it has reported nothing under a checkpoint unless it had saved the parent,
// and any seven ready servers include one that shows that. With fewer, all that hold the parent may be away, so nothing is an orphan.
func (l *lifeFold) isOrphan(c *chain.Checkpoint, tainted map[chain.Hash]Kind) bool {
	_, parentIsRival := tainted[c.PrevCheckpoint]
	followsPlace := !l.place.isAtStart() && c.Epoch == l.place.position.Epoch+1
	return followsPlace && c.PrevCheckpoint != l.place.checkpoint && !parentIsRival && l.hole.turnout.ProvesAbsence()
}

// mayYetCompete reports whether a checkpoint that loses for some reason may not lose once all servers are back.
//
// A claim to numbers that have been accepted does not count, since they may be from before the theft. Nor does one
// that would lose to the receipts file whatever came, or silent liars could keep the file from ever deciding.
func (l *lifeFold) mayYetCompete(e *proof.SignedEpoch, br *proof.Branch, why string) bool {
	if l.isSettled(e) || why == sayTooFar || l.fileChoosesAgainst(e, br) {
		return false
	}
	if why != sayReused {
		return e.MayYetProveSaved(br)
	}
	// The batch that has reserved its numbers did not open, and may be a thief's.
	first := br.Checkpoint.FirstSeq
	isSaved := br.Receipts.Saved() || l.namedByFile(e.Epoch)[br.Hash]
	return first >= l.firstUnaccepted() && (e.MayYetProveSaved(br) || isSaved && l.hole.awaitsFrom(first))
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

// awaitInserted takes a checkpoint that withholds nothing, although its receipts may yet come. It may be
// the host's after a crash. So its numbers are not called lost, and nor is the link to the epoch after it.
func (l *lifeFold) awaitInserted(br *proof.Branch) {
	l.reportAwaitedRival(br.Checkpoint.FirstSeq)
	for _, b := range br.Batches {
		l.awaitNumbersOf(b)
	}
	l.hole.awaitsLink = true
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

// awaitHeir takes the batch that holds an index. It withholds the rest of the epoch if the receipts file descends
// from an awaited checkpoint whose numbers that batch takes. A thief may have added the batch after a crash.
//
// Nothing proves that the checkpoint was saved, and the file may be a thief's, whose checkpoint takes numbers from before
// the theft. So the checkpoint wins nothing by this, and the finding says to rebuild without the file.
func (l *lifeFold) awaitHeir(choice *batchChoice, holder *proof.Batch) {
	if holder == nil || !choice.branch.RunsIntoAwaitedHeir(holder) || choice.saved[holder.Index] != nil {
		return
	}
	l.fileHasDecided = true
	l.reportAwaitedRival(holder.FirstSeq)
	choice.awaitedBelow = math.MaxUint64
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

// awaitNumbersBefore takes the first number of a fork that has an awaited rival. If that rival is the
// host's, the numbers before the fork may be those of the host's later epochs, which have not been read yet.
func (l *lifeFold) awaitNumbersBefore(fork uint64) {
	l.hole.add(piece{first: l.place.next, next: fork, lack: proof.Awaited})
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
