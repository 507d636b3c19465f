package catchup

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A Claim is what one peer has listed of a stream, if that left some epochs in doubt.
// Nothing in it has been proven. Once made, it is not changed.
type Claim struct {
	Stretches []chain.Stretch
	Doubts    Ranges
	Entries   uint64 // an estimate of how many this server lacks
}

// An Exam goes once through the epochs of one stream that four peers put in doubt,
// a page at a time. After each page the caller records, for each epoch, whose doubts
// it has cleared, and whether the epoch has failed.
//
// It goes oldest first. A thief can add any number of epochs that fail, but only after
// those of the true host, whose keys are erased (P4). So all that was saved before the
// theft has been tried by the time that the server gives up on the stream.
//
// An exam works on one claim of each peer, the first that it is given. A stream that
// is being written to always has newer ones, and an exam that chased those would never end.
type Exam struct {
	Stream chain.Stream

	claims [disperse.Servers]*Claim
	doubts [disperse.Servers]Ranges // what is left of each claim's

	examined Ranges
	failed   Ranges
	// failedForNow says that some of the failed epochs failed because a peer did not
	// answer. The others were served by all their holders, and did not pass the checks.
	failedForNow bool
	pageWidth    uint32
	// pageFailures counts the tries at the present page that have failed for now.
	pageFailures int
}

func newExam(stream chain.Stream, claims [disperse.Servers]*Claim) *Exam {
	e := &Exam{Stream: stream, claims: claims, pageWidth: PageEpochs}
	for peer, claim := range claims {
		if claim != nil {
			e.doubts[peer] = claim.Doubts
		}
	}
	return e
}

// join adds the claim of a peer that had none when the exam began. What has failed
// without that peer is looked at again: the first to be heard may have been the liars.
func (e *Exam) join(peer int, claim *Claim) {
	e.claims[peer] = claim
	e.doubts[peer] = claim.Doubts
	e.examined, e.failed = nil, nil
	e.failedForNow, e.pageFailures = false, 0
}

// Compare clears the doubts that what this server now holds, or may no longer keep,
// has put an end to.
func (e *Exam) Compare(own []chain.Stretch, keepable chain.Range, holds HoldsSpan) {
	for peer, claim := range e.claims {
		if len(e.doubts[peer]) > 0 {
			remaining := Doubts(own, claim.Stretches, holds)
			e.doubts[peer] = e.doubts[peer].Within(remaining).Within(RangesOf(keepable))
		}
	}
}

// NextPage returns the epochs to look at next, or false if the exam is over.
func (e *Exam) NextPage(own []chain.Stretch) (chain.Range, bool) {
	wanted := AtLeast(disperse.Needed, e.doubts[:]...).Without(e.examined)
	if len(wanted) == 0 {
		return chain.Range{}, false
	}
	page := wanted[0]
	mine := stretchAt(own, page.First)
	if mine != nil && mine.Whole {
		page.First = e.probe(chain.Range{First: page.First, Last: min(page.Last, mine.Epochs.Last)})
	}
	if page.Last-page.First >= e.pageWidth {
		page.Last = page.First + e.pageWidth - 1
	}

	// The page stops short of a long chain of our own, which gets a probe of its own.
	for i := firstReaching(own, page.First); i < len(own); i++ {
		epochs := own[i].Epochs
		isLongChain := own[i].Whole && epochs.Last-epochs.First >= PageEpochs
		if isLongChain && epochs.First > page.First {
			page.Last = min(page.Last, epochs.First-1)
			break
		}
	}
	return page, true
}

// probe returns where to begin among doubted epochs that lie in an unbroken chain of
// our own. One of them usually clears all before it (see Clear), so the last comes first.
// If that has been tried, the peers' chains part from ours earlier, and halving finds where.
func (e *Exam) probe(doubted chain.Range) uint32 {
	width := doubted.Last - doubted.First
	switch {
	case width < e.pageWidth:
		return doubted.First
	case e.examined.Has(doubted.Last + 1):
		return doubted.First + width/2
	default:
		return doubted.Last
	}
}

// Doubters returns the peers that put some of these epochs in doubt.
func (e *Exam) Doubters(epochs chain.Range) disperse.Set {
	var peers disperse.Set
	for peer, doubts := range e.doubts {
		if doubts.Overlaps(epochs) {
			peers = peers.With(peer)
		}
	}
	return peers
}

// Listed returns the outline of an epoch as a peer's list gave it, or nil if the
// list does not say that much. For the epoch that is being written it is the better
// one to go by: a fresh outline would show batches that are still on their way here.
func (e *Exam) Listed(peer int, epoch uint32) *chain.Outline {
	stretch := stretchAt(e.claims[peer].Stretches, epoch)
	if stretch == nil || !stretch.Whole || stretch.Epochs.Last != epoch {
		return nil
	}
	return &chain.Outline{Epoch: epoch, Spans: []chain.Span{*lastSpan(stretch)}}
}

// Clear records that this server holds all that a peer has of an epoch.
//
// If the epoch lies in an unbroken chain on both sides, the two have the same
// checkpoint there. That commits to everything before it, so the earlier epochs are
// cleared too, as far back as both chains reach.
func (e *Exam) Clear(peer int, epoch uint32, own []chain.Stretch) {
	cleared := chain.Only(epoch)
	mine := stretchAt(own, epoch)
	theirs := stretchAt(e.claims[peer].Stretches, epoch)
	bothHeld := mine != nil && theirs != nil
	if bothHeld && mine.Whole && theirs.Whole {
		cleared.First = max(mine.Epochs.First, theirs.Epochs.First)
	}
	e.doubts[peer] = e.doubts[peer].Without(Ranges{cleared})
}

// ClearAbsent records that a peer has answered that it holds nothing of some epochs.
func (e *Exam) ClearAbsent(peer int, absent Ranges) {
	e.doubts[peer] = e.doubts[peer].Without(absent)
}

// EndPage records that a page has been looked at, and reports whether any of its
// epochs has failed: four peers still put it in doubt. isConclusive says that such a
// failure is the epoch's own, and not that of a silent peer or of a key that this server
// has lost. wasEmpty says that fewer than four peers had anything in the page.
//
// A page that fails for want of answers is tried again before the exam moves on, since
// the peers that were not waited for may be its honest holders. Once one page has had
// all its tries, the stream is set aside, and the others get one each.
func (e *Exam) EndPage(page chain.Range, isConclusive, wasEmpty bool) (failed bool) {
	remaining := AtLeast(disperse.Needed, e.doubts[:]...).Within(Ranges{page})
	failed = len(remaining) > 0
	if failed && !isConclusive && !e.failedForNow {
		e.pageFailures++
		if e.pageFailures < maxFailedTurns {
			return true
		}
	}
	e.pageFailures = 0
	e.examined = e.examined.With(page)

	if failed {
		e.failed = e.failed.With(remaining...)
		e.failedForNow = e.failedForNow || !isConclusive
	}

	// A stretch that is not whole can span millions of epochs that do not exist.
	if wasEmpty && !failed {
		e.pageWidth = min(2*e.pageWidth, maxPageWidth)
	} else {
		e.pageWidth = PageEpochs
	}
	return failed
}
