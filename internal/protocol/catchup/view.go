package catchup

import (
	"iter"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A View is what a Tracker concludes at one moment. It is never changed, so any
// number of goroutines may read it.
type View struct {
	State chain.State
	Progress
	// Unrepaired counts the epochs that the server has tried and failed to get. A
	// stream whose holders may be among the peers that are away counts as one.
	Unrepaired uint64
	// Unsettled counts the streams of which it may lack something that was saved before
	// ComparedAt. While there are any, no other server's disk should be touched.
	Unsettled  uint64
	ComparedAt time.Duration
	// MayLackAwaited says that it may also lack something saved that its peers await in missing
	// objects. That keeps it out of the margin, and from nothing else.
	MayLackAwaited bool
	// Unheard is the peers of which it has no whole list that counts.
	Unheard disperse.Set

	lackingHosts     map[string]bool
	leftToRepair     map[chain.Stream]bool
	unsettledStreams []chain.Stream
	thinEnds         [disperse.Servers][]ThinEnd
	awaitedToLookUp  map[chain.Stream]bool
}

// View returns the tracker's conclusions.
//
// A server is ready when it has heard six peers in this round, and the sweep owes no stream
// a pass (R24). A stream that falls behind later lacks only what this server has never
// acknowledged. It shows in BehindEntries and in StateFor. If it did more, one stolen host
// could keep six servers from ever being ready, by writing only to the other four.
func (t *Tracker) View() *View {
	// A fleet's view takes tens of milliseconds while any server is behind. Time alone changes it only by letting lists lapse.
	listers := t.listers()
	if t.view == nil || t.view.Unheard != t.allBut(listers) {
		t.view = t.makeView(listers)
	}
	return t.view
}

// allBut returns the peers that are not among some.
func (t *Tracker) allBut(peers disperse.Set) disperse.Set {
	return disperse.Everyone &^ peers.With(t.self)
}

func (t *Tracker) makeView(listers disperse.Set) *View {
	v := &View{
		State:          t.State(),
		Progress:       t.progress,
		ComparedAt:     t.comparedAt(listers),
		MayLackAwaited: t.mayLackAwaited(listers),
		Unheard:        t.allBut(listers),
		lackingHosts:   make(map[string]bool, t.progress.BehindStreams),
		leftToRepair:   t.leftToRepair(),
		thinEnds:       t.thinEnds(listers),
	}
	if v.MayLackAwaited {
		v.awaitedToLookUp = t.awaitedToLookUp(listers)
	}
	v.BehindEntries = max(v.BehindEntries, t.behindBefore)
	v.unsettledStreams = slices.AppendSeq(make([]chain.Stream, 0, t.progress.BehindStreams), t.unsettledStreams(listers))
	v.Unsettled = uint64(len(v.unsettledStreams))
	if t.hasWitnesses && listers.Len() < Witnesses {
		v.Unsettled = max(v.Unsettled, 1) // lists have lapsed, and any stream may be lacking
	}

	for stream, l := range t.lags {
		if !l.isBehind() {
			continue
		}
		if !l.lacksOnlyJunk() {
			v.noteLacking(stream)
		}
		failed := l.failedEpochs()
		if failed > 0 && !t.isUnsettled(stream) {
			v.Unrepaired += failed
		}
	}

	for stream := range t.frontier {
		l := t.lags[stream]
		if !l.lacksOnlyJunk() {
			v.noteLacking(stream)
		}
		// Something saved may be lacking, so it shows even if no epoch has failed.
		if t.hasWitnesses && !t.owed[stream] {
			v.Unrepaired += max(l.failedEpochs(), 1)
		}
	}
	return v
}

// State returns the state that a view would have, without the work of making one.
func (t *Tracker) State() chain.State {
	switch {
	case !t.started:
		return chain.Starting
	case !t.hasWitnesses || len(t.owed) > 0:
		return chain.CatchingUp
	default:
		return chain.Ready
	}
}

// UnsettledStreams yields the streams that Unsettled counts, in no order. While too few lists count, there may be more.
func (v *View) UnsettledStreams() iter.Seq[chain.Stream] { return slices.Values(v.unsettledStreams) }

// MayLackAwaitedOf reports whether a stream is a reason for MayLackAwaited. Three liars alone cannot make it one.
func (v *View) MayLackAwaitedOf(stream chain.Stream) bool { return v.awaitedToLookUp[stream] }

// noteLacking is for StateFor, which has no need of it unless the server is ready.
func (v *View) noteLacking(stream chain.Stream) {
	if v.State == chain.Ready {
		v.lackingHosts[stream.Host] = true
	}
}

// failedEpochs counts the epochs that were tried and are still lacking. A nil lag has none.
func (l *lag) failedEpochs() uint64 {
	if l == nil {
		return 0
	}
	return l.tried().failed.Within(l.wanted).Count()
}

// StateFor returns the state that the server testifies to for one host. While it
// may still get something of that host's, it says that it is catching up, so that a
// rebuild does not take what it lacks for absent (R20).
func (v *View) StateFor(host string) chain.State {
	if v.State == chain.Ready && v.lackingHosts[host] {
		return chain.CatchingUp
	}
	return v.State
}

// IsLeftToRepair reports whether a stream's host should resend nothing for now (R31).
//
// Repair is about to fetch the same. Each batch that is resent costs all nine peers an echo and a question,
// which they cannot put off. What they do for repair they can. And the two together would fill the link with copies.
func (v *View) IsLeftToRepair(stream chain.Stream) bool { return v.leftToRepair[stream] }

// IsFarBehind reports whether a server that lacks so many entries, of so many streams, leaves those to repair.
func IsFarBehind(entries, streams uint64) bool { return workOf(entries, streams) >= farBehind }

// leftToRepair leaves out a stream once a try at it has failed. The host may have what liars withhold.
func (t *Tracker) leftToRepair() map[chain.Stream]bool {
	if !IsFarBehind(t.progress.BehindEntries, t.progress.BehindStreams) {
		return nil
	}
	streams := make(map[chain.Stream]bool, t.progress.BehindStreams)
	for stream, l := range t.lags {
		if l.isBehind() && !l.attempt.hasFailures {
			streams[stream] = true
		}
	}
	return streams
}
