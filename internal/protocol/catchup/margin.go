package catchup

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file decides whether the server counts towards the operator's margin (R24).
//
// The frontier covers what was saved before the round began. The margin needs more: a batch
// that this server has missed since is on only four honest servers, and one new disk loses it.
//
// The invariant is this. If a view is ready and counts no stream as unsettled, the server holds
// every batch that was saved before the view's ComparedAt.
//
// Four honest peers hold such a batch (see Witnesses). Each of them either has a list that was
// asked for since, and that puts the batch's epoch in doubt, or is taken to put everything in
// doubt. So mayLackSaved finds four doubters. Its one exception is junk, and that takes a whole
// answer from each of them, about all that its latest list shows. The batch would have passed.

// unsettledStreams yields the streams of which the server may lack something that was saved before
// some peers were asked for their latest lists.
func (t *Tracker) unsettledStreams(listers disperse.Set) iter.Seq[chain.Stream] {
	return func(yield func(chain.Stream) bool) {
		for stream := range t.frontier {
			// Junk from the peers that were heard says nothing of what the others hold.
			isExcused := t.lags[stream].lacksOnlyJunk() && unheard(listers) == 0
			if !isExcused && !yield(stream) {
				return
			}
		}
		if !t.hasWitnesses {
			return
		}
		for stream, l := range t.lags {
			if l.mayLackSaved(listers) && !t.isUnsettled(stream) && !yield(stream) {
				return
			}
		}
	}
}

// mayLackSaved reports whether the server may lack something of a stream that was saved before
// some peers were asked for their latest lists. Nothing is assumed about the other peers.
func (l *lag) mayLackSaved(listers disperse.Set) bool {
	unknown := unheard(listers)
	if unknown == 0 {
		return l.isBehind() && !l.lacksOnlyJunk()
	}
	// Each of four doubters is either a lister or unknown.
	if unknown >= disperse.Needed || l.isBehind() {
		return true
	}
	doubters := l.doubters & listers
	if doubters.Len()+unknown < disperse.Needed {
		return false
	}
	// Junk from these peers proves nothing, since the others may have the shares that are missing.
	var doubts [disperse.Servers]Ranges
	for peer := range doubters.All() {
		doubts[peer] = l.claims[peer].firmDoubts()
	}
	return len(AtLeast(disperse.Needed-unknown, doubts[:]...)) > 0
}

// lacksOnlyJunk reports whether a stream is behind, but only in epochs that were served by
// every peer that claims them, and did not pass the checks. A saved batch always passes, so
// those were never saved, and waiting would not bring them.
func (l *lag) lacksOnlyJunk() bool {
	if l == nil || !l.isBehind() {
		return false
	}
	pass := l.attempt.finished
	if pass == nil {
		return false
	}
	for peer := range l.doubters.All() {
		claim := l.claims[peer]
		unserved := claim.Doubts.Within(l.wanted).Without(pass.junkIn(peer, claim))
		if len(unserved) > 0 {
			return false
		}
	}
	return true
}

// junkIn returns the epochs of a peer's latest claim that the pass has shown to be junk. An epoch
// of which the peer has got more since is not among them: what is new may have been saved.
func (p *Pass) junkIn(peer int, latest *Claim) Ranges {
	examined := p.claims[peer]
	if examined == nil {
		return nil
	}
	served := p.junk.Within(p.doubts[peer])
	if latest.isOfSameListAs(examined) {
		return served
	}
	return served.Within(latest.unchangedSince(examined))
}

// comparedAt returns the latest time for which the margin's invariant holds.
//
// That is when the oldest list was asked for. But a liar can be slow with its list for ever,
// so the oldest lists are left out for as long as the others suffice.
func (t *Tracker) comparedAt(listers disperse.Set) time.Duration {
	if listers == 0 {
		return 0
	}
	oldestFirst := slices.SortedFunc(listers.All(), func(a, b int) int {
		return cmp.Compare(t.peers[a].askedAt, t.peers[b].askedAt)
	})
	for len(oldestFirst) > Witnesses {
		listers &^= disperse.Set(0).With(oldestFirst[0])
		if t.mayLackAnySaved(listers) || t.mayLackAwaited(listers) {
			break
		}
		oldestFirst = oldestFirst[1:]
	}
	return t.peers[oldestFirst[0]].askedAt
}

func (t *Tracker) mayLackAnySaved(listers disperse.Set) bool {
	for _, l := range t.lags {
		if l.mayLackSaved(listers) {
			return true
		}
	}
	return false
}

// Awaited is what a peer's missing remote objects had, and this server may lack. The zero value says that there is nothing.
type Awaited struct {
	Doubts map[chain.Stream]Ranges
	// IsUnknown means that it may be anything.
	IsUnknown bool
}

// mayLackAwaited reports whether the server may lack something saved that some of these peers await.
//
// One mistyped name can hide the objects of seven servers at once, and then no four put a saved batch in doubt.
// So for the margin a peer's doubts include what it awaits, and one that cannot say what that is counts
// as not heard. Nothing is fetched for such doubts. A liar gains no more by them than by silence.
func (t *Tracker) mayLackAwaited(listers disperse.Set) bool {
	known := t.knowingWhatTheyAwait(listers)
	if known != listers && (known.Len() < Witnesses || t.mayLackAnySaved(known)) {
		return true
	}
	for range t.lackingAwaited(known) {
		return true
	}
	return false
}

func (t *Tracker) knowingWhatTheyAwait(listers disperse.Set) (known disperse.Set) {
	for peer := range listers.All() {
		if !t.peers[peer].inObjects.IsUnknown {
			known = known.With(peer)
		}
	}
	return known
}

// lackingAwaited yields the awaited streams of which four peers could put one epoch in doubt, some more than once.
func (t *Tracker) lackingAwaited(listers disperse.Set) iter.Seq[chain.Stream] {
	return func(yield func(chain.Stream) bool) {
		for peer := range listers.All() {
			for stream := range t.peers[peer].inObjects.Doubts {
				if t.couldFourHoldOrAwait(stream, listers) && !yield(stream) {
					return
				}
			}
		}
	}
}

// awaitedToLookUp returns the streams that are worth a read of the disk, to see whether it has what the peers await.
func (t *Tracker) awaitedToLookUp(listers disperse.Set) map[chain.Stream]bool {
	known := t.knowingWhatTheyAwait(listers)
	if known.Len() < Witnesses {
		return nil
	}
	streams := map[chain.Stream]bool{}
	for stream := range t.lackingAwaited(known) {
		streams[stream] = true
	}
	return streams
}

// couldFourHoldOrAwait reports whether four peers could put one epoch of a stream in doubt, if their
// objects were back. Nothing is assumed about those that are not among the listers.
func (t *Tracker) couldFourHoldOrAwait(stream chain.Stream, listers disperse.Set) bool {
	needed := disperse.Needed - unheard(listers)
	if needed < 1 {
		return true
	}
	l := t.lags[stream]
	var doubts [disperse.Servers]Ranges
	for peer := range listers.All() {
		doubts[peer] = t.peers[peer].inObjects.Doubts[stream]
		if l != nil && l.doubters.Has(peer) {
			doubts[peer] = doubts[peer].With(l.claims[peer].firmDoubts()...)
		}
	}
	return len(AtLeast(needed, doubts[:]...)) > 0
}
