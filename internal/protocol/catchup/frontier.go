package catchup

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// The frontier lists the streams of which this server may lack something that was
// saved before the round began, and says for each how far that can reach.
//
// It is drawn when the sixth peer has been heard. One of the six is an honest holder
// of whatever was saved (see Witnesses), so anything saved that this server lacks is
// among that peer's doubts, and is not beyond the end of that peer's stretches.
// The claims are not checked: one that is too high only costs a question to the peers.

// A head is the furthest that any peer claimed a stream to have got.
type head struct {
	position chain.Position
	nextSeq  uint64
}

func (h head) raisedBy(stretches []chain.Stretch) head {
	for i := range stretches {
		end := chain.Position{Epoch: stretches[i].Epochs.Last, Index: stretches[i].Index}
		if end.Compare(h.position) > 0 {
			h.position = end
		}
		h.nextSeq = max(h.nextSeq, stretches[i].NextSeq)
	}
	return h
}

// reaches reports whether something that was saved at or before the head could be
// a rival of an offer at this position. seq is the first sequence number of an
// offered checkpoint, which must not take its numbers from earlier epochs (R9).
func (h head) reaches(position chain.Position, seq uint64) bool {
	if position.Compare(h.position) <= 0 {
		return true
	}
	isCheckpoint := position.Index == 0
	return isCheckpoint && seq < h.nextSeq
}

func (t *Tracker) raiseFrontier() {
	for peer := range t.peers {
		for stream, claim := range t.peers[peer].claims {
			t.frontier[stream] = t.frontier[stream].raisedBy(claim.Stretches)
		}
	}
}

// isSettled reports whether this server holds everything up to a head that was saved.
// doubts are those of the peers that were heard, and unheard is how many were not.
//
// Four honest peers hold whatever was saved, and each of them puts its epoch in doubt
// if this server lacks it. So nothing saved is lacking in an epoch whose doubters
// would be fewer than four even if every peer that was not heard joined them.
func isSettled(doubts []Ranges, unheard int, h head) bool {
	if unheard >= disperse.Needed {
		return false
	}
	suspect := AtLeast(disperse.Needed-unheard, doubts...)
	return !suspect.Overlaps(chain.Range{Last: h.position.Epoch})
}
