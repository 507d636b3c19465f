package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file keeps a record that nobody can rebuild from being forgotten (R16).
//
// A thief can have a batch agreed whose shares are no codeword. All servers have then stored it, so none
// lists a vote, and a new disk cannot get it back. After enough new disks a rival could be agreed too.
// So the server copies the vote for each such record, as far as the life has room for votes. For the
// rest it abstains: it casts no vote in that life at all, and so none for a rival.

// unbrought collects the records that four peers have served alike in one visit, and that could not
// be rebuilt. It keeps the votes for the lowest, and only the extent of the others.
type unbrought struct {
	mu     sync.Mutex
	lowest []agree.Vote // in order
	others gap
}

// A gap is a part of a life. The zero value is empty.
type gap struct {
	firstEpoch uint32
	last       chain.Position
}

func (g gap) isEmpty() bool { return g == gap{} }

func (g gap) with(other gap) gap {
	if g.isEmpty() {
		return other
	}
	if other.isEmpty() {
		return g
	}
	g.firstEpoch = min(g.firstEpoch, other.firstEpoch)
	if other.last.Compare(g.last) > 0 {
		g.last = other.last
	}
	return g
}

// gapOf returns the extent of some votes, which are in order.
func gapOf(votes []agree.Vote) gap {
	if len(votes) == 0 {
		return gap{}
	}
	return gap{firstEpoch: votes[0].Position.Epoch, last: votes[len(votes)-1].Position}
}

func (u *unbrought) add(votes []agree.Vote) {
	u.mu.Lock()
	defer u.mu.Unlock()
	all := slices.Concat(u.lowest, votes)
	slices.SortFunc(all, func(a, b agree.Vote) int { return a.Position.Compare(b.Position) })
	all = slices.Compact(all)
	kept := min(len(all), agree.MaxOpenVotes)
	u.lowest = slices.Clone(all[:kept])
	u.others = u.others.with(gapOf(all[kept:]))
}

// mayLackVotesOf reports whether a visit has to look for such records. Nothing is agreed before the
// switch. After it an unmarked record may be, since a thief can leave the mark out (R37).
func (r *Repairer) mayLackVotesOf(stream chain.Stream) bool {
	if !r.client.Known().Agreement() {
		return false
	}
	return r.lacking().Has(stream) || !r.MayVote(stream)
}

// copyVotesOf is for a page that has ended.
func (r *Repairer) copyVotesOf(stream chain.Stream, u *unbrought) error {
	needed, err := r.neededOf(u.lowest)
	if err != nil {
		return err
	}
	room := min(len(needed), r.holder.RoomForVotes(stream))
	uncopied := u.others.with(gapOf(needed[room:]))
	if !uncopied.isEmpty() {
		isNew := r.abstentions.widen(stream, uncopied)
		if isNew {
			r.log.Warn("casting no votes in a life of which too many records cannot be rebuilt: its host may have been stolen", "stream", stream)
		}
	}
	return r.holder.CopyVotes(needed[:room])
}

// MayVote reports whether the server may cast a new vote in a life.
func (r *Repairer) MayVote(stream chain.Stream) bool {
	_, abstains := r.abstentions.gaps.Load(stream)
	return !abstains
}

// abstentions has the gap of each life in which the server casts no vote. It is not written down, since
// each start is a probation, whose comparison finds the same records again.
type abstentions struct {
	changing sync.Mutex // so that each offer can look at gaps without a lock
	gaps     sync.Map
}

func (a *abstentions) widen(stream chain.Stream, by gap) (isNew bool) {
	a.changing.Lock()
	defer a.changing.Unlock()
	before, isKnown := a.gaps.Load(stream)
	if isKnown {
		by = by.with(before.(gap))
	}
	a.gaps.Store(stream, by)
	return !isKnown
}

// reviewAbstentions ends each abstention once its gap is filled, cut or purged. Liars can make an honest
// host's unsaved batches look like junk, and that host must be able to go on once it has resent them.
func (r *Repairer) reviewAbstentions(ctx context.Context) {
	for sleep(ctx, reviewAbstentionsEvery) {
		for stream, g := range r.abstentions.gaps.Range {
			if r.hasClosed(stream.(chain.Stream), g.(gap)) {
				r.abstentions.gaps.CompareAndDelete(stream, g)
			}
		}
	}
}

func (r *Repairer) hasClosed(stream chain.Stream, g gap) bool {
	keepable := r.holder.Keepable(stream)
	if !keepable.Has(g.last.Epoch) {
		return true // a purged life is revoked, so no vote is cast in it anyway
	}
	own, err := r.holder.Stretches(stream)
	return err == nil && catchup.HoldsUnbroken(own, max(g.firstEpoch, keepable.First), g.last)
}
