package fetch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget/brake"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var errUnwanted = errors.New("nobody waits for its answer any more")

// A question is some calls that were put to a server together.
type question struct {
	server int
	began  time.Time
	calls  []*call
	reader *wire.PartReader
	hangUp context.CancelCauseFunc

	// These count the answer's bytes as they arrive, and as whole frames.
	received, framed atomic.Int64
	partsEnded       atomic.Int64
	metered          int64
	unwantedBytes    int // of the frames for calls that have ended

	movedAt   time.Time     // when it began, or last ended a part; guarded by the fetcher's mutex
	waitedFor int           // calls that are still its own; guarded by the fetcher's mutex
	unwanted  chan struct{} // closed when there are none
}

func newQuestion(server int, calls []*call) *question {
	q := &question{
		server:    server,
		began:     time.Now(),
		movedAt:   time.Now(),
		calls:     calls,
		reader:    wire.NewPartReader(len(calls)),
		waitedFor: len(calls),
		unwanted:  make(chan struct{}),
	}
	for _, c := range calls {
		c.question = q
	}
	return q
}

// bytes returns how much of the answer has come.
func (q *question) bytes() int64 { return max(q.received.Load(), q.framed.Load()) }

// extraTime returns the most that any of its calls allows.
func (q *question) extraTime() (most time.Duration) {
	for _, c := range q.calls {
		most = max(most, c.ExtraTime)
	}
	return most
}

// meter puts some of the answer's bytes down to a call.
func (q *question) meter(c *call, bytes int64) error {
	q.metered += bytes
	if c.Meter == nil {
		return nil
	}
	return c.Meter(bytes)
}

func (q *question) loseCall() {
	q.waitedFor--
	if q.waitedFor == 0 {
		close(q.unwanted)
	}
}

// open puts a question, which takes a place in its lane for as long as anybody waits for it.
// The mutex is held.
func (f *Fetcher) open(server int, l *lane, calls []*call) {
	if len(calls) == 0 {
		return
	}
	q := newQuestion(server, calls)
	l.count(q, +1)
	f.running.Go(func() {
		f.run(q, func() {
			took := time.Since(q.began)
			f.servers[server].noteWholeAnswer(q.bytes(), took)
			hasStalled := took >= f.config.Patience && q.bytes() < leastProgress
			if !hasStalled || !f.isLinkIdle() {
				l.resize(took, f.config.Patience)
			}
			l.count(q, -1)
			f.dispatch(server)
		})
	})
}

// run gets a question's answer, and ends all of its calls. It calls vacate, with the mutex
// held, as soon as nobody waits for the question any more.
func (f *Fetcher) run(q *question, vacate func()) {
	var ctx context.Context
	ctx, q.hangUp = context.WithCancelCause(f.lifetime)
	defer q.hangUp(nil)
	answered := make(chan error, 1)
	go func() { answered <- f.converse(ctx, q) }()

	isOver, err := f.watch(q, answered)

	f.mu.Lock()
	f.failCalls(q, err)
	vacate()
	f.mu.Unlock()

	if !isOver {
		f.awaitLateAnswer(q, answered, err)
	}
}

// converse asks the question, and hands each frame to its call.
func (f *Fetcher) converse(ctx context.Context, q *question) error {
	message := &wire.AskParts{Parts: make([]wire.Part, len(q.calls))}
	for i, c := range q.calls {
		message.Parts[i] = c.Part
	}
	ctx = wire.CountReceived(ctx, &q.received)
	err := f.client.Ask(ctx, q.server, message, func(frame wire.Frame) error { return f.route(q, frame) })
	if err != nil {
		// What made no whole frame of a part has used the link all the same.
		q.meter(q.calls[0], q.bytes()-q.metered)
		return err
	}
	if err := q.reader.Done(); err != nil {
		return fromServer(q.server, err)
	}
	return nil
}

func (f *Fetcher) route(q *question, frame wire.Frame) error {
	q.framed.Add(int64(len(frame.Body)))
	brake.Pace(len(frame.Body) + frameCost)
	number, end, err := q.reader.Next(frame)
	if err != nil || frame.Kind == wire.KindBeginPart {
		return err
	}
	c := q.calls[number]
	if err := q.meter(c, int64(len(frame.Body))); err != nil {
		return err
	}
	if end != nil {
		q.unwantedBytes = 0
		q.partsEnded.Add(1)
		f.endCall(q, c, end)
		return nil
	}

	isWanted, err := c.deliver(frame)
	if err != nil {
		f.stopCall(c, err)
	}
	if isWanted {
		return nil
	}
	// An honest server keeps each part of a shared question small, so passing over the rest
	// of one costs the others little. A question's only part is better hung up on.
	q.unwantedBytes += len(frame.Body) + frameCost
	if q.unwantedBytes > maxUnwantedBytes {
		return ErrJunk
	}
	return nil
}

// failCalls ends the calls that a question has left unanswered. The mutex is held.
func (f *Fetcher) failCalls(q *question, err error) {
	if q.waitedFor == 0 {
		return
	}
	if f.lifetime.Err() != nil {
		err = ErrClosed
	}
	s := &f.servers[q.server]
	s.noteFailed(err)
	for _, c := range q.calls {
		if c.question != q {
			continue
		}
		if errors.Is(err, ErrSlow) {
			f.beginSilence(q.server, c.Part)
		}
		c.end(err)
	}
}

// awaitLateAnswer gives an answer that nobody waits for a moment to end. The only way to cancel
// a question is to hang up, and the next handshake would cost more than a short answer does.
func (f *Fetcher) awaitLateAnswer(q *question, answered <-chan error, failure error) {
	late := &f.servers[q.server].lateAnswers
	hasRoom := late.Add(1) <= maxLateAnswers
	defer late.Add(-1)
	if hasRoom && errors.Is(failure, errUnwanted) {
		select {
		case <-answered:
			return
		case <-time.After(lateAnswerGrace):
		}
	}
	q.hangUp(failure)
	<-answered
}
