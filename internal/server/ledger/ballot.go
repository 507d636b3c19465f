package ledger

import (
	"slices"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/commit"
)

// This file keeps a stream's open votes, and ends them (R9).
//
// From the moment at which a vote is cast, the stream has it or something that settles it: its
// own record, a marked rival, a cut or a purge. Each takes the vote's place under the stream's lock,
// and the file of votes keeps the vote until that successor is durable.

// A ballot is a record that the server has not stored: its vote for that, and the offer, while one waits. Once
// the record is stored, the ballot only carries the receipts that are owed for it (secured.go).
type ballot struct {
	// These outlast a use (handle.go).
	state     atomic.Uint64
	seat      agree.Seat
	useOfSeat uint32

	// The stream's lock guards the rest.
	origin origin
	// isBeyondLimit says that it was cast although its life had as many open votes as it may.
	isBeyondLimit bool
	// wasChecked says that an offer of the record has passed R8's checks here. Only then is the vote echoed.
	wasChecked bool
	// isProposedAlone says that the offer which waits has come outside a parcel, at least once.
	isProposedAlone bool

	// hints say where the memory is that a decision will need. They are read without the lock.
	hints struct{ epoch, fingerprint atomic.Uintptr }

	// These are for the requests that wait, before the record is stored and after.
	epoch       *EpochState
	writer      writer
	answers     []commit.Answer
	firstAnswer [1]commit.Answer

	vote  agree.Vote
	offer waitingOffer
}

// An origin says how a server has come by a ballot.
type origin uint8

const (
	cast   origin = iota // for an offer
	copied               // from four peers (R16)
	// unvoted is no vote at all, but backfill that can be stored only by the word of four peers.
	unvoted
)

// begin starts a use of a ballot's memory, for an offer's record.
func (b *ballot) begin(id chain.Stream, offer *Offer, how origin, f flags) {
	if offer.IsMarked {
		f |= isKnownAsMarked
	}
	b.set(f)
	b.origin = how
	b.isBeyondLimit = false
	b.wasChecked = false
	b.isProposedAlone = false
	b.vote = offer.Vote
	b.vote.Stream = id // so that the vote shares the stream's name, and does not keep the connection's
}

// hasOffer reports whether the record waits to be agreed.
func (b *ballot) hasOffer() bool { return b.offer.frame != nil }

func (b *ballot) isVote() bool { return b.origin != unvoted }

// ballotFor returns nil if the stream has no ballot for a record.
func (s *StreamState) ballotFor(record *agree.Vote) *ballot {
	return named(s.ballotsNear(record), &record.Name)
}

// ballotNamed is ballotFor for a caller that has only the name.
func (s *StreamState) ballotNamed(name *chain.Hash) *ballot { return named(s.ballots, name) }

func named(ballots []*ballot, name *chain.Hash) *ballot {
	for _, b := range ballots {
		if b.vote.Name == *name {
			return b
		}
	}
	return nil
}

// voteAgainst returns an open vote for a rival of a record, or nil.
func (s *StreamState) voteAgainst(record *agree.Vote) *ballot {
	for _, b := range s.ballotsNear(record) {
		if b.isVote() && agree.Rivals(&b.vote, record) {
			return b
		}
	}
	return nil
}

func (s *StreamState) countBallots(isCounted func(*ballot) bool) (count int) {
	for _, b := range s.ballots {
		if isCounted(b) {
			count++
		}
	}
	return count
}

func (s *StreamState) addBallot(b *ballot) {
	if s.ballots == nil {
		s.ballots = s.firstBallots[:0]
	}
	place := placeOf(s.ballots, b.vote.Position)
	s.ballots = append(s.ballots, b)
	copy(s.ballots[place+1:], s.ballots[place:])
	s.ballots[place] = b
	s.ciphertextOfBallots += int(b.vote.Size)
	wasComparedWithAll := b.origin == cast && !b.has(isLoaded)
	if !wasComparedWithAll {
		s.mayHaveRivalBallots = true
	}
	s.desk().openBallots++
}

// endBallots ends some of a range of ballots, whose successors have been queued by now. Any offer of theirs is put off.
func (s *StreamState) endBallots(first, end int, isSettled func(*ballot) bool) {
	for _, b := range s.ballots[first:end] {
		if isSettled(b) {
			s.dropOffer(b, errOvertaken)
			b.set(hasEnded)
			s.followToDisk(b, s.lastGroup)
		}
	}
	s.removeSpentBallots(first, end)
}

// removeSpentBallots takes those out of a range that have ended, or have neither a vote nor an offer.
func (s *StreamState) removeSpentBallots(first, end int) {
	left := s.ballots[:first]
	for _, b := range s.ballots[first:end] {
		isSpent := b.has(hasEnded) || !b.isVote() && !b.hasOffer()
		if !isSpent {
			left = append(left, b)
			continue
		}
		s.ciphertextOfBallots -= int(b.vote.Size)
		s.desk().openBallots--
	}
	s.ballots = slices.Delete(s.ballots, len(left), end)
	if len(s.ballots) == 0 {
		s.ballots = nil
		clear(s.firstBallots[:])
		s.mayHaveRivalBallots = false
	}
}

// settleBy is called when a record has been queued for the disk. It answers the offers of that
// record, and ends the votes that it settles.
//
// A marked record is stored only once it is agreed, so no rival ever can be, and their votes have done their work.
// An unmarked one may date from before the switch, and repair may bring it although its rival is agreed.
// So it ends no vote but its own (R37). It only keeps its rivals from being echoed.
func (s *StreamState) settleBy(stored *agree.Vote, isMarked bool) {
	if len(s.ballots) == 0 {
		return
	}
	first, end := s.rangeNear(stored)
	s.endBallots(first, end, func(b *ballot) bool {
		if b.vote.Name == stored.Name {
			s.answerOffer(b)
			b.set(isQueued)
			return true
		}
		if !agree.Rivals(&b.vote, stored) {
			return false
		}
		s.dropOffer(b, errOvertaken)
		return isMarked
	})
	if stored.IsForCheckpoint() {
		s.resumeAgreedBatches(stored.Position.Epoch)
	}
}

// endUnkeptVotes ends the votes whose epochs the store has cut or purged.
func (s *StreamState) endUnkeptVotes() {
	if len(s.ballots) == 0 {
		return
	}
	kept := s.ledger.store.Keepable(s.id)
	s.endBallots(0, len(s.ballots), func(b *ballot) bool { return !kept.Has(b.vote.Position.Epoch) })
}

// CountOpenVotes returns how many records have a vote or an offer here, and are not stored.
func (l *Ledger) CountOpenVotes() int64 { return max(0, l.totals.openBallots.Load()) }
