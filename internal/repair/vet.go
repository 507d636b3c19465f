package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	maxPendingBids = 1 << 16
	vetters        = 4
	vetTimeout     = 10 * time.Second
)

type pendingBid struct {
	wire.Bid
	decide func(*wire.Rival)
}

// Vet asks six or more peers whether they hold a rival to bid, and later calls
// decide with a validly signed one, or with nil. It reports false if too many
// bids are waiting.
func (r *Repairer) Vet(bid wire.Bid, decide func(*wire.Rival)) bool {
	select {
	case r.bids <- pendingBid{bid, decide}:
		return true
	default:
		return false
	}
}

// vetAll puts all waiting bids into one question.
func (r *Repairer) vetAll(ctx context.Context) {
	for {
		var pending []pendingBid
		select {
		case <-ctx.Done():
			return
		case first := <-r.bids:
			pending = append(pending, first)
		}
		for more := true; more && len(pending) < wire.MaxBids; {
			select {
			case next := <-r.bids:
				pending = append(pending, next)
			default:
				more = false
			}
		}
		for !r.vet(ctx, pending) {
			if !sleep(ctx, heartbeat) {
				return
			}
		}
	}
}

func (r *Repairer) vet(ctx context.Context, pending []pendingBid) bool {
	question := new(wire.AskRivals)
	for i := range pending {
		question.Bids = append(question.Bids, pending[i].Bid)
	}
	ctx, cancel := context.WithTimeout(ctx, vetTimeout)
	defer cancel()
	rivals, answered := poll(ctx, r.responsive(), Witnesses, func(ctx context.Context, peer int) (map[int]*wire.Rival, error) {
		found, err := r.askRivals(ctx, peer, question)
		r.noteAnswer(peer, err)
		return found, err
	})
	if answered.Len() < Witnesses {
		return false
	}
	for i := range pending {
		var rival *wire.Rival
		for peer := range answered.All() {
			if found := rivals[peer][i]; found != nil {
				rival = found
			}
		}
		pending[i].decide(rival)
	}
	return true
}

func (r *Repairer) askRivals(ctx context.Context, peer int, question *wire.AskRivals) (map[int]*wire.Rival, error) {
	found, last := map[int]*wire.Rival{}, -1
	return found, r.Client.Ask(ctx, peer, question, func(f wire.Frame) error {
		var m wire.Refuted
		if err := f.Decode(&m); err != nil {
			return err
		}
		if m.Bid <= last || m.Bid >= len(question.Bids) {
			return errors.New("refutes what was not asked")
		}
		// An honest peer may hold a badly signed header, so that is no lie.
		if last = m.Bid; Refutes(r.Client.Cluster(), &m.Rival, &question.Bids[m.Bid]) {
			m.Rival.Checkpoint = slices.Clone(m.Rival.Checkpoint)
			found[m.Bid] = &m.Rival
		}
		return ctx.Err()
	})
}

// Refutes reports whether rival is validly signed by the bidding host and
// cannot be in one chain with bid.
func Refutes(cluster *trust.Cluster, rival *wire.Rival, bid *wire.Bid) bool {
	c, err := chain.ParseCheckpoint(rival.Checkpoint)
	if err != nil || c.Stream() != bid.Stream {
		return false
	}
	hash, h := c.Hash(), rival.Header
	var clash bool
	switch {
	case c.Epoch == bid.Position.Epoch:
		clash = hash != bid.Checkpoint || h != nil && h.Index == bid.Position.Index && h.Fingerprint != bid.Hash
	case c.Epoch > bid.Position.Epoch:
		clash = c.FirstSeq < bid.Seq
	default:
		clash = c.FirstSeq > bid.Seq || h != nil && h.NextSeq() > bid.Seq
	}
	return clash && c.Verify(cluster, nil) == nil && (h == nil || h.SignedUnder(c, hash))
}
