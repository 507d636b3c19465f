package ledger

import (
	"context"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file holds back the receipts for a record until seven servers have stored it (R41). However the
// record has come, a receipt has two ways out: settleOwed, and answerRepeat for what that has found secured before.

var errNotSecured = &wire.Error{Code: wire.CodeLater, Text: "fewer than seven servers have stored this"}

// owedReceipts are those for one record that is stored or queued. The stream's lock guards them.
type owedReceipts struct {
	box          *box // that they lie in, or nil
	epoch        *EpochState
	writer       writer
	answers      []commit.Answer
	firstAnswers [1]commit.Answer
}

// newOwed uses the room in a ballot's offer, if it has one.
func newOwed(w *waitingOffer, e *EpochState, from writer) *owedReceipts {
	var o *owedReceipts
	if w == nil {
		o = new(owedReceipts)
	} else {
		o = &w.owed
		o.box = w.box
		o.box.hold()
	}
	o.epoch = e
	o.writer = from
	o.answers = o.firstAnswers[:0]
	return o
}

// owe adds a receipt to those that wait until a ballot's record is secured. As in addAnswer, the oldest makes room.
func (s *StreamState) owe(b *Ballot, e *EpochState, from writer, answer *commit.Answer) {
	if b.owed == nil {
		b.owed = newOwed(b.offer, e, from)
		b.isWaiting.Store(true)
		e.waitingOffers++
		if len(s.unsecured) == 0 {
			s.unsecured = s.firstUnsecured[:0]
		}
		s.unsecured = append(s.unsecured, b)
		s.addWaitingBytes(price.RequestMemory)
	}
	o := b.owed
	if len(o.answers) == maxAnswersOfOffer {
		s.ledger.putOff(&o.answers[0], errRepeated)
		o.answers = o.answers[1:]
	}
	o.answers = append(o.answers, *answer)
}

// answerRepeat is for an offer of a record that is held. Holding it shows only that it was agreed. So unless
// memory says that it is secured, the peers are asked. The error may be a *Crowded.
func (s *StreamState) answerRepeat(e *EpochState, offer *Offer, burst *Burst) error {
	answer := offer.Answer
	if !answer.NeedsSecuring {
		s.ledger.committer.Add(nil, &answer)
		return nil
	}
	if e.secured.has(offer.Vote.Position.Index) {
		answer.NeedsSecuring = false
		s.ledger.committer.Add(nil, &answer)
		b := s.ballotWithoutVote(offer)
		b.storedIn.Store(1) // what is secured is durable
		s.proposeRepeat(Proposal{Ballot: b}, offer, burst)
		return nil
	}

	for _, b := range s.unsecured {
		if b.vote.Name == offer.Vote.Name && b.owed.epoch == e {
			s.owe(b, e, writerOf(offer, burst), &answer)
			s.proposeRepeat(Proposal{Ballot: b}, offer, burst)
			return nil
		}
	}
	if !s.makeRoomToWait(offer) {
		return s.crowding(burst.Uptime)
	}
	b := s.oweWithoutVote(e, offer, burst)
	s.ledger.syncing.add(b, e.lastGroup)
	s.proposeRepeat(Proposal{Ballot: b, IsOverdue: true}, offer, burst)
	return nil
}

// proposeRepeat has a batch that is held echoed again. The relay that brought the first copy may have kept a peer
// from hearing of it (R46). A marked record is held only if it is agreed, so no rival that comes meanwhile matters.
// A checkpoint always comes alone, and has been echoed so before.
func (s *StreamState) proposeRepeat(proposal Proposal, offer *Offer, burst *Burst) {
	if offer.IsMarked && !offer.Vote.IsForCheckpoint() {
		s.proposeOffer(proposal, offer, burst)
	}
}

func (s *StreamState) ballotWithoutVote(offer *Offer) *Ballot {
	b := &Ballot{vote: offer.Vote, stream: s, lane: uint8(s.lane), origin: unvoted, isKnownAsMarked: offer.IsMarked}
	b.vote.Stream = s.id
	return b
}

// oweWithoutVote returns a new ballot, which carries the receipt for a record that is stored or queued.
func (s *StreamState) oweWithoutVote(e *EpochState, offer *Offer, burst *Burst) *Ballot {
	if s.waitingBytes == 0 {
		s.movedAt = burst.Uptime
	}
	b := s.ballotWithoutVote(offer)
	s.owe(b, e, writerOf(offer, burst), &offer.Answer)
	return b
}

func writerOf(offer *Offer, burst *Burst) writer {
	return writer{enrollment: offer.Enrollment, clusterVersion: burst.Cluster.Version}
}

// settleOwed carries out a decision about a ballot whose record is stored or queued.
func (s *StreamState) settleOwed(d decision, now *storing) {
	b, o := d.ballot, d.ballot.owed
	switch {
	case d.state == agreed:
	case !b.IsStored():
		// It has expired while it waited for this server's own disk. Its time begins again once it is synced.
	case d.state == expired:
		s.putOffOwed(b, errNotSecured)
	case o.epoch.isStale || o.epoch.IsUnloaded():
		s.putOffOwed(b, ErrNeedCheckpoint) // the disk may have lost it
	case s.isStopped || o.writer.isRevoked(now.cluster) || s.checkCut(b.vote.Position.Epoch, nil) != nil:
		s.putOffOwed(b, errOvertaken)
	default:
		o.epoch.secured.add(b.vote.Position.Index)
		for i := range o.answers {
			s.ledger.committer.SignSoon(&o.answers[i])
		}
		s.movedAt = now.uptime
		s.endOwing(b)
	}
}

func (s *StreamState) putOffOwed(b *Ballot, reason *wire.Error) {
	for i := range b.owed.answers {
		s.ledger.putOff(&b.owed.answers[i], reason)
	}
	s.endOwing(b)
}

func (s *StreamState) endOwing(b *Ballot) {
	o := b.owed
	b.owed = nil
	b.isWaiting.Store(false)
	o.epoch.waitingOffers--
	at := slices.Index(s.unsecured, b)
	s.unsecured = slices.Delete(s.unsecured, at, at+1)
	s.addWaitingBytes(-price.RequestMemory)
	o.box.release()
}

// Unsecured returns the stored records whose receipts wait for the peers. It leaves out streams that are locked.
func (l *Ledger) Unsecured() (ballots []*Ballot) {
	for _, s := range l.all() {
		if s.mu.TryLock() {
			ballots = append(ballots, s.unsecured...)
			s.mu.Unlock()
		}
	}
	return slices.DeleteFunc(ballots, func(b *Ballot) bool { return !b.IsStored() })
}

// An indexSet has some indexes of an epoch. Nearly all are added in order, and take no memory beyond the set's own.
type indexSet struct {
	first, next uint32   // it has all from first up to, but without, next
	others      []uint64 // a bit for each
}

func (s *indexSet) has(index uint32) bool {
	if s.first <= index && index < s.next {
		return true
	}
	return int(index/64) < len(s.others) && s.others[index/64]&(1<<(index%64)) != 0
}

func (s *indexSet) add(index uint32) {
	if s.first == s.next {
		s.first = index
		s.next = index
	}
	if index == s.next {
		s.next++
		for s.has(s.next) {
			s.next++
		}
		return
	}
	for int(index/64) >= len(s.others) {
		s.others = append(s.others, 0)
	}
	s.others[index/64] |= 1 << (index % 64)
}

// syncingBallots are those whose records are on their way to the disk.
type syncingBallots struct {
	wake   chan struct{} // has an element if a lane that was empty has got one
	ofLane [lanes]syncingLane
}

type syncingLane struct {
	mu      sync.Mutex
	ballots []syncingBallot
	_       [128]byte // keeps the next lane out of this one's cache lines
}

type syncingBallot struct {
	ballot *Ballot
	group  uint64
}

// add takes a ballot whose record, and its checkpoint, are durable with the given commit.
func (s *syncingBallots) add(b *Ballot, group uint64) {
	b.storedIn.Store(group + 1)
	lane := &s.ofLane[b.lane]
	lane.mu.Lock()
	defer lane.mu.Unlock()
	if len(lane.ballots) == 0 {
		signal(s.wake)
	}
	lane.ballots = append(lane.ballots, syncingBallot{ballot: b, group: group})
}

// nextGroup returns the earliest commit that the first ballot of any lane waits for.
func (s *syncingBallots) nextGroup() (group uint64, isAny bool) {
	for i := range s.ofLane {
		lane := &s.ofLane[i]
		lane.mu.Lock()
		if len(lane.ballots) > 0 && (!isAny || lane.ballots[0].group < group) {
			group = lane.ballots[0].group
			isAny = true
		}
		lane.mu.Unlock()
	}
	return group, isAny
}

// takeDurable appends the ballots of the commits up to one.
func (l *syncingLane) takeDurable(stored []*Ballot, lastDurable uint64) []*Ballot {
	l.mu.Lock()
	defer l.mu.Unlock()
	left := l.ballots[:0]
	for _, next := range l.ballots {
		if next.group <= lastDurable {
			stored = append(stored, next.ballot)
		} else {
			left = append(left, next)
		}
	}
	clear(l.ballots[len(left):])
	l.ballots = left
	return stored
}

// IsCommitting reports whether records are being written at this moment.
func (l *Ledger) IsCommitting() bool { return l.committer.Writing() != 0 }

// AwaitStored appends the ballots whose records have been synced since the last call, and waits if there are none.
// Only one goroutine may call it.
func (l *Ledger) AwaitStored(ctx context.Context, stored []*Ballot) ([]*Ballot, error) {
	s := &l.syncing
	next, isAny := s.nextGroup()
	for !isAny {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		next, isAny = s.nextGroup()
	}
	if err := l.committer.AwaitDurable(next); err != nil {
		return nil, err
	}
	lastDurable := l.committer.LastDurable()
	for i := range s.ofLane {
		stored = s.ofLane[i].takeDurable(stored, lastDurable)
	}
	return stored, nil
}
