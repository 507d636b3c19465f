package outbound

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file is only for unmarked epochs (R37), whose servers sign as soon as they have stored a record. It is
// the host's half of R36: such a receipt must not outlive the disk that gave it.
//
// An item is saved only while seven servers have shown, within quorum.FreshFor, that they hold it.
// Nobody can know its fingerprint before it is first offered, so receipts that follow soon on
// that offer show it. Any others may have been kept for any time, by a relay or by the network.
// The host then challenges the servers: it asks for their words on the epoch, with a new nonce.
//
// Any seven words will do, so liars who sign and then deny can only delay a save. Each server is
// challenged by itself, so that none has to wait for a silent one.

// isFresh reports whether what was let out at some time can still vouch for an answer. The
// monotonic clock stands still while a machine is suspended, so the wall clock is asked too.
func isFresh(letOutAt, now time.Time) bool {
	byWallClock := now.Round(0).Sub(letOutAt.Round(0))
	return !letOutAt.IsZero() && max(now.Sub(letOutAt), byWallClock) < quorum.FreshFor
}

// receiptsSuffice reports whether seven receipts that come now save the item.
func (h *hostQueue) receiptsSuffice(it *Item, now time.Time) bool {
	if !it.InSpool {
		return true // an earlier run has saved it
	}
	if it.Checkpoint.Marked {
		return true // an honest server signs only for what cannot be lost (R41)
	}
	mayHaveLeftEarlier := it.Checkpoint.Epoch <= h.resumedAfter
	return !mayHaveLeftEarlier && isFresh(it.firstOfferedAt, now)
}

// A proof is what has been shown of an item whose receipts did not suffice.
type proof struct {
	heldSince  [disperse.Servers]time.Time // each server has held the item at some time after this
	receiptsAt time.Time                   // when seven last came
	patience   time.Duration               // from then until it may be offered again
}

func (p *proof) freshHolders(now time.Time) (holders disperse.Set) {
	for server, since := range p.heldSince {
		if isFresh(since, now) {
			holders = holders.With(server)
		}
	}
	return holders
}

// An inquiry has the items of one epoch that wait for words.
type inquiry struct {
	checkpoint *Checkpoint
	items      []*Item // some may be finished
	// answered has, for each server, when the latest challenge to be answered in any way was made.
	answered [disperse.Servers]time.Time
	// lastMade has when each server was last challenged, by the main route, the spare and the standby.
	lastMade [3][disperse.Servers]time.Time
}

// A proving is all that one host does for such items.
type proving struct {
	inquiries  []*inquiry // in the order of the epochs
	challenges []*request // oldest first; some may be closed
	// Of the servers whose last challenge has brought no word, those in overdue gave no answer in time.
	wordless, overdue disperse.Set
}

// isCrowdedOut reports whether a host has to hold its offers back. If too few words come, and
// some are late, the challenges may be queueing behind those offers on a slow link.
func (p *proving) isCrowdedOut() bool { return quorum.Believed(p.wordless) && p.overdue != 0 }

func (p *proving) noteOverdue(c *request) {
	p.wordless |= c.Servers
	p.overdue |= c.Servers
}

// awaitWords takes an item whose seven receipts do not suffice.
func (o *Outbox) awaitWords(h *hostQueue, it *Item, now time.Time) {
	p := &h.proving
	isFirst := false
	if it.proof == nil {
		it.proof = &proof{patience: firstOfferAgainAfter}
		if it.Header.End == chain.Stop {
			// A stop is let out only once all before it is saved (R35), so no earlier challenge has named
			// it, and all later epochs wait for it. It begins a new inquiry, whose challenges go at once.
			p.inquiries = slices.DeleteFunc(p.inquiries, func(q *inquiry) bool { return q.checkpoint.Epoch == it.Checkpoint.Epoch })
		}
		q := p.inquiryInto(it.Checkpoint)
		isFirst = len(q.items) == 0
		q.items = append(q.items, it)
	}
	it.proof.receiptsAt = now
	it.hasReceipts = true
	if isFirst {
		o.reviewProving(h, now) // so that the challenges go ahead of the next offer
	}
}

// inquiryInto returns the inquiry into a checkpoint's epoch, which is begun if there is none.
func (p *proving) inquiryInto(checkpoint *Checkpoint) *inquiry {
	place := 0
	for place < len(p.inquiries) && p.inquiries[place].checkpoint.Epoch < checkpoint.Epoch {
		place++
	}
	if place == len(p.inquiries) || p.inquiries[place].checkpoint.Epoch != checkpoint.Epoch {
		p.inquiries = slices.Insert(p.inquiries, place, &inquiry{checkpoint: checkpoint})
	}
	return p.inquiries[place]
}

