package repair

import (
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file notices that peers keep epochs which this server has cut. If a legal hold covers
// those, the server suspends its cut, and they are then repaired like any others. So are those that its cut only hides (R33).

// keepers has, for each peer, the lives that its last whole list showed below this server's cuts.
// That is nil while it is not known.
type keepers [disperse.Servers]atomic.Pointer[map[chain.Stream]bool]

// mayBeKeptByFour reports whether enough peers for a repair may have epochs below a life's cut.
//
// A peer that has not been heard since the start counts, so a restart does not end the doubt while a keeper is
// away. One that has gone since does not count unless it listed some, since no host can save anything there.
func (r *Repairer) mayBeKeptByFour(life chain.Stream) bool {
	count := 0
	for peer := range disperse.Everyone.Without(r.index).All() {
		if lives := r.keepers[peer].Load(); lives == nil || (*lives)[life] {
			count++
		}
	}
	return count >= disperse.Needed
}

// keepable returns the epochs of a stream that are compared with the peers'.
func (r *Repairer) keepable(stream chain.Stream) chain.Range {
	epochs := r.holder.Keepable(stream)
	if cutAt := r.holder.Cut(stream).FirstKept(); epochs.First < cutAt && !r.mayBeKeptByFour(stream) {
		epochs.First = cutAt
	}
	return epochs
}

// ErasedOnHold counts the lives whose cut is suspended, and of which four peers may still have more.
func (r *Repairer) ErasedOnHold(isSuspended func(chain.Stream) bool) (count int) {
	for life := range r.published.Load().view.UnsettledStreams() {
		if isSuspended(life) && r.keepable(life).First < r.holder.Cut(life).FirstKept() {
			count++
		}
	}
	return count
}

// isListedBelowCut reports whether a peer has epochs of a life that lie below this server's cut.
func (r *Repairer) isListedBelowCut(life chain.Stream, theirs []chain.Stretch) bool {
	// Epochs count from 1, so only a life that has a cut can pass. That bounds what a liar can have remembered.
	return len(theirs) > 0 && max(theirs[0].Epochs.First, 1) < r.holder.Cut(life).FirstKept()
}

// noteKeptBelowCuts is for a list that has been read, once the server has the peer's cluster files.
func (f *follower) noteKeptBelowCuts(isWhole bool) {
	r := f.repairer
	listed := f.belowCut
	if isWhole {
		r.keepers[f.peer].Store(&listed)
	} else {
		r.keepers[f.peer].Store(nil)
	}
	var lives []chain.Stream
	for life := range listed {
		if r.mayBeKeptByFour(life) {
			lives = append(lives, life)
		}
	}
	r.holder.ReviewCuts(lives)
}
