package ledger

import (
	"sort"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file keeps a batch from costing more the further the cluster is behind. Each stream then has many open ballots.

// ballotsNear returns those of the stream's ballots among which are a record's own and all its rivals. So are
// its neighbours, unless the record is the very vote of a ballot.
func (s *StreamState) ballotsNear(record *agree.Vote) []*ballot {
	first, end := s.rangeNear(record)
	return s.ballots[first:end]
}

func (s *StreamState) rangeNear(record *agree.Vote) (first, end int) {
	// The first is nearly always the one that is being stored, and the others are not in the processor's cache.
	if len(s.ballots) > 0 && record == &s.ballots[0].vote && !s.mayHaveRivalBallots {
		return 0, 1
	}
	if len(s.ballots) <= len(s.firstBallots) || s.mayHaveRivalBallots || record.IsForCheckpoint() {
		return 0, len(s.ballots)
	}
	return rangeNear(s.ballots, record)
}

// rangeNear is for a batch, and for ballots in the order of their positions, of which no two are rivals.
//
// Such ballots have their numbers in that order too, and those of one epoch have one checkpoint. A batch's rival either
// has its position, or has numbers on the wrong side of its own, or is of its epoch under another checkpoint. Each of the
// last two then also holds for all ballots between the two. So on either side, the rivals end at the first that is none.
func rangeNear(ballots []*ballot, batch *agree.Vote) (first, end int) {
	at := placeOf(ballots, batch.Position)
	first = max(at-1, 0)
	for first > 0 && agree.Rivals(&ballots[first].vote, batch) {
		first--
	}
	end = min(at+2, len(ballots))
	for end < len(ballots) && agree.Rivals(&ballots[end-1].vote, batch) {
		end++
	}
	return first, end
}

// placeOf returns how many ballots come before a position. A batch is nearly always offered as the last, and stored as the first.
func placeOf(ballots []*ballot, at chain.Position) int {
	isNotBefore := func(i int) bool { return ballots[i].vote.Position.Compare(at) >= 0 }
	switch {
	case len(ballots) == 0 || !isNotBefore(len(ballots)-1):
		return len(ballots)
	case isNotBefore(0):
		return 0
	}
	return sort.Search(len(ballots), isNotBefore)
}