// reviewProving gives up the challenges that are overdue, and makes those that are due.
func (o *Outbox) reviewProving(h *hostQueue, now time.Time) {
	p := &h.proving
	for _, c := range p.challenges {
		if c.isOpen() && !isFresh(c.since, now) {
			o.closeRequest(c)
			p.noteOverdue(c)
		}
	}
	p.challenges = slices.DeleteFunc(p.challenges, func(c *request) bool { return !c.isOpen() })

	for _, q := range p.inquiries {
		q.items = slices.DeleteFunc(q.items, isFinished)
	}
	p.inquiries = slices.DeleteFunc(p.inquiries, func(q *inquiry) bool { return q.isOver(now) })

	underWay := 0
	for _, q := range p.inquiries {
		if len(q.items) > 0 && underWay < inquiriesAtOnce {
			underWay++
			o.challenge(h, q, now)
			o.offerAgainIfLacking(h, q, now)
		}
	}
	if underWay == 0 {
		p.wordless = 0
		p.overdue = 0
	} else {
		o.reviewHostAt(h, now.Add(reviewProvingEvery))
	}
}

// isOver reports whether an inquiry can be forgotten. It outlasts its items for a while, so
// that the next of a backlog do not have the servers challenged again at once.
func (q *inquiry) isOver(now time.Time) bool {
	last := slices.MaxFunc(q.lastMade[0][:], time.Time.Compare)
	return len(q.items) == 0 && now.Sub(last) >= challengeSpacing
}

// challenge asks the servers that have yet to show that they hold all of an inquiry's items. A relay
// may pass offers on and drop challenges, so after a while the other routes are used too.
func (o *Outbox) challenge(h *hostQueue, q *inquiry, now time.Time) {
	var wanted disperse.Set
	mainIsLate := o.main == nil || !o.main.isConnected
	for _, it := range q.items {
		wanted |= disperse.Everyone &^ it.proof.freshHolders(now)
		mainIsLate = mainIsLate || now.Sub(it.proof.receiptsAt) >= hedgeChallengeAfter
	}

	var asked []*Item
	for turn, r := range [...]*Route{o.main, o.spare, o.standby.route} {
		if r == nil || !r.isConnected || r != o.main && !mainIsLate {
			continue
		}
		withRoom := wanted & r.roomForChallenges(mostChallengesOfAllHosts)
		for server := range (withRoom &^ h.proving.busy(r, q, now)).All() {
			lastMade := &q.lastMade[turn][server]
			if now.Sub(*lastMade) < challengeSpacing {
				continue
			}
			*lastMade = now
			what := Request{Kind: Challenge, Host: h.index, Checkpoint: q.checkpoint, Servers: disperse.Set(0).With(server)}
			if asked == nil {
				asked = h.toAskAbout(q)
			}
			what.Items = asked
			what.Nonce = chain.NewWordNonce(indexesOf(asked))
			c := o.openRequest(r, what, 0, now)
			c.inquiry = q
			h.proving.challenges = append(h.proving.challenges, c)
		}
	}
}

// toAskAbout returns the items that a challenge names: the first that an inquiry waits for, and those of
// its epoch that follow without a break. Their receipts may well come before the answer does.
//
// The challenge keeps them. A word has one digest for many items, and some may be settled before it comes.
func (h *hostQueue) toAskAbout(q *inquiry) []*Item {
	first := slices.MinFunc(q.items, func(a, b *Item) int { return cmp.Compare(a.serial, b.serial) })
	asked := []*Item{first}
	for _, it := range h.unsettled[first.serial-h.settled+1:] {
		next := chain.Position{Epoch: first.Checkpoint.Epoch, Index: first.Header.Index + uint32(len(asked))}
		if it.Position() != next {
			break
		}
		asked = append(asked, it)
	}
	return asked
}

func indexesOf(asked []*Item) chain.Range {
	return chain.Range{First: asked[0].Header.Index, Last: asked[len(asked)-1].Header.Index}
}

// busy returns the servers that have a recent challenge of this inquiry open on a route, or too many of any.
//
// Seven words must be fresh at one moment, and a word that was long on its way is not fresh for long.
// If each challenge waited for the answer to the last, the servers could take turns at being stale for ever.
func (p *proving) busy(r *Route, q *inquiry, now time.Time) (servers disperse.Set) {
	var open [disperse.Servers]int
	for _, c := range p.challenges {
		if c.route != r {
			continue
		}
		for server := range c.Servers.All() {
			open[server]++
			isRecent := c.inquiry == q && now.Sub(c.since) < challengeAgainAfter
			if isRecent || open[server] >= mostChallengesOfAServer {
				servers = servers.With(server)
			}
		}
	}
	return servers
}

