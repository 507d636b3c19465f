package repair

import (
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A slicer leads a fetch through an epoch of which some peer sends more than the largest answer
// may have. That peer is a liar, or holds a thief's rivals. It does no I/O.
//
// A peer sends its runs by their first indexes, so an answer that was cut is whole below the run
// that did not fit. Each slice begins at the lowest such index of the slice before. So every
// peer gives a whole answer about every index, unless it is dropped, and no liar can make the
// fetch pass over what an honest peer has.
//
// A liar can make the slices short. So each is put down to the peer that has ended it, and a
// peer is dropped once it has sent more than an honest one can hold. That bounds the slices.
type slicer struct {
	first   uint32 // the lowest index that is still to be fetched
	ended   [disperse.Servers]int
	dropped disperse.Set
}

// moveOn takes the answers about a slice that began at some index. It reports whether
// there has to be another slice. If the fetch is overdue, the peer that has ended this one is dropped at once.
func (s *slicer) moveOn(began uint32, cut *cutAnswers, isOverdue bool) bool {
	shortest := -1
	for peer := range cut.peers.All() {
		// All that an honest peer has at one index fits into an answer.
		if cut.wholeBelow[peer] <= began {
			s.dropped = s.dropped.With(peer)
			continue
		}
		if shortest < 0 || cut.wholeBelow[peer] < cut.wholeBelow[shortest] {
			shortest = peer
		}
	}
	if shortest < 0 {
		return false
	}

	s.first = cut.wholeBelow[shortest]
	s.ended[shortest]++
	if s.ended[shortest] > maxSlicesEnded || isOverdue {
		s.dropped = s.dropped.With(shortest)
	}
	return true
}

// cutAnswers are the answers to one question that were longer than there was room for.
type cutAnswers struct {
	peers disperse.Set
	// wholeBelow is the first index of the run that did not fit. It shows how far an answer is
	// whole only if the question has excepted nothing, since a run is otherwise sent in pieces.
	wholeBelow [disperse.Servers]uint32
}
