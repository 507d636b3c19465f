package repair

import (
	"context"
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file asks the peers about bids, which only unmarked epochs have (R37). A bid waits for its stream's turn in the bidQueue,
// and is then open in the ballotBox. Each peer has a goroutine of its own that asks it about
// the open bids, so a peer that stalls holds up no question to another.

// IsSure reports whether no offer at all needs a peer check.
func (r *Repairer) IsSure() bool {
	p := r.published.Load()
	return p.probation.Lacking.IsNone() && p.view.IsSure() && p.losses == r.holder.Losses()
}

// NeedsPeerCheck reports whether a bid must pass CheckWithPeers before it gets a receipt.
func (r *Repairer) NeedsPeerCheck(bid *wire.Bid) bool {
	p := r.published.Load()
	if p.losses != r.holder.Losses() || mayOverruleLateSave(bid, p.probation.Lacking) {
		return true
	}
	return p.view.NeedsPeerCheck(bid.Stream, bid.Position, bid.Seq)
}

// mayOverruleLateSave reports whether a bid could take the numbers of a batch that a receipt of
// this server's lost disk has helped to save (R36). The frontier was drawn before such a save, and
// does not show it. Only a checkpoint can reach into the past, and a life's first has none.
func mayOverruleLateSave(bid *wire.Bid, lacking catchup.Lives) bool {
	return bid.Position.Index == 0 && bid.Position.Epoch > 1 && lacking.Has(bid.Stream)
}

// A pendingBid waits for its peer check.
type pendingBid struct {
	bid      wire.Bid
	isNeeded func() bool
	decide   func(hasPassed bool)

	refuted bool // set once it has been decided, if four peers have objected
}

// CheckWithPeers asks the peers whether they hold a rival to bid (R16). It later calls decide,
// with true if six have said that they do not. By then the holder has any cut above the bid that
// those peers have. It reports false, and never calls decide, if too many bids of that stream are waiting.
//
// Nobody is asked if isNeeded reports false when the bid's turn has come. A server that has just
// returned to a busy fleet gets several batches of each host before that host's checkpoint is
// cleared, and only the checkpoint is worth six peers' time.
func (r *Repairer) CheckWithPeers(bid wire.Bid, isNeeded func() bool, decide func(hasPassed bool)) bool {
	return r.bids.add(pendingBid{bid: bid, isNeeded: isNeeded, decide: decide})
}

// openBids puts the bids of one lane before the peers, as their turns come.
func (r *Repairer) openBids(ctx context.Context, l *lane) {
	for {
		pending := r.bids.take(ctx, l)
		if pending == nil {
			return
		}
		deadline := time.Now().Add(peerCheckTimeout)
		var opened []*ballot
		for _, bids := range byStream(pending) {
			needed := decideUnneeded(bids)
			if len(needed) == 0 {
				r.bids.finish(bids)
			}
			opened = append(opened, newBallots(bids, needed, deadline)...)
		}
		r.ballots.add(opened)
		if !sleep(ctx, l.rest) {
			return
		}
	}
}

// byStream divides bids, of which those of each stream are side by side.
func byStream(pending []pendingBid) (streams [][]pendingBid) {
	first := 0
	for i := range pending {
		isLastOfStream := i+1 == len(pending) || pending[i+1].bid.Stream != pending[i].bid.Stream
		if isLastOfStream {
			streams = append(streams, pending[first:i+1])
			first = i + 1
		}
	}
	return streams
}

// decideUnneeded passes the bids that no longer need their check, and returns the others.
func decideUnneeded(pending []pendingBid) (needed []*pendingBid) {
	for i := range pending {
		if pending[i].isNeeded() {
			needed = append(needed, &pending[i])
		} else {
			pending[i].decide(true)
		}
	}
	return needed
}

// canvass asks one peer about the open bids that it has not answered, until ctx ends. An answer
// that breaks off says nothing. It is not asked for again as such: the next question has
// whichever bids are open by then, and none is open for longer than peerCheckTimeout.
func (r *Repairer) canvass(ctx context.Context, peer int) {
	for {
		asked := r.ballots.awaitUnanswered(ctx, peer)
		if asked == nil {
			return
		}
		objections, err := r.askRivals(ctx, peer, asked)
		if err != nil {
			sleep(ctx, restAfterFailedCheck)
			continue
		}
		r.announce(r.ballots.count(peer, asked, objections))
	}
}

// askRivals returns, for each of some bids, whether a peer objects to it.
func (r *Repairer) askRivals(ctx context.Context, peer int, asked []*ballot) ([]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
	defer cancel()
	question := new(wire.AskRivals)
	for _, b := range asked {
		question.Bids = append(question.Bids, b.pending.bid)
	}
	objections := make([]bool, len(asked))
	last := -1
	err := r.ask(ctx, peer, question, func(f wire.Frame) error {
		var m wire.Objection
		if err := f.Decode(&m); err != nil {
			return err
		}
		if m.Bid <= last || m.Bid >= len(asked) {
			return errors.New("objects to what was not asked")
		}
		last = m.Bid
		objections[m.Bid] = true
		return ctx.Err()
	})
	return objections, err
}

// putOffOverdueBids ends the bids that have had neither six peers for them nor four against in time.
func (r *Repairer) putOffOverdueBids(ctx context.Context) {
	for sleep(ctx, overdueBidsEvery) {
		r.announce(r.ballots.closeOverdue(time.Now()))
	}
}

// announce decides bids whose ballots have been closed, and ends the turns that are then over.
func (r *Repairer) announce(closed []*ballot) {
	for _, b := range closed {
		b.pending.refuted = b.isRefuted()
		b.pending.decide(b.hasPassed())
		undecided := b.turn.undecided.Add(-1)
		if undecided == 0 {
			r.bids.finish(b.turn.bids)
		}
	}
}