// offerAgainIfLacking is for the items that the answers have not saved. A server that signed may
// have lost its disk, or be a liar while honest ones were never sent the item. It goes by both
// routes, since a relay may do nothing but show the old receipts again.
func (o *Outbox) offerAgainIfLacking(h *hostQueue, q *inquiry, now time.Time) {
	for _, it := range q.items {
		p := it.proof
		waited := now.Sub(p.receiptsAt)
		if !it.hasReceipts || waited < p.patience {
			continue
		}
		// While the servers that have yet to answer could be enough, they may only be overloaded.
		answered := q.answeredSince(p.receiptsAt)
		tooManyLack := quorum.Believed(answered &^ p.freshHolders(now))
		restAreSilent := answered.Len() >= disperse.Quorum && waited >= quorum.FreshFor
		if !tooManyLack && !restAreSilent {
			continue
		}
		p.patience = min(2*p.patience, quorum.FreshFor)
		it.hasReceipts = false
		h.byBothBelow = max(h.byBothBelow, it.serial+1)
		for r := range o.routes() {
			r.feeds[h.index].offerAgain(it)
		}
	}
}

// answeredSince returns the servers that have answered a challenge which was made at some time or later.
func (q *inquiry) answeredSince(t time.Time) (servers disperse.Set) {
	for server, madeAt := range q.answered {
		if !madeAt.Before(t) {
			servers = servers.With(server)
		}
	}
	return servers
}

// takeFreshWords takes the verified words, if any, with which a route has answered a challenge.
func (o *Outbox) takeFreshWords(c *request, words []chain.Word, now time.Time) {
	h := &o.hosts[c.Host]
	if !isFresh(c.since, now) {
		h.proving.noteOverdue(c)
		return
	}
	wasCrowdedOut := h.proving.isCrowdedOut()
	savedSome := false
	h.proving.overdue &^= c.Servers
	h.proving.wordless |= c.Servers
	q := c.inquiry
	for server := range c.Servers.All() {
		if c.since.After(q.answered[server]) {
			q.answered[server] = c.since
		}
	}
	for i := range words {
		word := &words[i]
		isAboutIt := word.Kind == chain.WordHeldNow && word.Checkpoint == c.Checkpoint.Hash
		if isAboutIt && word.Nonce == c.Nonce && c.Servers.Has(int(word.Server)) {
			h.proving.wordless &^= c.Servers
			saved := o.countWord(c, word, now)
			savedSome = savedSome || saved > 0
		}
	}
	if savedSome {
		o.settleInOrder(h, now)
	}
	if savedSome || wasCrowdedOut {
		o.reviewHostAt(h, now)
	}
}

// countWord saves the items for which a word that answers a challenge is the seventh, and counts them.
func (o *Outbox) countWord(c *request, word *chain.Word, now time.Time) (saved int) {
	own := ownRanges(c, word)
	for _, it := range c.inquiry.items {
		isHeld := slices.ContainsFunc(own, func(indexes chain.Range) bool { return indexes.Has(it.Header.Index) })
		if it.finished || !isHeld {
			continue
		}
		heldSince := &it.proof.heldSince[word.Server]
		if c.since.After(*heldSince) {
			*heldSince = c.since
		}
		holders := it.proof.freshHolders(now)
		if holders.Len() >= disperse.Quorum {
			it.holders = holders
			it.savedAt = now
			o.finish(it)
			saved++
		}
	}
	return saved
}

// ownRanges returns the ranges of a word in which the server has the host's own batches, with the host's
// own signatures. A rival does not pass, and nor does a copy that a thief has stripped of its signature.
func ownRanges(c *request, word *chain.Word) (own []chain.Range) {
	asked := indexesOf(c.Items)
	markAt := func(index uint32) chain.Mark { return c.Items[index-asked.First].Header.Mark() }
	for i, indexes := range word.Indexes {
		wasAsked := asked.Has(indexes.First) && asked.Has(indexes.Last)
		if wasAsked && word.Digests[i] == chain.DigestOfMarks(indexes, markAt) {
			own = append(own, indexes)
		}
	}
	return own
}

func byPosition(it *Item, p chain.Position) int { return it.Position().Compare(p) }

func (r *Route) countChallenge(q *request, change int) {
	if q.Kind != Challenge {
		return
	}
	for server := range q.Servers.All() {
		r.openChallenges[server] += change
	}
}

// roomForChallenges returns the servers that have fewer than so many open, or none unless seven have.
//
// A word counts only if it comes in time. If thousands of hosts challenged the servers at once, all
// words would come too late, and the hosts would ask again for ever. So some are served, and the rest wait here.
func (r *Route) roomForChallenges(most int) (servers disperse.Set) {
	for server, open := range r.openChallenges {
		if open < most {
			servers = servers.With(server)
		}
	}
	if servers.Len() < disperse.Quorum {
		return 0
	}
	return servers
}
