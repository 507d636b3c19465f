package gather

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var (
	errTooMuch = errors.New("more than one answer may hold")
	errNoRoom  = errors.New("no room for it now")
)

// A delivery is one server's answer about some of a chunk's epochs.
type delivery struct {
	server      int
	epochs      []*pendingEpoch
	question    *wire.Fetch
	expected    int  // bytes
	isAlone     bool // it shares its question with no other
	began       time.Time
	timeAllowed time.Duration // zero unless its server is hurried
	withdraw    context.CancelFunc
	taken       bool        // by the chunk
	isNeedless  atomic.Bool // all its epochs have been settled or given up without it

	arrivalsMu sync.Mutex
	arrivals   map[uint32]*proof.Arrival // the runs of this try, by epoch

	// The rest belongs to its own goroutine until it is delivered.
	account            *account
	limit              int64 // of the account
	state              chain.State
	pieces             []piece
	arena              proof.Arena
	size               int64
	checkpoints        int
	reached            uint32 // the epoch of the last frame
	err                error
	isWithdrawn        bool // it was owed another try, and had become needless
	isPartlyUnreadable bool // its server has failed to read something, and may yet read the rest
	isAway             bool // its server has gone away since its statement
}

// A piece is a checkpoint or a run.
type piece struct {
	epoch        uint32
	checkpoint   bool
	bytes        []byte
	keyShare     *disperse.Secret
	outsideGrant bool
}

// run gets the answer, or as much of it as comes.
func (f *delivery) run(ctx context.Context, l *lifeReader, p *page, hedge *fetch.Hedge) {
	if f.timeAllowed > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeAllowed)
		defer cancel()
	}
	question := *f.question
	question.Assumed, _ = l.statements.state(ctx, f.server)
	tryAgain(ctx, func() bool {
		f.free()
		f.state = question.Assumed
		f.arena = newArena(int64(f.expected))
		if l.isAsGoodAsSilent(f.server) {
			f.err = fetch.ErrSilent
			return false
		}
		request := l.asker.request(f.server, &question, f.receive)
		request.Size = f.expected
		request.IsAlone = f.isAlone
		request.ExtraTime = l.timeForNews(&question)
		wasOutOfTime := l.statements.outOfTime().Has(f.server)
		tryBegan := time.Now()
		f.err = hedge.Ask(ctx, request)
		f.isAway = question.Assumed != chain.Starting && l.gatherer.looksAway(tryBegan, f.state, f.err)
		if errors.Is(f.err, fetch.ErrSlow) {
			l.health.noteStall(f.server)
		}
		l.noteTimeout(p, f.server, f.began, f.err)
		// A server whose whole bucket is away soon uses up its allowance, and is then not asked epoch by epoch.
		refusal, isRefusal := errors.AsType[*wire.Error](f.err)
		hasFailedToRead := isRefusal && refusal.Code == wire.CodeFailed
		f.isPartlyUnreadable = hasFailedToRead && !l.health.exhaustedServers().Has(f.server)

		// A server that gave no listing is probably down, and not worth a second try, unless it may
		// only have lost two connections. Nor is one that is hurried by now.
		v := l.statements.view(0)
		mayBeUp := (v.spoke | v.retried).Has(f.server) && l.gatherer.failedAtOnce(tryBegan, f.err)
		listed := p.listings[f.server].Load()
		if listed != nil && !listed.covers(p.epochs.First) && !mayBeUp {
			return false
		}
		if wasOutOfTime && l.usedUpItsTime(tryBegan, f.err) {
			return false
		}
		failureMayPass := fetch.MayPass(f.err) && !f.stoppedShort()
		if !failureMayPass || l.isHurried(f.server) {
			return false
		}
		// Only a few questions may be open to a server, and a needless one would hold up one that is needed.
		f.isWithdrawn = f.isNeedless.Load()
		return !f.isWithdrawn
	})
}

// timeForNews returns how long an honest server may rightly keep a question waiting. While fewer than
// seven are up, it asks its peers for revocations in vain before it gives a key share (R28).
func (l *lifeReader) timeForNews(question *wire.Fetch) time.Duration {
	v := l.statements.view(0)
	if question.Want&wire.KeyShares == 0 || v.isEnough() {
		return 0
	}
	return wire.LongestWaitForNews
}

// isAsGoodAsSilent reports whether a server has run out of time with shares, and still cannot
// do what no thief can keep an honest one from doing: give a statement, and back it. It is asked
// for those again and again in the background, so a server that was only away is soon used again.
func (l *lifeReader) isAsGoodAsSilent(server int) bool {
	showsNothing := l.statements.latest(server) == nil || l.health.caughtServers().Has(server)
	return showsNothing && l.health.hasStalled(server)
}

// stoppedShort reports whether the answer is good as far as it got, and the rest of it
// should be asked for in smaller pieces. A thief may have made one of its epochs
// long or slow to read, and that must not cost the others.
func (f *delivery) stoppedShort() bool {
	mayHaveChokedOnOne := len(f.epochs) > 1 && (errors.Is(f.err, fetch.ErrSlow) || f.isPartlyUnreadable)
	return mayHaveChokedOnOne || errors.Is(f.err, errTooMuch) || errors.Is(f.err, errNoRoom)
}

func (f *delivery) receive(frame wire.Frame) error {
	if frame.Kind == wire.KindMark {
		return lowerState(&f.state, frame)
	}
	p, err := f.decode(frame)
	if err != nil {
		return err
	}
	f.reached = p.epoch
	size := int64(max(len(p.bytes), minPiece))
	if f.size+size > maxFetch {
		return errTooMuch
	}
	hasRoom := f.account.take(size, f.limit)
	if !hasRoom {
		return errNoRoom
	}
	f.size += size
	p.bytes = f.arena.Copy(p.bytes)
	f.pieces = append(f.pieces, p)
	if !p.checkpoint && f.question.Epochs.Has(p.epoch) {
		f.showRun(p)
	}
	return nil
}

// decode returns a piece that aliases the frame.
func (f *delivery) decode(frame wire.Frame) (piece, error) {
	if frame.Kind != wire.KindHeldCheckpoint {
		var m wire.HeldRun
		err := frame.Decode(&m)
		return piece{epoch: m.Epoch, bytes: m.Run}, err
	}
	var m wire.HeldCheckpoint
	if err := frame.Decode(&m); err != nil {
		return piece{}, err
	}
	f.checkpoints++
	asked := int(f.question.Epochs.Last-f.question.Epochs.First) + 1
	if f.checkpoints > proof.MaxOffersAtPosition*asked {
		return piece{}, fetch.ErrJunk
	}
	// One that cannot be read is put down to the epoch that the answer has got to.
	p := piece{epoch: f.reached, checkpoint: true, bytes: m.Checkpoint, keyShare: m.KeyShare, outsideGrant: m.OutsideGrant}
	if c, err := chain.ParseCheckpoint(m.Checkpoint); err == nil {
		p.epoch = c.Epoch
	}
	return p, nil
}

// free forgets the answer, and gives back its memory.
func (f *delivery) free() {
	f.hideRuns()
	f.account.giveBack(f.size)
	f.arena.Free()
	f.pieces = nil
	f.size = 0
	f.checkpoints = 0
	f.reached = 0
}
