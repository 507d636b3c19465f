package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file keeps a record that nobody can rebuild from being forgotten (R16).
//
// A thief can have a batch agreed whose shares are no codeword. All servers have then stored it, so none
// lists a vote, and a new disk cannot get it back. After enough new disks a rival could be agreed too.
// So the server copies the vote for each such record, as far as the life has room for votes.
//
// If more remain, it abstains: it casts no vote in that life at all. That cannot stand in for the votes, since
// the next new disk could not copy it. So the server also stays a fault for that life, until it holds those
// records, or they are cut, or the life is revoked and can have nothing more agreed.

// unbrought collects the records that four peers have served alike in one visit, and that could not
// be rebuilt. It keeps the votes for the lowest, and only the extent of the others.
type unbrought struct {
	mu     sync.Mutex
	lowest []agree.Vote // in order
	others gap
	// enrollment is that of an agreed checkpoint of the life.
	enrollment *trust.Enrollment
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

func (u *unbrought) add(votes []agree.Vote, enrollment *trust.Enrollment) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.enrollment = cmp.Or(u.enrollment, enrollment)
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
	if !uncopied.isEmpty() && !r.isRevoked(u.enrollment) {
		isNew := r.abstentions.widen(stream, abstention{gap: uncopied, enrollment: u.enrollment})
		if isNew {
			r.log.Warn("too many records of a life cannot be rebuilt, so its host may have been stolen: it stays unsettled until it is revoked", "stream", stream)
		}
	}
	return r.holder.CopyVotes(needed[:room])
}

func (r *Repairer) isRevoked(e *trust.Enrollment) bool {
	return e != nil && r.holder.IsRefused(e, r.client.Cluster())
}

// MayVote reports whether the server may cast a new vote in a life.
func (r *Repairer) MayVote(stream chain.Stream) bool {
	if !r.abstentions.wereEverAny.Load() {
		return true
	}
	_, abstains := r.abstentions.ofLives.Load(stream)
	return !abstains
}

// An abstention says for what a server has had no room for votes in one life.
type abstention struct {
	gap        gap
	enrollment *trust.Enrollment // nil if no peer has served a checkpoint
}

// abstentions are not written down, since each start is a probation, whose comparison finds the same records again.
type abstentions struct {
	widening sync.Mutex // each offer looks at ofLives without it
	ofLives  sync.Map   // an abstention for each chain.Stream that has one
	// wereEverAny saves each vote the look at ofLives, nearly everywhere.
	wereEverAny atomic.Bool
}

func (a *abstentions) widen(stream chain.Stream, by abstention) (isNew bool) {
	a.widening.Lock()
	defer a.widening.Unlock()
	a.wereEverAny.Store(true)
	found, isKnown := a.ofLives.Load(stream)
	if isKnown {
		before := found.(abstention)
		by = abstention{gap: by.gap.with(before.gap), enrollment: cmp.Or(before.enrollment, by.enrollment)}
	}
	a.ofLives.Store(stream, by)
	return !isKnown
}

func (a *abstentions) lives() (streams []chain.Stream) {
	for stream := range a.ofLives.Range {
		streams = append(streams, stream.(chain.Stream))
	}
	return streams
}

// reviewAbstentions ends those that are no longer needed. Liars can make an honest host's
// unsaved batches look like junk, and that host must be able to go on once it has resent them.
func (r *Repairer) reviewAbstentions(ctx context.Context) {
	for sleep(ctx, reviewAbstentionsEvery) {
		for stream, a := range r.abstentions.ofLives.Range {
			if r.mayEnd(stream.(chain.Stream), a.(abstention)) {
				r.abstentions.ofLives.CompareAndDelete(stream, a)
			}
		}
	}
}

func (r *Repairer) mayEnd(stream chain.Stream, a abstention) bool {
	keepable := r.holder.Keepable(stream)
	if !keepable.Has(a.gap.last.Epoch) || r.isRevoked(a.enrollment) {
		return true
	}
	own, err := r.holder.Stretches(stream)
	return err == nil && catchup.HoldsUnbroken(own, max(a.gap.firstEpoch, keepable.First), a.gap.last)
}
