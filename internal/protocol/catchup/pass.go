package catchup

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A Pass goes once through the epochs of one stream that four peers put in doubt, a page
// at a time. After each page the caller records whose doubts it has cleared. An epoch
// that four peers then still put in doubt has failed.
//
// It goes oldest first. A thief can add any number of epochs that fail, but only after
// those of the true host, whose keys are erased (P4). So all that was saved before the
// theft has been tried by the time that the thief's first epoch fails.
//
// A pass works on the claims that it began with. A stream that is being written to always
// has newer ones, and a pass that chased those would never end.
type Pass struct {
	Stream chain.Stream

	// What it began with. listers is the peers whose whole lists counted then, and terms are those lists'.
	claims  [disperse.Servers]*Claim
	listers disperse.Set
	terms   [disperse.Servers]Term
	// listedAt is when the oldest of those lists was asked for.
	listedAt time.Duration

	// What is left of each claim.
	doubts  [disperse.Servers]Ranges
	entries [disperse.Servers]uint64

	examined Ranges
	// failed is the examined epochs that could not be had. Those in junk were served in
	// full by every peer that claims them, and did not pass the checks.
	failed, junk Ranges

	pageWidth   uint32
	failedTries int // at the present page
	idlePages   int // since the last page that brought something

	// lookedForLosses is the epochs that NextLostPage is done with.
	lookedForLosses Ranges
	// takenNewest is those that NextNewestPage is done with.
	takenNewest Ranges
	isPartial   bool // see leaveOut
}

func newPass(stream chain.Stream, claims [disperse.Servers]*Claim, listers disperse.Set) *Pass {
	p := &Pass{Stream: stream, claims: claims, listers: listers, pageWidth: PageEpochs}
	for peer, claim := range claims {
		if claim != nil {
			p.doubts[peer] = claim.Doubts
			p.entries[peer] = claim.Entries
		}
	}
	return p
}

// leaveOut has a new pass take some epochs for failed, without a try. It then proves nothing to be junk.
func (p *Pass) leaveOut(failed Ranges) {
	p.isPartial = true
	p.examined = failed
	p.failed = failed
}

// Compare clears the doubts that what this server now holds, or may no longer keep,
// has put an end to.
func (p *Pass) Compare(own *Holdings) {
	for peer, claim := range p.claims {
		if len(p.doubts[peer]) == 0 {
			continue
		}
		p.doubts[peer] = p.doubts[peer].Within(own.doubts(claim.Stretches))
		p.entries[peer] = own.entriesBehind(claim.Stretches, p.doubts[peer])
	}
}

