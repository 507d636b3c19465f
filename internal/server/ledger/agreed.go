package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file stores what is agreed, has what is secured signed for, and puts off what is neither in time.
//
// One goroutine stores for all streams, with helpers if there is much, and another hands their receipts on. So none may wait for any stream. A
// decision that cannot be carried out at once goes to a goroutine of its stream's own, with all that follow it.

// A decision is what has become of a ballot's offer.
type decision struct {
	ballot Ballot
	state  state
}

type state uint8

const (
	expired state = iota
	agreed
	secured
)

// decisions are on their way to one of RunStoring's goroutines.
type decisions struct {
	wake chan struct{}

	mu      sync.Mutex
	pending []decision
}

// decisionsAside are those of one stream that have to wait.
type decisionsAside struct {
	mu      sync.Mutex
	pending []decision
}

// NoteAgreed has some records stored. It never waits.
func (l *Ledger) NoteAgreed(ballots []Ballot) { l.decide(ballots, agreed) }

// NoteSecured has the receipts signed that are owed for some records. It never waits.
func (l *Ledger) NoteSecured(ballots []Ballot) { l.decide(ballots, secured) }

// NoteExpired has some offers put off. Their votes stay. It never waits.
func (l *Ledger) NoteExpired(ballots []Ballot) { l.decide(ballots, expired) }

func (l *Ledger) decide(ballots []Ballot, reached state) {
	if len(ballots) == 0 {
		return
	}
	l.backlog.add(len(ballots))
	queue := &l.toStore
	if reached == secured {
		queue = &l.toSign
	}
	queue.mu.Lock()
	defer queue.mu.Unlock()
	for _, b := range ballots {
		queue.pending = append(queue.pending, decision{ballot: b, state: reached})
	}
	signal(queue.wake)
}

// resumeAgreedBatches is called when an epoch's checkpoint has been stored.
func (s *StreamState) resumeAgreedBatches(epoch uint32) {
	var batches []Ballot
	for _, b := range s.ballots {
		if b.vote.Position.Epoch == epoch && b.hasOffer() && b.offer.isAgreed {
			batches = append(batches, s.handleOf(b))
		}
	}
	s.ledger.NoteAgreed(batches)
}

// A storing is the circumstances of some decisions that are carried out together.
type storing struct {
	cluster    *trust.Cluster
	uptime     time.Duration
	diskIsFull bool
}

func (l *Ledger) newStoring() *storing {
	return &storing{cluster: l.cluster(), uptime: l.uptime(), diskIsFull: l.store.Full()}
}

// RunStoring carries out decisions until ctx ends.
func (l *Ledger) RunStoring(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		l.toSign.keepTaking(ctx, func(taken []decision) {
			l.carryOutAll(ctx, taken, &running)
			l.committer.WakeSigner()
		})
	})
	var byLane [commit.Lanes][]decision
	l.toStore.keepTaking(ctx, func(taken []decision) {
		if len(taken) < storedSideBySide {
			l.carryOutAll(ctx, taken, &running)
		} else {
			l.carryOutByLane(ctx, taken, &byLane, &running)
		}
		if hasMore := len(l.toStore.wake) > 0; !hasMore {
			l.committer.NoteLull()
		}
	})
}

func (q *decisions) keepTaking(ctx context.Context, carryOut func([]decision)) {
	var taken []decision
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.wake:
		}
		q.mu.Lock()
		taken, q.pending = q.pending, taken[:0]
		q.mu.Unlock()
		carryOut(taken)
	}
}

// carryOutByLane is carryOutAll on one core for each lane. Each stream's decisions keep their order.
func (l *Ledger) carryOutByLane(ctx context.Context, all []decision, byLane *[commit.Lanes][]decision, patient *sync.WaitGroup) {
	for lane := range byLane {
		byLane[lane] = byLane[lane][:0]
	}
	for _, d := range all {
		byLane[d.ballot.lane] = append(byLane[d.ballot.lane], d)
	}
	clear(all)

	var helpers sync.WaitGroup
	defer helpers.Wait()
	for _, some := range byLane[1:] {
		helpers.Go(func() { l.carryOutAll(ctx, some, patient) })
	}
	l.carryOutAll(ctx, byLane[0], patient)
}

// carryOutAll carries out some decisions or sets them aside, and clears them.
func (l *Ledger) carryOutAll(ctx context.Context, all []decision, patient *sync.WaitGroup) {
	for part := range slices.Chunk(all, storedAtOnce) {
		now := l.newStoring()
		desk := l.takeDesk()
		for i, d := range part {
			if i%warmedAtOnce == 0 {
				warm(part[i:min(i+warmedAtOnce, len(part))])
			}
			s := d.ballot.stream
			isDone := s.carryOutAtOnce(d, desk, now)
			if isDone {
				continue
			}
			mustStart := s.setAside(d)
			if mustStart {
				patient.Go(func() { s.carryOutSetAside(ctx) })
			}
		}
		l.handIn(desk)
		l.backlog.add(-len(part))
	}
	clear(all)
}

