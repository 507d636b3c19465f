package outbound

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// withStaleBatch returns a rig whose routes are connected, and a batch whose receipts have just
// come too late by the main route.
func withStaleBatch(t *testing.T, relays int) (*rig, *Item) {
	r := newUnmarkedRig(t, 1, relays)
	for route := range r.box.routes() {
		r.box.Connected(route)
	}
	r.open(0, 2)
	for route := range r.box.routes() {
		r.save(route, r.requests(route)...)
	}
	r.settled = nil
	it := r.batch(0, 1000)
	offers := r.requests(r.box.main)
	it.firstOfferedAt = r.now.Add(-quorum.FreshFor)
	r.save(r.box.main, offers...)
	r.expectSaved()
	return r, it
}

func ofKind(kind Kind, requests []Request) []Request {
	return slices.DeleteFunc(slices.Clone(requests), func(request Request) bool { return request.Kind != kind })
}

// answer has the given servers say that they hold the epoch up to last, which may be nil.
func (r *rig) answer(route *Route, requests []Request, servers disperse.Set, last *Item) {
	for _, challenge := range ofKind(Challenge, requests) {
		if challenge.Servers&servers != 0 {
			r.box.Held(route, challenge.ID, []chain.Word{wordFor(challenge, last)}, r.now)
			r.review()
		}
	}
}

// R36.
func TestReceiptsSufficeOnlySoonAfterTheFirstOffer(t *testing.T) {
	t.Parallel()
	for took, isSaved := range map[time.Duration]bool{quorum.FreshFor - time.Millisecond: true, quorum.FreshFor: false} {
		r := newUnmarkedRig(t, 1, 0)
		r.open(0, 2)
		offer := r.requests(r.box.main)[0]

		// A relay could answer a second offer with the receipts of the first.
		r.pass(took / 2)
		r.box.Failed(r.box.main, offer.ID, r.now)
		r.review()
		r.pass(took / 2)
		r.save(r.box.main, r.requests(r.box.main)...)
		if (len(r.settled) == 1) != isSaved {
			t.Errorf("after %v, %d items are saved", took, len(r.settled))
		}
	}
}

// R36. Nothing says when an earlier run let it out.
func TestWhatAnEarlierRunLeftIsSavedOnlyBySevenWords(t *testing.T) {
	t.Parallel()
	r := newUnmarkedRig(t, 1, 0)
	items := []*Item{r.checkpoint(0, 1), r.batch(0, 1000), r.batch(0, 1000)}
	r.save(r.box.main, r.requests(r.box.main)...)
	challenges := r.requests(r.box.main)
	r.answer(r.box.main, challenges, firstSeven.Without(0), items[2])
	r.expectSaved()
	r.answer(r.box.main, challenges, disperse.Set(0).With(9), items[1])
	r.expectSaved(items[:2]...)
	r.answer(r.box.main, challenges, disperse.Set(0).With(0), items[2])
	r.expectSaved(items...)
	if len(r.settled[0].Receipts) != disperse.Quorum {
		t.Errorf("the checkpoint has %d receipts", len(r.settled[0].Receipts))
	}
}

// R36.
func TestOnlyAFreshWordOnTheVeryBatchIsTheSeventh(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*rig, *chain.Word){
		"another nonce":      func(_ *rig, w *chain.Word) { w.Nonce[0]++ },
		"no nonce":           func(_ *rig, w *chain.Word) { w.Kind = chain.WordHeld },
		"another checkpoint": func(_ *rig, w *chain.Word) { w.Checkpoint[0]++ },
		"a rival":            func(_ *rig, w *chain.Word) { w.Digests[0][0]++ },
		"a longer chain":     func(_ *rig, w *chain.Word) { w.Indexes[0].Last++ },
		"one of the six":     func(_ *rig, w *chain.Word) { w.Server = 1 },
		"too late":           func(r *rig, _ *chain.Word) { r.now = r.now.Add(quorum.FreshFor) },
	} {
		t.Run(name, func(t *testing.T) {
			r, it := withStaleBatch(t, 0)
			challenges := r.requests(r.box.main)
			r.answer(r.box.main, challenges, firstSeven.Without(0), it)
			word := wordFor(challenges[0], it)
			spoil(r, &word)
			r.box.Held(r.box.main, challenges[0].ID, []chain.Word{word}, r.now)
			r.review()
			r.expectSaved()
		})
	}
}

// R36. Seven servers have the batch's fingerprint, and a thief has given them another signature with it.
func TestWordsOnAnUnsignedCopySaveNothing(t *testing.T) {
	t.Parallel()
	r, it := withStaleBatch(t, 0)
	unsigned := it.Header
	unsigned.Signature[0]++
	for _, challenge := range ofKind(Challenge, r.requests(r.box.main)) {
		word := wordFor(challenge, it)
		word.SetHeldNow(challenge.Nonce, []chain.Span{unsigned.Span()}, func(uint32) chain.Mark { return unsigned.Mark() })
		r.box.Held(r.box.main, challenge.ID, []chain.Word{word}, r.now)
	}
	r.review()
	r.expectSaved()

	r.pass(challengeSpacing)
	r.answer(r.box.main, r.requests(r.box.main), firstSeven, it)
	r.expectSaved(it)
}

