package repair

import (
	"maps"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file notices that peers keep epochs for a legal hold which this server has erased (R33).
//
// A server never fetches below its own cut, so no comparison shows that it lacks them. It must
// still not count as one of their holders, or the operator would wipe the disks that have them.

// keepers remembers which of those lives each peer has listed.
type keepers struct {
	mu         sync.Mutex
	byLife     map[chain.Stream]disperse.Set
	outOfTouch disperse.Set // the peers that have failed since their last whole list, or have given none
	lacking    int
}

func newKeepers(self int) *keepers {
	return &keepers{byLife: map[chain.Stream]disperse.Set{}, outOfTouch: disperse.Everyone.Without(self)}
}

// mayBeKeptByEnough reports whether the peers may keep enough of a life's epochs for a rebuild.
//
// Peers that are out of touch may keep them too, so a restart does not end the doubt while a keeper is
// away. A false claim takes four peers that lie or are away, which is more than the margin.
func mayBeKeptByEnough(listing, outOfTouch disperse.Set) bool {
	return listing != 0 && (listing|outOfTouch).Len() >= disperse.Needed
}

// noteList replaces what a peer keeps. A list that was not read to its end can only add to that.
func (k *keepers) noteList(peer int, lives map[chain.Stream]bool, isWhole bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.outOfTouch = k.outOfTouch.With(peer)
	if isWhole {
		k.outOfTouch = k.outOfTouch.Without(peer)
		for life, listing := range k.byLife {
			k.byLife[life] = listing.Without(peer)
		}
	}
	for life := range lives {
		k.byLife[life] = k.byLife[life].With(peer)
	}
	k.count()
}

func (k *keepers) noteOutOfTouch(peer int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.outOfTouch.Has(peer) {
		k.outOfTouch = k.outOfTouch.With(peer)
		k.count()
	}
}

func (k *keepers) count() {
	k.lacking = 0
	for life, listing := range k.byLife {
		if listing == 0 {
			delete(k.byLife, life)
		}
		if mayBeKeptByEnough(listing, k.outOfTouch) {
			k.lacking++
		}
	}
}

// ErasedOnHold counts the lives of which this server has erased epochs that its peers keep for a legal hold.
func (r *Repairer) ErasedOnHold() int {
	r.keepers.mu.Lock()
	defer r.keepers.mu.Unlock()
	return r.keepers.lacking
}

// isListedBelowCut reports whether a peer has epochs of a life that lie below this server's cut.
func (r *Repairer) isListedBelowCut(life chain.Stream, theirs []chain.Stretch) bool {
	// Epochs count from 1, so only a life that has a cut can pass. That bounds what a liar can have remembered.
	return len(theirs) > 0 && max(theirs[0].Epochs.First, 1) < r.holder.Keepable(life).First
}

// noteKeptOnHold is for a list that has been read, once the server has the peer's cluster files.
func (f *follower) noteKeptOnHold(isWhole bool) {
	r := f.repairer
	maps.DeleteFunc(f.belowCut, func(life chain.Stream, _ bool) bool {
		return r.hasCutWhatIsHeld == nil || !r.hasCutWhatIsHeld(life)
	})
	r.keepers.noteList(f.peer, f.belowCut, isWhole)
}
