package catchup

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// The frontier lists the unsettled streams: those of which this server may lack something
// that was saved before the round began. It says for each how far that can reach.
//
// It is drawn when the sixth peer has been heard. One of the six is an honest holder
// of whatever was saved (see Witnesses), so anything saved that this server lacks is
// among that peer's doubts, and is not beyond the end of that peer's stretches.
// The claims are not checked: one that is too high only keeps more epochs in doubt,
// and only until enough peers have been heard (see lowerHead).

// headOf returns the last epoch that a stream can have reached, by one peer's claim.
func headOf(stretches []chain.Stretch) (head uint32) {
	for i := range stretches {
		head = max(head, stretches[i].Epochs.Last)
	}
	return head
}

// raiseFrontier draws the frontier of a round. The sweep owes each stream in it a pass.
func (t *Tracker) raiseFrontier() {
	for stream, l := range t.lags {
		if l.doubters == 0 {
			continue
		}
		head := t.frontier[stream]
		for peer := range l.doubters.All() {
			head = max(head, headOf(l.claims[peer].Stretches))
		}
		t.frontier[stream] = head
	}
	for stream := range t.frontier {
		t.owed[stream] = true
	}
}

// lowerHead keeps liars from keeping a stream that is being written unsettled, by claiming too much.
//
// Four honest peers hold whatever was saved and is lacking here. Each of them that has been heard
// is a doubter, and claims to have got at least that far. So it is not beyond the fourth highest
// claim, with the peers that were not heard taken for the highest.
func (t *Tracker) lowerHead(stream chain.Stream, heard disperse.Set) {
	head, isUnsettled := t.frontier[stream]
	l := t.lags[stream]
	holders := disperse.Needed - unheard(heard)
	if !isUnsettled || l == nil || holders < 1 {
		return
	}
	claimed := make([]uint32, 0, disperse.Servers)
	for peer := range (l.doubters & heard).All() {
		claimed = append(claimed, headOf(l.claims[peer].Stretches))
	}
	if len(claimed) < holders {
		return // nothing saved is lacking, as settle will find
	}
	slices.Sort(claimed)
	t.frontier[stream] = min(head, claimed[len(claimed)-holders])
}

// settle takes a stream out of the frontier if these doubts allow it. Nothing else ever does.
//
// They need not be the latest. A peer's list shows all that it held when the round began,
// whenever in the round it is read. That matters for a stream that is being written to,
// which may never be without some newer doubt.
func (t *Tracker) settle(stream chain.Stream, doubts [disperse.Servers]Ranges, heard disperse.Set) {
	head, isUnsettled := t.frontier[stream]
	if isUnsettled && t.hasWitnesses && isSettled(doubts[:], unheard(heard), head) {
		delete(t.frontier, stream)
		delete(t.owed, stream)
	}
}

func (t *Tracker) isUnsettled(stream chain.Stream) bool {
	_, inFrontier := t.frontier[stream]
	return inFrontier
}

// unheard returns how many peers may hold things that their claims do not show.
func unheard(heard disperse.Set) int { return disperse.Servers - 1 - heard.Len() }

// isSettled reports whether this server holds everything up to a head that was saved.
// doubts are those of the peers that were heard, and unheard is how many were not.
//
// Four honest peers hold whatever was saved, and each of them puts its epoch in doubt
// if this server lacks it. So nothing saved is lacking in an epoch whose doubters
// would be fewer than four even if every peer that was not heard joined them.
func isSettled(doubts []Ranges, unheard int, head uint32) bool {
	if unheard >= disperse.Needed {
		return false
	}
	suspect := AtLeast(disperse.Needed-unheard, doubts...)
	return !suspect.Overlaps(chain.Range{Last: head})
}