// warm has the processor load the state for some decisions, which has left its caches since the offers came.
// It does so for several at once. Each lock waits until the addresses of all earlier loads have been translated.
func warm(some []decision) {
	for i := range some {
		prefetch.Value(some[i].ballot.memory)
	}
	for i := range some {
		d := &some[i]
		hints := &d.ballot.memory.hints
		if d.state == agreed {
			prefetch.Front[busyPart](d.ballot.stream)
			prefetch.Hint[EpochState](hints.epoch.Load()).Load()
			prefetch.Hint[knownBatch](hints.fingerprint.Load()).Load()
		} else {
			prefetch.Front[answeringPart](d.ballot.stream)
			prefetch.Hint[securedPart](hints.epoch.Load()).Load()
		}
	}
}

// carryOutAtOnce reports false, and has done nothing, if it would have to wait.
func (s *StreamState) carryOutAtOnce(d decision, desk *desk, now *storing) bool {
	if s.hasDecisionsAside.Load() || !s.tryLockWith(desk) {
		return false
	}
	defer s.leave()
	return s.carryOut(d, 0, now) != errNoRoom
}

// setAside queues a decision for the stream's own goroutine, and reports whether that has to be started.
func (s *StreamState) setAside(d decision) (mustStart bool) {
	s.aside.mu.Lock()
	defer s.aside.mu.Unlock()
	s.aside.pending = append(s.aside.pending, d)
	return !s.hasDecisionsAside.Swap(true)
}

func (s *StreamState) takeSetAside() []decision {
	s.aside.mu.Lock()
	defer s.aside.mu.Unlock()
	taken := s.aside.pending
	s.aside.pending = nil
	s.hasDecisionsAside.Store(len(taken) > 0)
	return taken
}

func (s *StreamState) carryOutSetAside(ctx context.Context) {
	for taken := s.takeSetAside(); len(taken) > 0; taken = s.takeSetAside() {
		for _, d := range taken {
			s.carryOutPatiently(ctx, d)
			if d.state == secured {
				s.ledger.committer.WakeSigner()
			}
		}
	}
}

// carryOutPatiently takes the lock itself. It gives up only if ctx ends.
func (s *StreamState) carryOutPatiently(ctx context.Context, d decision) {
	s.mu.Lock()
	err := s.carryOut(d, 0, s.ledger.newStoring())
	if err != errNoRoom {
		s.unlock()
		return
	}
	carrier := d.ballot.memory.answers[0].To.Account()
	size := d.ballot.memory.offer.queuedSize()
	s.unlock()

	room, err := carrier.MakeWay(ctx, size)
	if err != nil {
		return
	}
	s.mu.Lock()
	defer s.unlock()
	_ = s.carryOut(d, room, s.ledger.newStoring()) // it has the room now
}

// carryOut fails only with errNoRoom, and only if it is given none of the room that floods share in a commit.
func (s *StreamState) carryOut(d decision, room int64, now *storing) error {
	defer func() { s.giveRoomBack(&room, s.lastGroup) }()
	if !d.ballot.IsWaiting() {
		return nil // it has been answered or put off meanwhile, and its memory may be another's
	}
	b := d.ballot.memory
	w := &b.offer
	if !b.hasOffer() {
		s.settleOwed(b, d.state, now)
		return nil
	}
	if d.state != agreed {
		s.giveUp(b, errNotAgreed)
		return nil
	}
	if reason := s.whyNotToStore(b, now); reason != nil {
		s.giveUp(b, reason)
		return nil
	}

	w.isAgreed = true
	b.epoch.warmSpans()
	if !b.vote.IsForCheckpoint() && !b.epoch.outline.Holds(b.vote.Checkpoint, 0) {
		s.noteMissedCheckpoint(&b.vote.Checkpoint, b.vote.Position.Epoch)
		return nil // see resumeAgreedBatches
	}
	if err := s.takeRoom(w.queuedSize(), &room); err != nil {
		return err
	}
	s.store(b, now.uptime)
	return nil
}

// whyNotToStore repeats those checks of an offer that can have changed while it waited. No rival
// has been stored meanwhile, or the offer would have been put off.
func (s *StreamState) whyNotToStore(b *ballot, now *storing) *wire.Error {
	switch {
	case b.epoch.isStale || b.epoch.IsUnloaded():
		return ErrNeedCheckpoint
	case !s.mayAnswer(b, now.cluster):
		return errOvertaken
	case now.diskIsFull:
		return errDiskFull
	}
	return nil
}

// store queues an agreed record. Its first answer goes with it, so that its carrier is charged for the bytes.
func (s *StreamState) store(b *ballot, now time.Duration) {
	w := &b.offer
	first := &b.answers[0]
	if !first.NeedsSecuring {
		b.answers = b.answers[1:]
	}
	s.movedAt = now
	record := s.encoded(b)
	s.put(b.epoch, &record, w.checkpoint, &b.vote, first, now)
	s.desk().lend(w.box, s.lastGroup)
	s.settleBy(&b.vote, w.isMarked)
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
