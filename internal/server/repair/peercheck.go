package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A pendingBid waits for its peer check.
type pendingBid struct {
	bid      wire.Bid
	isNeeded func() bool
	decide   func(*wire.Rival)

	refuted bool // set once it has been decided, if a peer has shown a rival
}

// CheckWithPeers asks at least six peers whether they hold a rival to bid (R16). It
// later calls decide with a validly signed one, or with nil. By then the holder has any
// cut above the bid that those peers have. It reports false, and never calls decide, if
// too many bids of that stream are waiting.
//
// Nobody is asked if isNeeded reports false when the bid's turn has come. A server that has just
// returned to a busy fleet gets several batches of each host before that host's checkpoint is
// cleared, and only the checkpoint is worth six peers' time.
func (r *Repairer) CheckWithPeers(bid wire.Bid, isNeeded func() bool, decide func(*wire.Rival)) bool {
	return r.bids.add(pendingBid{bid: bid, isNeeded: isNeeded, decide: decide})
}

// checkBids puts the bids that wait in one lane into one question, again and again.
func (r *Repairer) checkBids(ctx context.Context, l *lane) {
	for {
		pending := r.bids.take(ctx, l)
		if pending == nil {
			return
		}
		needed := decideUnneeded(pending)
		for len(needed) > 0 && !r.decideBids(ctx, needed) {
			if !sleep(ctx, 2*heartbeat) {
				return
			}
		}
		r.bids.finish(pending)
		if !sleep(ctx, l.rest) {
			return
		}
	}
}

// decideUnneeded passes the bids that no longer need their check, and returns the others.
func decideUnneeded(pending []pendingBid) (needed []*pendingBid) {
	for i := range pending {
		if pending[i].isNeeded() {
			needed = append(needed, &pending[i])
		} else {
			pending[i].decide(nil)
		}
	}
	return needed
}

// decideBids reports false, and decides nothing, if fewer than six peers answer.
func (r *Repairer) decideBids(ctx context.Context, pending []*pendingBid) bool {
	question := new(wire.AskRivals)
	for i := range pending {
		question.Bids = append(question.Bids, pending[i].bid)
	}
	peers := r.peers &^ r.shunned.peers()
	if peers.Len() < catchup.Witnesses {
		peers = r.peers
	}

	ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
	defer cancel()
	rivals, answered := poll(ctx, peers, catchup.Witnesses, func(ctx context.Context, peer int) (map[int]*wire.Rival, error) {
		return r.askRivals(ctx, peer, question)
	})
	r.shunned.add(peers &^ answered)
	if answered.Len() < catchup.Witnesses {
		return false
	}

	for i := range pending {
		var rival *wire.Rival
		for peer := range answered.All() {
			if rivals[peer][i] != nil {
				rival = rivals[peer][i]
			}
		}
		pending[i].refuted = rival != nil
		pending[i].decide(rival)
	}
	return true
}

// askRivals returns the true rivals that one peer shows, by the place of their bid.
func (r *Repairer) askRivals(ctx context.Context, peer int, question *wire.AskRivals) (map[int]*wire.Rival, error) {
	found := map[int]*wire.Rival{}
	last := -1
	err := r.ask(ctx, peer, question, func(f wire.Frame) error {
		var m wire.Refuted
		if err := f.Decode(&m); err != nil {
			return err
		}
		if m.Bid <= last || m.Bid >= len(question.Bids) {
			return errors.New("refutes what was not asked")
		}
		last = m.Bid
		// An honest peer may hold a badly signed header, so showing one is no lie.
		if refutes(r.client.Cluster(), &m.Rival, &question.Bids[m.Bid]) {
			m.Rival.Checkpoint = slices.Clone(m.Rival.Checkpoint)
			found[m.Bid] = &m.Rival
		}
		return ctx.Err()
	})
	return found, err
}

// refutes reports whether what a peer shows is a validly signed rival to a bid.
func refutes(cluster *trust.Cluster, shown *wire.Rival, bid *wire.Bid) bool {
	checkpoint, err := chain.ParseCheckpoint(shown.Checkpoint)
	if err != nil {
		return false
	}
	evidence := conflict.Evidence{Checkpoint: checkpoint, Header: shown.Header}
	return evidence.Refutes(cluster, bid.Stream, bid.Part())
}
