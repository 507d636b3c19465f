package catchup

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// This file says which offers of an unmarked epoch need a peer check (R37). A marked
// epoch needs none, since the votes of the sound servers keep every rival out.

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
