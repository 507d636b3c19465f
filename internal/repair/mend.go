package repair

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// mend refills what this server's own disk has lost, as reads and the scrub
// find it. The server is behind until each loss has been tried once.
func (r *Repairer) mend(ctx context.Context) {
	retryAt := map[store.Damage]time.Time{}
	for alive := true; alive; alive = sleep(ctx, heartbeat) {
		var due []store.Damage
		next, fresh := map[store.Damage]time.Time{}, false
		for _, d := range r.Holder.Damaged() {
			at, tried := retryAt[d]
			if fresh = fresh || !tried; time.Now().After(at) {
				due, at = append(due, d), time.Now().Add(silentAfter)
			}
			next[d] = at
		}
		retryAt = next
		r.setMending(fresh)
		var workers errgroup.Group
		var unheard atomic.Bool
		workers.SetLimit(workersPerPeer)
		for _, d := range due {
			workers.Go(func() error {
				healed, err := r.mendOne(ctx, d)
				if healed {
					r.Holder.Healed(d)
				}
				unheard.CompareAndSwap(false, err != nil)
				return nil
			})
		}
		if workers.Wait(); unheard.Load() {
			clear(retryAt) // not yet a real try
		}
		r.setMending(unheard.Load())
	}
}

func (r *Repairer) setMending(mending bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mending = mending
}

func (r *Repairer) mendOne(ctx context.Context, d store.Damage) (healed bool, err error) {
	if err := r.Holder.Forget(d); err != nil {
		return false, err
	}
	if d.Stream == (chain.Stream{}) {
		err := r.rewind(d.Since)
		return err == nil, err
	}
	listing, cancel := context.WithTimeout(ctx, headsTimeout)
	defer cancel()
	claims, answered := poll(listing, r.peers, Witnesses, func(ctx context.Context, peer int) ([]*wire.Listed, error) {
		return r.askLacking(ctx, peer, d.Stream, d.Epochs)
	})
	if answered.Len() < Witnesses {
		return false, errors.New("too few peers answer")
	}
	holders := map[uint32]int{}
	for peer := range answered.All() {
		for _, l := range claims[peer] {
			holders[l.Outline.Epoch]++
		}
	}
	silent := r.peers.Len() - answered.Len()
	healed = true
	for peer := range answered.All() {
		for _, l := range claims[peer] {
			if n := holders[l.Outline.Epoch]; n < disperse.Needed {
				healed = healed && n+silent < disperse.Needed
			} else if o := r.fill(ctx, l, false); !o.filled && o.hopeful {
				healed = false
			}
		}
	}
	return healed && ctx.Err() == nil, nil
}

// askLacking returns a peer's outlines of those epochs of which it claims more
// than is held here.
func (r *Repairer) askLacking(ctx context.Context, peer int, stream chain.Stream, epochs chain.Range) (lacking []*wire.Listed, err error) {
	next, spans := uint64(epochs.First), 0
	_, err = r.askList(ctx, peer, &wire.AskOutlines{Stream: stream, Epochs: epochs}, func(l *wire.Listed) error {
		if l.Stream != stream || uint64(l.Outline.Epoch) < next || l.Outline.Epoch > epochs.Last || spans > maxHoleSpans {
			return errors.New("lists what was not asked for")
		}
		next = uint64(l.Outline.Epoch) + 1
		lack, err := r.Holder.Lacks(l, true)
		if lack.Some {
			lacking, spans = append(lacking, l), spans+len(l.Outline.Spans)
		}
		return err
	})
	return lacking, err
}
