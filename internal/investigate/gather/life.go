package gather

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
)

// A life is the gathering of one stream. First vet decides whose statements to go by.
// Then walk sweeps the epochs that they point to, and the outlet passes those on.
type life struct {
	*gathering
	stream chain.Stream

	// Chunks learn these from each other.
	known     atomic.Pointer[chain.Checkpoint] // shortens the checking of the next
	entrySize atomic.Int64                     // the memory that an entry takes, lately

	detoured int // epochs that were added to the walk on a word that did not bear checking
}

func (g *gathering) gatherLife(ctx context.Context, number uint32) error {
	l := &life{gathering: g, stream: chain.Stream{Host: g.Host, Life: number}}
	l.entrySize.Store(firstGuess)
	v, err := l.vet(ctx, g.panel, maxUnchecked)
	if err != nil {
		return err
	}
	g.relyOn(&v)
	holders := v.holders(number)
	if !v.needed(holders) {
		return nil
	}

	// What the slowest of the holders does not have yet may still be on its way.
	nearlyAll := func(claimants disperse.Set) bool { return claimants.Len() >= min(disperse.Quorum, holders.Len()) }
	out := &outlet{life: l, liveFrom: v.head(number, nearlyAll), blank: judge.Blank{Life: number, Turnout: judge.Full}}
	began := time.Now()
	if err := (&walk{life: l, statements: &v, out: out}).run(ctx); err != nil {
		return err
	}
	if !out.anySigned {
		l.accountForNothing(&v, began)
	}
	return out.close(ctx)
}

// accountForNothing is for a life in which nothing signed was found. An honest server may
// hold a life that was never saved, and liars choose how long the search for it takes. So
// the search is not held against those who claim to hold some of it: they are examined.
//
// A life that has expired leaves nothing to examine. Its time is held against those who
// name it if they are too few to be sure of it.
func (l *life) accountForNothing(v *view, began time.Time) {
	holders := v.holders(l.stream.Life)
	for server := range holders.All() {
		if v.answers[server].life(l.stream.Life).Epochs.Last > 0 {
			l.examineSoon(only(server))
		} else if !backed(holders) {
			l.waste(only(server), began)
		}
	}
}