// NextPage returns the epochs to look at next, or false if the pass is over.
func (p *Pass) NextPage(own []chain.Stretch) (chain.Range, bool) {
	wanted := AtLeast(disperse.Needed, p.doubts[:]...).Without(p.examined)
	if len(wanted) == 0 {
		return chain.Range{}, false
	}
	page := wanted[0]
	mine := stretchAt(own, page.First)
	if mine != nil && mine.Whole {
		page.First = p.probe(chain.Range{First: page.First, Last: min(page.Last, mine.Epochs.Last)})
	}
	if page.Last-page.First >= p.pageWidth {
		page.Last = page.First + p.pageWidth - 1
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

// NextLostPage returns the next few wanted epochs that the server's own indexes show as lost, if there are any.
// It is given a search for the first such epoch in a range.
//
// A lost disk leaves a thousand holes in each stream, and all that lies between them is in doubt. Once
// the holes are filled, the chain proves the rest, and no peer has to be asked about it.
func (p *Pass) NextLostPage(firstLost func(chain.Range) (uint32, bool)) (chain.Range, bool) {
	for _, wanted := range AtLeast(disperse.Needed, p.doubts[:]...).Without(p.lookedForLosses) {
		first, found := firstLost(wanted)
		if !found {
			p.lookedForLosses = p.lookedForLosses.With(wanted)
			continue
		}
		width := uint32(1)
		for ; width < PageEpochs && width <= wanted.Last-first; width *= 2 {
			if _, goesOn := firstLost(chain.Only(first + width)); !goesOn {
				break
			}
		}
		return chain.Range{First: first, Last: first + min(width-1, wanted.Last-first)}, true
	}
	return chain.Range{}, false
}

// EndLostPage records a try at such a page. It counts as no try of the pass, which still goes through whatever
// is left, oldest first. One that brings nothing is the last, so these pages put that off only while they gain.
func (p *Pass) EndLostPage(page Page) {
	p.lookedForLosses = Ranges{chain.Everything}
	if page.Fetched {
		p.lookedForLosses = Ranges{{Last: page.Epochs.Last}}
	}
}

// NextNewestPage returns the newest page of what is wanted, if that is more than a page.
//
// A whole server's refill takes weeks, and its oldest epochs expire meanwhile. Those need never be fetched.
func (p *Pass) NextNewestPage() (chain.Range, bool) {
	wanted := AtLeast(disperse.Needed, p.doubts[:]...).Without(p.takenNewest)
	if len(p.examined) > 0 || wanted.Count() <= PageEpochs {
		return chain.Range{}, false
	}
	page := wanted[len(wanted)-1]
	page.First = page.Last - min(page.Last-page.First, PageEpochs-1)
	return page, true
}

// EndNewestPage records a try at such a page, which counts as no try of the pass. The newest epochs may be
// a thief's. So the first page that is not filled is the last, and the pass goes through the rest oldest first.
func (p *Pass) EndNewestPage(page Page) {
	fromPage := chain.Range{First: page.Epochs.First, Last: chain.Everything.Last}
	p.takenNewest = Ranges{fromPage}
	if !page.Fetched || AtLeast(disperse.Needed, p.doubts[:]...).Overlaps(fromPage) {
		p.takenNewest = Ranges{chain.Everything}
	}
}

// probe returns where to begin among doubted epochs that lie in an unbroken chain of
// our own. One of them usually clears all before it (see Clear), so the last comes first.
// If that has been tried, the peers' chains part from ours earlier, and halving finds where.
func (p *Pass) probe(doubted chain.Range) uint32 {
	width := doubted.Last - doubted.First
	switch {
	case width < p.pageWidth:
		return doubted.First
	case p.examined.Has(doubted.Last + 1):
		return doubted.First + width/2
	default:
		return doubted.Last
	}
}

// Doubters returns the peers that put some of these epochs in doubt.
func (p *Pass) Doubters(epochs chain.Range) disperse.Set {
	var peers disperse.Set
	for peer, doubts := range p.doubts {
		if doubts.Overlaps(epochs) {
			peers = peers.With(peer)
		}
	}
	return peers
}

// Listers returns the peers whose whole lists the pass began with.
func (p *Pass) Listers() disperse.Set { return p.listers }

// HasHoles reports whether a doubter's list shows holes or rivals in some epochs.
func (p *Pass) HasHoles(peer int, epochs chain.Range) bool {
	return slices.ContainsFunc(p.claims[peer].Stretches, func(s chain.Stretch) bool {
		return !s.Whole && s.Epochs.Overlaps(epochs)
	})
}

// Listed returns the outline of an epoch as a peer's list gave it, or nil if the
// list does not say that much. For the epoch that is being written it is the better
// one to go by: a fresh outline would show batches that are still on their way here.
func (p *Pass) Listed(peer int, epoch uint32) *chain.Outline {
	stretch := stretchAt(p.claims[peer].Stretches, epoch)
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
func (p *Pass) Clear(peer int, epoch uint32, own []chain.Stretch) {
	cleared := chain.Only(epoch)
	mine := stretchAt(own, epoch)
	theirs := stretchAt(p.claims[peer].Stretches, epoch)
	bothHeld := mine != nil && theirs != nil
	if bothHeld && mine.Whole && theirs.Whole {
		cleared.First = max(mine.Epochs.First, theirs.Epochs.First)
	}
	p.doubts[peer] = p.doubts[peer].Without(Ranges{cleared})
}

// ClearAbsent records that a peer has answered that it holds nothing of some epochs.
func (p *Pass) ClearAbsent(peer int, absent Ranges) {
	p.doubts[peer] = p.doubts[peer].Without(absent)
}

// A Page is what has come of one try at some epochs.
type Page struct {
	Epochs chain.Range
	// Fetched says that something new was stored.
	Fetched bool
	// WasEmpty says that fewer than four peers had anything of these epochs.
	WasEmpty bool
	// IsConclusive says that a failure is the epoch's own, and not that of a silent peer,
	// of a key that this server has lost, or of its having no place for one more rival.
	IsConclusive bool
}

// EndPage records a try at a page.
//
// A page that fails is tried again before the pass moves on, since the peers that were not
// waited for may be its honest holders. See deservesAnotherTry for the exceptions.
func (p *Pass) EndPage(page Page) {
	p.idlePages++
	if page.Fetched {
		p.idlePages = 0
	}

	remaining := AtLeast(disperse.Needed, p.doubts[:]...).Within(Ranges{page.Epochs})
	if len(remaining) > 0 {
		p.failedTries++
		if p.deservesAnotherTry(page) {
			return
		}
		p.failed = p.failed.With(remaining...)
		if page.IsConclusive {
			p.junk = p.junk.With(remaining...)
		}
	}
	p.examined = p.examined.With(page.Epochs)
	p.failedTries = 0

	// A stretch that is not whole can span millions of epochs that do not exist.
	if page.WasEmpty && len(remaining) == 0 {
		p.pageWidth = min(2*p.pageWidth, maxPageWidth)
	} else {
		p.pageWidth = PageEpochs
	}
}

// deservesAnotherTry is for a page that has just failed. A thief's junk, or liars' silence,
// would make every page take several times as long. So once a page has had all its tries,
// later pages that fail in the same way get only one.
func (p *Pass) deservesAnotherTry(page Page) bool {
	if page.IsConclusive {
		return len(p.failed) == 0 && p.failedTries < triesAtAPage
	}
	hasFailedForWantOfAnswers := len(p.failed.Without(p.junk)) > 0
	return !hasFailedForWantOfAnswers && p.failedTries < triesAtAPage
}

// isStuck reports whether the pass has met what may be a thief's work: epochs that cannot
// be had, or so many fragments that page after page brings nothing.
func (p *Pass) isStuck() bool {
	return len(p.failed) > 0 || p.idlePages >= maxIdlePages
}
