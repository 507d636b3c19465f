package repair

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// young is the age below which it makes no difference to expiry whether repaired
// data is dated by seven servers or by this one.
const young = time.Hour

// A survey is what the peers say of one epoch.
type survey struct {
	holders  []int        // those with something in the wanted indexes, best first
	slow     disperse.Set // those that may be up but were not waited for
	doubtful bool
	received int64 // R14: the fourth earliest of seven times, or zero
}

// survey asks the peers for their outlines.
func (r *Repairer) survey(ctx context.Context, claim *wire.Listed, wanted chain.Range, peers disperse.Set, enough int) survey {
	ctx, cancel := context.WithTimeout(ctx, outlineTimeout)
	defer cancel()
	outlines, answered := poll(ctx, peers, enough, func(ctx context.Context, peer int) (o *chain.Outline, err error) {
		_, err = r.askList(ctx, peer, &wire.AskOutlines{Stream: claim.Stream, Epochs: chain.Only(claim.Outline.Epoch)}, func(l *wire.Listed) error {
			if o != nil {
				return errors.New("two outlines of one epoch")
			}
			o = &l.Outline
			return nil
		})
		r.noteAnswer(peer, err)
		return o, err
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.rank(&outlines, wanted)
	s.slow = r.peers &^ answered
	for peer := range answered.All() {
		s.doubtful = s.doubtful || r.followers[peer].state != chain.Ready
	}
	return s
}

// surveyFromLists saves asking nine peers about each of many thousand epochs:
// after a stall, their lists have just said the same. It reports false if they
// do not say enough.
func (r *Repairer) surveyFromLists(claim *wire.Listed) (survey, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var outlines [disperse.Servers]*chain.Outline
	var wanted chain.Range
	for peer, h := range r.untried[keyOf(claim)] {
		if h != nil {
			outlines[peer] = &h.Outline
		}
		if h != nil && &h.Listed == claim {
			wanted = h.lack.Indexes
		}
	}
	s := r.rank(&outlines, wanted)
	if len(s.holders) < disperse.Needed {
		return s, false
	}
	return s, s.received != 0 || !slices.ContainsFunc(s.holders, func(peer int) bool {
		return r.Now().Sub(time.UnixMicro(outlines[peer].Received)) > young
	})
}

// rank orders the holders: the fullest first, suspects last, and otherwise at
// random, to spread the work. The caller holds r.mu.
func (r *Repairer) rank(outlines *[disperse.Servers]*chain.Outline, wanted chain.Range) (s survey) {
	var times []int64
	var rank [disperse.Servers]uint64
	for peer, o := range outlines {
		if o == nil {
			continue
		}
		for _, span := range o.Spans {
			if span.Indexes.Overlaps(wanted) {
				rank[peer] += length(chain.Range{First: max(span.Indexes.First, wanted.First), Last: min(span.Indexes.Last, wanted.Last)})
			}
		}
		if rank[peer] == 0 {
			continue
		}
		s.holders, times = append(s.holders, peer), append(times, o.Received)
		if rank[peer] = min(rank[peer], length(wanted)); time.Since(r.followers[peer].suspect) < suspectFor {
			rank[peer] = 0
		}
	}
	rand.Shuffle(len(s.holders), func(i, j int) { s.holders[i], s.holders[j] = s.holders[j], s.holders[i] })
	slices.SortStableFunc(s.holders, func(a, b int) int { return cmp.Compare(rank[b], rank[a]) })
	s.received, _ = chain.WitnessedTime(times)
	return s
}

func keyOf(l *wire.Listed) epochKey { return epochKey{l.Stream, l.Outline.Epoch} }

// note records a peer's hole as untried. The caller holds r.mu.
func (r *Repairer) note(peer int, h *hole) {
	holes := r.untried[keyOf(&h.Listed)]
	holes[peer] = h
	r.untried[keyOf(&h.Listed)] = holes
}

// tick takes a hole off that record. If it was filled, so are those of the peers
// that claimed the same. The caller holds r.mu.
func (r *Repairer) tick(h *hole) {
	key := keyOf(&h.Listed)
	holes := r.untried[key]
	for peer, other := range holes {
		if other == h || other != nil && h.outcome.filled && slices.Equal(other.Outline.Spans, h.Outline.Spans) {
			other.moot, holes[peer] = other != h, nil
			r.followers[peer].behind -= other.lack.Entries
			other.lack.Entries = 0
		}
	}
	if r.untried[key] = holes; holes == [disperse.Servers]*hole{} {
		delete(r.untried, key)
	}
}
