package ledger

import (
	"slices"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file keeps a stream's open votes, and ends them (R9).
//
// From the moment at which a vote is cast, the stream has it or something that settles it: its
// own record, a marked rival, a cut or a purge. Each takes the vote's place under the stream's lock,
// and the file of votes keeps the vote until that successor is durable.

// A Ballot is a record that the server has not stored: its vote for that, and the offer, while one waits. Once
// the record is stored, the ballot only carries the receipts that are owed for it (secured.go).
// Its stream's lock guards whatever can change and is not atomic.
type Ballot struct {
	vote   agree.Vote
	stream *StreamState
	origin origin
	lane   uint8 // is that of its stream when it was made
	// isLoaded says that it was in the file at the start. A crash may have kept it from being synced, so it is written again.
	isLoaded bool
	// isKnownAsMarked only saves reads of the disk, at the next start and at the peers.
	isKnownAsMarked bool
	// isBeyondLimit says that it was cast although its life had as many open votes as it may.
	isBeyondLimit bool

	// wasChecked says that an offer of the record has passed R8's checks here. Only then is the vote echoed.
	wasChecked bool
	// isProposedAlone says that the offer which waits has come outside a parcel, at least once.
	isProposedAlone bool

	seat  agree.Seat // belongs to package voting
	offer *waitingOffer
	owed  *owedReceipts

	isWaiting atomic.Bool // whether there is an offer, or receipts are owed
	isSynced  atomic.Bool
	// settledIn is one more than the commit that makes its successor durable, or zero while it is open.
	settledIn atomic.Uint64
	// storedIn is the same if that successor is its own record.
	storedIn atomic.Uint64

	hints ballotHints
}

// ballotHints say where the memory is that a decision about a ballot's first offer will need. They never change.
type ballotHints struct {
	offer prefetch.Hint[waitingOffer]
	share prefetch.Hint[[warmedShare]byte]
	epoch prefetch.Hint[EpochState]
	slot  prefetch.Hint[knownBatch]
}

// An origin says how a server has come by a ballot.
type origin uint8

const (
	cast   origin = iota // for an offer
	copied               // from four peers (R16)
	// unvoted is no vote at all, but backfill that can be stored only by the word of four peers.
	unvoted
)

// Warm has the processor begin to load the ballot.
func (b *Ballot) Warm() { prefetch.Value(b) }

// Vote returns what the ballot is for. It must not be changed.
func (b *Ballot) Vote() *agree.Vote { return &b.vote }

// IsWaiting reports whether an offer waits for the record to be agreed or secured. None does once the server has a rival.
func (b *Ballot) IsWaiting() bool { return b.isWaiting.Load() }

// IsVoted reports whether the server has a synced vote for the record.
func (b *Ballot) IsVoted() bool { return b.isSynced.Load() }

// IsQueued reports whether the record is stored, or on its way to the disk.
func (b *Ballot) IsQueued() bool { return b.storedIn.Load() > 0 }

// IsStored reports whether the record is synced.
func (b *Ballot) IsStored() bool {
	return b.IsQueued() && b.stream.ledger.committer.IsDurable(b.storedIn.Load()-1)
}

// IsKnownAsMarked reports whether the record was known to be of a marked epoch when the ballot was made.
func (b *Ballot) IsKnownAsMarked() bool { return b.isKnownAsMarked }

// Seat is for the count of echoes.
func (b *Ballot) Seat() *agree.Seat { return &b.seat }

func (b *Ballot) isVote() bool { return b.origin != unvoted }

// warmBallots has the processor load the open ballots side by side. A server that is behind has several for each stream.
func (s *StreamState) warmBallots() {
	for _, b := range s.ballots[:min(len(s.ballots), warmedBallots)] {
		b.Warm()
	}
}

// ballotNamed returns nil if the stream has no ballot for a record.
func (s *StreamState) ballotNamed(name *chain.Hash) *Ballot {
	for _, b := range s.ballots {
		if b.vote.Name == *name {
			return b
		}
	}
	return nil
}

// voteAgainst returns an open vote for a rival of a record, or nil.
func (s *StreamState) voteAgainst(record *agree.Vote) *Ballot {
	for _, b := range s.ballots {
		if b.isVote() && agree.Rivals(&b.vote, record) {
			return b
		}
	}
	return nil
}

func (s *StreamState) countBallots(isCounted func(*Ballot) bool) (count int) {
	for _, b := range s.ballots {
		if isCounted(b) {
			count++
		}
	}
	return count
}

func (s *StreamState) addBallot(b *Ballot) {
	b.stream = s
	b.lane = uint8(s.lane)
	if s.ballots == nil {
		s.ballots = s.firstBallots[:0]
	}
	s.ballots = append(s.ballots, b)
	s.ledger.openBallots.add(s.lane, 1)
}

// endBallots ends some ballots, whose successors have been queued by now. Any offer of theirs is put off.
func (s *StreamState) endBallots(hasEnded func(*Ballot) bool) {
	for _, b := range s.ballots {
		if hasEnded(b) {
			s.dropOffer(b, errOvertaken)
			b.settledIn.Store(s.lastGroup + 1)
		}
	}
	s.removeSpentBallots()
}

// removeSpentBallots takes away those that have ended, or have neither a vote nor an offer.
func (s *StreamState) removeSpentBallots() {
	before := len(s.ballots)
	s.ballots = slices.DeleteFunc(s.ballots, func(b *Ballot) bool {
		return b.settledIn.Load() > 0 || !b.isVote() && b.offer == nil
	})
	s.ledger.openBallots.add(s.lane, int64(len(s.ballots)-before))
	if len(s.ballots) == 0 {
		s.ballots = nil
		clear(s.firstBallots[:])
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
	s.endBallots(func(b *Ballot) bool {
		if b.vote.Name == stored.Name {
			s.answerOffer(b)
			s.ledger.syncing.add(b, s.lastGroup)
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
	s.endBallots(func(b *Ballot) bool { return !kept.Has(b.vote.Position.Epoch) })
}

// Stream returns the state of the ballot's life.
func (b *Ballot) Stream() *StreamState { return b.stream }
