package repair

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestStolenHostsCannotCrowdOutAnotherHostsPeerCheck(t *testing.T) {
	q := newBidQueue()
	bidOf := func(host string, life int) pendingBid {
		return pendingBid{bid: wire.Bid{Stream: chain.Stream{Host: host, Life: uint32(life)}}}
	}
	const thieves = 2 * maxPendingBids / maxStreamBids
	flood := func() {
		for life := range thieves {
			for q.add(bidOf("stolen", life)) {
			}
		}
	}
	isHonest := func(p pendingBid) bool { return p.bid.Stream.Host == "web" }

	flood()
	if !q.add(bidOf("web", 1)) {
		t.Fatal("an honest host's bid is turned away")
	}
	honestWasAsked := false
	for len(q.ordinary.lines) > 0 {
		question := q.take(t.Context(), &q.ordinary)
		for i := range question {
			question[i].refuted = !isHonest(question[i])
		}
		honestWasAsked = honestWasAsked || slices.ContainsFunc(question, isHonest)
		q.finish(question)
	}
	if !honestWasAsked {
		t.Fatal("the honest host's bid was never checked")
	}

	// Each thief has had one turn, and has been found out.
	flood()
	q.add(bidOf("web", 1))
	question := q.take(t.Context(), &q.ordinary)
	if len(question) != 1 || !isHonest(question[0]) {
		t.Errorf("the honest host's next bid shares its question with %d others", len(question)-1)
	}
	if slow := q.take(t.Context(), &q.forked); len(slow) != maxForkedBids {
		t.Errorf("the forked streams get %d bids into a question", len(slow))
	}
}

func TestTheBatchesBehindAClearedCheckpointCostThePeersNothing(t *testing.T) {
	q := newBidQueue()
	isCleared := false
	var passed []uint32
	for index := range uint32(5) {
		q.add(pendingBid{
			bid:      wire.Bid{Stream: chain.Stream{Host: "web"}, Position: chain.Position{Epoch: 1, Index: index}},
			isNeeded: func() bool { return !isCleared || index == 3 },
			decide:   func(bool) { passed = append(passed, index) },
		})
	}

	first := q.take(t.Context(), &q.ordinary)
	if asked := decideUnneeded(first); len(asked) != 1 || asked[0].bid.Position.Index != 0 {
		t.Fatalf("the first question has %d bids, and should have only the checkpoint", len(asked))
	}
	isCleared = true
	q.finish(first)

	asked := decideUnneeded(q.take(t.Context(), &q.ordinary))
	if len(asked) != 1 || asked[0].bid.Position.Index != 3 {
		t.Errorf("the second question has %d bids, and should have only the batch that is in doubt itself", len(asked))
	}
	if !slices.Equal(passed, []uint32{1, 2, 4}) {
		t.Errorf("the batches %v have passed without a question", passed)
	}
}
