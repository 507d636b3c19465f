package catchup

import (
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A View is what a Tracker concludes at one moment. It is never changed, so any
// number of goroutines may read it.
type View struct {
	State chain.State
	// BehindEntries estimates what is still to be fetched.
	BehindEntries uint64
	// Unrepaired counts the epochs that the server has tried and failed to get. A
	// stream whose holders may be among the peers that are away counts as one.
	Unrepaired uint64
	// Unsettled counts the streams of which it may lack something that it once
	// acknowledged. While there are any, no other server's disk should be touched.
	Unsettled uint64

	mayHaveForgotten bool
	frontier         map[chain.Stream]head
	behindHosts      map[string]bool
}

// View returns the tracker's conclusions.
//
// A server is ready when it has heard six peers in this round, and no hole and no
// stream of the frontier keeps it back (R24). A stream that does not keep the server
// back, and is not level either, is marked by itself: see StateFor.
func (t *Tracker) View() *View {
	v := &View{
		State:            chain.Ready,
		mayHaveForgotten: t.mayHaveForgotten,
		frontier:         maps.Clone(t.frontier),
		behindHosts:      map[string]bool{},
	}

	for stream, h := range t.holes {
		_, inFrontier := t.frontier[stream]
		if keepsServerBack(inFrontier, t.tried[stream]) {
			v.State = chain.CatchingUp
		}
		if t.tried[stream] {
			v.Unrepaired += h.unrepairedEpochs(inFrontier)
		}
		if h.isRecheck && !inFrontier {
			continue
		}
		// An operator waits for this figure to fall to zero before touching another
		// server, so it stays up for as long as any epoch has not been tried at all.
		if !h.isSetAside() || h.failedExams == 0 {
			v.BehindEntries += believedEntries(t.claimsOf(stream))
		}
		if !h.isBeyondRepair() {
			v.behindHosts[stream.Host] = true
		}
	}

	for stream := range t.frontier {
		h := t.holes[stream]
		wasNeverSaved := h != nil && h.isBeyondRepair() && t.unheard() == 0
		if !wasNeverSaved {
			v.Unsettled++
		}
	}

	if !t.hasWitnesses() {
		v.State = chain.CatchingUp
		if !t.started {
			v.State = chain.Starting
		}
		return v
	}

	// These have fewer than four doubters, and wait for the peers that are away.
	for stream := range t.frontier {
		if t.holes[stream] != nil {
			continue
		}
		v.behindHosts[stream.Host] = true
		if t.tried[stream] {
			v.Unrepaired++
		} else {
			v.State = chain.CatchingUp
		}
	}
	return v
}

// keepsServerBack reports whether a hole keeps the whole server from being ready.
//
// A hole in the frontier may be something that this server acknowledged and has lost,
// so it does until the server has filled it, or has tried and failed.
//
// A later hole is of something that this server has never acknowledged. It marks its
// own host, and counts in BehindEntries. If it did more, one stolen host could keep
// six servers from ever being ready, by writing only to the other four.
func keepsServerBack(inFrontier, hasBeenTried bool) bool {
	return inFrontier && !hasBeenTried
}

// unrepairedEpochs returns what a hole that has been tried counts for in the status.
// If something saved may be in it, it shows even before any epoch has failed.
func (h *hole) unrepairedEpochs(inFrontier bool) uint64 {
	if inFrontier {
		return max(h.failedEpochs, 1)
	}
	return h.failedEpochs
}

// isBeyondRepair reports whether all that is left of a hole was served by every peer
// that claims it, and did not pass the checks. A saved batch always passes, so what
// is left was never saved, and waiting would not bring it.
func (h *hole) isBeyondRepair() bool {
	return h.failedTurns >= maxFailedTurns && !h.failedForNow && h.failedExams > 0
}

// believedEntries returns the fourth highest of the peers' estimates, which three
// liars cannot inflate.
func believedEntries(claims [disperse.Servers]*Claim) uint64 {
	var estimates [disperse.Servers]uint64
	for peer, claim := range claims {
		if claim != nil {
			estimates[peer] = claim.Entries
		}
	}
	slices.Sort(estimates[:])
	// A stolen host chooses its sequence numbers, and the sum must not overflow.
	const mostBelievable = 1 << 40
	return min(estimates[disperse.Servers-disperse.Needed], mostBelievable)
}

// StateFor returns the state that the server testifies to for one host. While it
// may still get something of that host's, it says that it is catching up, so that a
// rebuild does not take what it lacks for absent (R20).
func (v *View) StateFor(host string) chain.State {
	if v.State == chain.Ready && v.behindHosts[host] {
		return chain.CatchingUp
	}
	return v.State
}

// IsSure reports whether no offer at all needs a peer check.
func (v *View) IsSure() bool {
	return !v.mayHaveForgotten && len(v.frontier) == 0
}

// NeedsPeerCheck reports whether six peers must be asked for a rival before an offer
// gets a receipt (R16). seq is the first sequence number of an offered checkpoint.
//
// A server may have acknowledged a rival on a disk that it has since lost. If that
// rival was saved, it is within the frontier. Offers beyond the frontier, which is
// nearly all live traffic, can therefore be acknowledged at once.
func (v *View) NeedsPeerCheck(stream chain.Stream, position chain.Position, seq uint64) bool {
	if v.mayHaveForgotten {
		return true
	}
	h, inFrontier := v.frontier[stream]
	return inFrontier && h.reaches(position, seq)
}
