package ledger

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file stores what is agreed, has what is secured signed for, and puts off what is neither in time.
//
// One goroutine does that for all streams, or a few if there is much to do. So it may wait for none of them. A decision
// that cannot be carried out at once goes to a goroutine of its stream's own, with all that follow it.

// A decision is what has become of a ballot's offer.
type decision struct {
	ballot *Ballot
	state  state
}

type state uint8

const (
	expired state = iota
	agreed
	secured
)

// decisions are on their way to RunStoring.
type decisions struct {
	mu      sync.Mutex
	pending []decision
	secured []decision // go first, since nothing else stands between them and their receipts
	wake    chan struct{}
}

// decisionsAside are those of one stream that have to wait.
type decisionsAside struct {
	isBusy  atomic.Bool // whether the stream's goroutine is running; changes only while mu is held
	mu      sync.Mutex
	pending []decision
}

// NoteAgreed has some records stored. It never waits.
func (l *Ledger) NoteAgreed(ballots []*Ballot) { l.decide(ballots, agreed) }

// NoteSecured has the receipts signed that are owed for some records. It never waits.
func (l *Ledger) NoteSecured(ballots []*Ballot) { l.decide(ballots, secured) }

// NoteExpired has some offers put off. Their votes stay. It never waits.
func (l *Ledger) NoteExpired(ballots []*Ballot) { l.decide(ballots, expired) }

func (l *Ledger) decide(ballots []*Ballot, reached state) {
	if len(ballots) == 0 {
		return
	}
	l.backlog.add(len(ballots))
	l.decisions.mu.Lock()
	queue := &l.decisions.pending
	if reached == secured {
		queue = &l.decisions.secured
	}
	for _, b := range ballots {
		*queue = append(*queue, decision{ballot: b, state: reached})
	}
	l.decisions.mu.Unlock()
	signal(l.decisions.wake)
}

// resumeAgreedBatches is called when an epoch's checkpoint has been stored.
func (s *StreamState) resumeAgreedBatches(epoch uint32) {
	var batches []*Ballot
	for _, b := range s.ballots {
		if b.vote.Position.Epoch == epoch && b.offer != nil && b.offer.isAgreed {
			batches = append(batches, b)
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
	var patient sync.WaitGroup
	defer patient.Wait()
	var taken, takenSecured []decision
	var parts [maxStoringWorkers][]decision
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.decisions.wake:
		}
		l.decisions.mu.Lock()
		taken, l.decisions.pending = l.decisions.pending, taken[:0]
		takenSecured, l.decisions.secured = l.decisions.secured, takenSecured[:0]
		l.decisions.mu.Unlock()

		if len(takenSecured) > 0 {
			l.shareOut(ctx, takenSecured, parts[:], &patient)
			l.committer.WakeSigner()
		}
		l.shareOut(ctx, taken, parts[:], &patient)
	}
}

// shareOut is carryOutAll with as many workers as pays. It uses the memory of parts for them.
func (l *Ledger) shareOut(ctx context.Context, all []decision, parts [][]decision, patient *sync.WaitGroup) {
	parts = parts[:min(len(all)/decisionsOfWorker, len(parts))]
	if len(parts) <= 1 {
		l.carryOutAll(ctx, all, patient)
		return
	}
	divideByLane(all, parts)
	var workers sync.WaitGroup
	for _, part := range parts {
		workers.Go(func() { l.carryOutAll(ctx, part, patient) })
	}
	workers.Wait()
}

// divideByLane moves decisions into parts. Those of one stream stay together and in order, since they have one lane.
func divideByLane(all []decision, parts [][]decision) {
	for i := range parts {
		parts[i] = parts[i][:0]
	}
	for _, d := range all {
		part := &parts[int(d.ballot.lane)%len(parts)]
		*part = append(*part, d)
	}
	clear(all)
}

// carryOutAll carries out some decisions or sets them aside, and clears them.
func (l *Ledger) carryOutAll(ctx context.Context, all []decision, patient *sync.WaitGroup) {
	for part := range slices.Chunk(all, storedAtOnce) {
		now := l.newStoring()
		for some := range slices.Chunk(part, warmedAtOnce) {
			warm(some)
			for _, d := range some {
				s := d.ballot.stream
				isDone := s.carryOutAtOnce(d, now)
				if isDone {
					continue
				}
				mustStart := s.setAside(d)
				if mustStart {
					patient.Go(func() { s.carryOutSetAside(ctx) })
				}
			}
		}
		l.backlog.add(-len(part))
	}
	clear(all)
}