// R36.
func TestWordsGrowStaleToo(t *testing.T) {
	t.Parallel()
	r, it := withStaleBatch(t, 0)
	r.answer(r.box.main, r.requests(r.box.main), disperse.Set(0).With(0), it)
	r.pass(quorum.FreshFor + challengeSpacing)
	challenges := r.requests(r.box.main)
	r.answer(r.box.main, challenges, firstSeven.Without(0), it)
	r.expectSaved()
	r.answer(r.box.main, challenges, disperse.Set(0).With(0), it)
	r.expectSaved(it)
}

// R29. The main relay gives a batch to three liars and four others, and the liars then deny it.
func TestABatchThatTooFewHoldGoesAgainByBothRoutes(t *testing.T) {
	t.Parallel()
	r, it := withStaleBatch(t, 2)
	main, spare := r.box.main, r.box.spare
	challenges := r.requests(main)
	r.answer(main, challenges, firstSeven>>disperse.Liars, it)
	r.answer(main, challenges, disperse.Everyone, nil)
	r.pass(firstOfferAgainAfter + reviewProvingEvery)
	r.expectOffers(ofKind(Offer, r.requests(main)), it)
	bySpare := r.requests(spare)
	r.expectOffers(ofKind(Offer, bySpare), it)
	r.answer(spare, bySpare, disperse.Everyone, it)
	r.expectSaved(it)
}

// Three servers lack a batch, and three others do not answer. Those may be overloaded, or may be liars.
func TestABatchGoesAgainOnlyOnceTheSilentServersHaveHadTheirTime(t *testing.T) {
	t.Parallel()
	r, it := withStaleBatch(t, 0)
	var offers []Request
	answerFor := func(d time.Duration) {
		for range d / reviewProvingEvery {
			requests := r.requests(r.box.main)
			offers = append(offers, ofKind(Offer, requests)...)
			r.answer(r.box.main, requests, firstSeven>>disperse.Liars, it)
			r.answer(r.box.main, requests, lastThree, nil)
			r.pass(reviewProvingEvery)
		}
	}
	answerFor(quorum.FreshFor - time.Second)
	r.expectOffers(offers)
	answerFor(3 * time.Second)
	r.expectOffers(offers, it)
}

// R36.
func TestOffersMakeWayForChallengesThatCameTooLate(t *testing.T) {
	t.Parallel()
	r, it := withStaleBatch(t, 0)
	r.requests(r.box.main)
	r.pass(quorum.FreshFor + reviewProvingEvery)
	next := r.batch(0, 1000)
	requests := r.requests(r.box.main)
	r.expectOffers(ofKind(Offer, requests))
	r.answer(r.box.main, requests, firstSeven, it)
	r.expectSaved(it)
	r.pass(hostsSpacing)
	r.expectOffers(ofKind(Offer, r.requests(r.box.main)), next)
}

// R36.
func TestARouteIsGivenOnlyWhatItCanCarryInTime(t *testing.T) {
	t.Parallel()
	const size, eachTakes = 16 << 10, 500 * time.Millisecond
	r := newUnmarkedRig(t, 1, 0)
	r.open(0, 2)
	for range 200 {
		r.batch(0, size)
	}
	for open := r.requests(r.box.main); len(open) > 0; open = open[1:] {
		r.pass(eachTakes)
		r.save(r.box.main, open[0])
		open = append(open, ofKind(Offer, r.requests(r.box.main))...)
	}
	if len(r.settled) != 201 {
		t.Errorf("the receipts of only %d items have come in time", len(r.settled))
	}
}

// R36. Each answer takes seven seconds, so a word is fresh for only three more. Half of the
// servers have answered their first challenge at once and without a word, and so are out of step.
func TestSlowWordsThatAreOutOfStepStillSave(t *testing.T) {
	t.Parallel()
	const step, delay = challengeSpacing / 2, 14
	r, it := withStaleBatch(t, 0)
	onTheirWay := map[int][]Request{}
	for tick := 0; tick < 120 && len(r.settled) == 0; tick++ {
		for _, challenge := range ofKind(Challenge, r.requests(r.box.main)) {
			isEarly := challenge.Servers&0b11111 != 0
			if isEarly && tick < delay/2 {
				r.box.Held(r.box.main, challenge.ID, nil, r.now)
				continue
			}
			onTheirWay[tick+delay] = append(onTheirWay[tick+delay], challenge)
		}
		r.answer(r.box.main, onTheirWay[tick], disperse.Everyone, it)
		r.pass(step)
	}
	r.expectSaved(it)
}

// A stop is let out only once all before it is saved (R35), and all later epochs wait for it. If it
// also waited for the next turn to challenge, the waits of a backlog's stops would add up.
func TestTheStopsOfABacklogAreSavedWithoutAPause(t *testing.T) {
	t.Parallel()
	const runs = 20
	r := newUnmarkedRig(t, 1, 0)
	r.box.Resumed(0, runs)
	var items []*Item
	for epoch := range uint32(runs) {
		items = append(items, r.checkpoint(0, epoch+1), r.batch(0, 100))
		stop := r.newBatch(0, 100)
		stop.Header.End = chain.Stop
		items = append(items, r.spool(stop, new(chain.Batch)))
	}
	for requests := r.requests(r.box.main); len(requests) > 0; requests = r.requests(r.box.main) {
		r.save(r.box.main, ofKind(Offer, requests)...)
		for _, challenge := range ofKind(Challenge, requests) {
			r.vouch(r.box.main, challenge)
		}
	}
	if len(r.settled) != len(items) {
		t.Errorf("the host pauses with %d of %d items saved", len(r.settled), len(items))
	}
}