// warm has the processor load the state for some decisions, which has left its caches since the offers came.
func warm(some []decision) {
	for _, d := range some {
		prefetch.Value(d.ballot)
	}
	for _, d := range some {
		hints := &d.ballot.hints
		d.ballot.stream.Warm()
		hints.epoch.Load()
		if d.state == agreed {
			hints.offer.Load()
			hints.share.Load()
			hints.slot.Load()
			prefetch.String(d.ballot.vote.Stream.Host)
		} else {
			prefetch.Hint[owedReceipts](hints.offer).Load() // they are its first field
		}
	}
}

func hintsFor(b *Ballot) ballotHints {
	w := b.offer
	hints := ballotHints{
		offer: prefetch.HintAt(w),
		epoch: prefetch.HintAt(w.epoch),
		slot:  prefetch.HintAt(w.epoch.fingerprints.slot(b.vote.Position.Index)),
	}
	if len(w.data) > 0 {
		hints.share = prefetch.Hint[[warmedShare]byte](prefetch.HintAt(&w.data[0]))
	}
	return hints
}

// carryOutAtOnce reports false, and has done nothing, if it would have to wait.
func (s *StreamState) carryOutAtOnce(d decision, now *storing) bool {
	if s.aside.isBusy.Load() || !s.mu.TryLock() {
		return false
	}
	defer s.mu.Unlock()
	return s.carryOut(d, 0, now) != errNoRoom
}

// setAside queues a decision for the stream's own goroutine, and reports whether that has to be started.
func (s *StreamState) setAside(d decision) (mustStart bool) {
	s.aside.mu.Lock()
	defer s.aside.mu.Unlock()
	s.aside.pending = append(s.aside.pending, d)
	return !s.aside.isBusy.Swap(true)
}

func (s *StreamState) takeSetAside() []decision {
	s.aside.mu.Lock()
	defer s.aside.mu.Unlock()
	taken := s.aside.pending
	s.aside.pending = nil
	s.aside.isBusy.Store(len(taken) > 0)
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
		s.mu.Unlock()
		return
	}
	carrier := d.ballot.offer.carrier
	size := int64(commit.QueuedSize(&d.ballot.offer.record.Share))
	s.mu.Unlock()

	room, err := carrier.MakeWay(ctx, size)
	if err != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.carryOut(d, room, s.ledger.newStoring()) // it has the room now
}

// carryOut fails only with errNoRoom, and only if it is given none of the room that floods share in a commit.
func (s *StreamState) carryOut(d decision, room int64, now *storing) error {
	b := d.ballot
	defer func() { s.giveRoomBack(&room, s.lastGroup) }()
	if b.owed != nil {
		s.settleOwed(d, now)
		return nil
	}
	w := b.offer
	if w == nil {
		return nil // it has been stored or put off meanwhile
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
	w.epoch.warmSpans()
	if len(s.ballots) > 1 {
		s.warmBallots()
	}
	if !b.vote.IsForCheckpoint() && !w.epoch.outline.Holds(b.vote.Checkpoint, 0) {
		return nil // see resumeAgreedBatches
	}
	if err := s.takeRoom(&w.record, &room); err != nil {
		return err
	}
	s.store(b, now.uptime)
	return nil
}

// whyNotToStore repeats those checks of an offer that can have changed while it waited. No rival
// has been stored meanwhile, or the offer would have been put off.
func (s *StreamState) whyNotToStore(b *Ballot, now *storing) *wire.Error {
	w := b.offer
	switch {
	case w.epoch.isStale || w.epoch.IsUnloaded():
		return ErrNeedCheckpoint
	case !s.mayAnswer(b, now.cluster):
		return errOvertaken
	case now.diskIsFull:
		return errDiskFull
	}
	return nil
}

// store queues an agreed record. Its first answer goes with it, so that its carrier is charged for the bytes.
func (s *StreamState) store(b *Ballot, now time.Duration) {
	w := b.offer
	first := &w.answers[0]
	if !first.NeedsSecuring {
		w.answers = w.answers[1:]
	}
	s.movedAt = now
	s.put(w.epoch, &w.record, &b.vote, first, now)
	s.settleBy(&b.vote, w.isMarked)
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
