package fetch

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A call is a request on its way. It waits in a lane, and is then part of a question.
type call struct {
	Request
	began       time.Time
	linger      time.Duration // how long it waits in its lane, unless others join it
	longestWait time.Duration // and how long if they keep doing so
	ended       chan struct{}
	isProbe     bool // it says nothing of how fast its server delivers

	// holdUntil is how long it may be held back beyond sendBy, while its caller is busy.
	holdUntil time.Time

	// delivering is held while Each runs, so that the caller can wait for that to be over.
	delivering gate.Lock

	// These are guarded by the fetcher's mutex.
	isAlone  bool      // it needs a question of its own
	sendBy   time.Time // when its longestWait in the lane is over
	heldAt   time.Time // when it was last held back; zero if it never was
	question *question // nil while it waits in a lane
	err      error     // set before ended is closed
}

func (f *Fetcher) newCall(request Request, linger time.Duration) *call {
	// A server answers the parts of a question one after another. A caller that reads only one
	// host does better to have its parts answered side by side.
	largePart := defaultLargePart
	if linger > 0 {
		largePart = f.config.LargePart
	}
	return &call{
		Request:     request,
		began:       time.Now(),
		linger:      linger,
		longestWait: time.Duration(1+f.config.Renewals) * linger,
		ended:       make(chan struct{}),
		isAlone:     request.IsAlone || request.Size > largePart,
	}
}

// newLingeringCall returns a call that waits for company as the fetcher is set to.
func (f *Fetcher) newLingeringCall(request Request) *call {
	linger := f.Linger()
	c := f.newCall(request, linger)
	hold := longestHold * linger
	if f.config.IsBusy == nil {
		hold = min(hold, f.config.Patience/holdsInPatience)
	}
	c.holdUntil = c.began.Add(hold)
	return c
}

// age returns how long a call has taken. The time for which it was held back is not its
// server's doing, and is left out. The fetcher's mutex is held.
func (c *call) age(now time.Time) time.Duration {
	if c.heldAt.IsZero() {
		return now.Sub(c.began)
	}
	return now.Sub(c.heldAt)
}

func (c *call) hasEnded() bool {
	select {
	case <-c.ended:
		return true
	default:
		return false
	}
}

// deliver passes on a frame, unless the call has ended.
func (c *call) deliver(frame wire.Frame) (isWanted bool, err error) {
	c.delivering.Lock()
	defer c.delivering.Unlock()
	if c.hasEnded() {
		return false, nil
	}
	return true, c.Each(frame)
}

// result returns how a call has ended, once Each is no longer running.
func (c *call) result() error {
	c.delivering.Lock()
	defer c.delivering.Unlock()
	c.Each = nil // a slow server's lane must not keep the caller's memory
	return c.err
}

// end ends a call, unless it has ended already. The fetcher's mutex is held.
func (c *call) end(err error) {
	if c.hasEnded() {
		return
	}
	c.err = err
	close(c.ended)
	c.leaveQuestion()
}

func (c *call) leaveQuestion() {
	if c.question != nil {
		c.question.loseCall()
		c.question = nil
	}
}

// abandon ends a call that its caller no longer waits for.
func (f *Fetcher) abandon(c *call, cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !c.hasEnded() {
		f.servers[c.Server].noteAbandoned(c)
		c.end(cause)
	}
}

// stopCall ends a call whose Each has returned an error. That is the caller's choice, and
// only the caller knows whether the server or the host is to blame for it.
func (f *Fetcher) stopCall(c *call, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, wire.ErrEnough) {
		c.end(nil)
		return
	}
	c.end(fromServer(c.Server, err))
}

// endCall does what the server's EndPart says.
func (f *Fetcher) endCall(q *question, c *call, end *wire.EndPart) {
	f.mu.Lock()
	defer f.mu.Unlock()
	q.movedAt = time.Now()
	switch {
	case c.hasEnded():
	case end.AskAlone:
		c.leaveQuestion()
		c.isAlone = true
		f.servers[c.Server].lanes[laneOf(c)].add(c)
		f.dispatch(c.Server)
	case end.Failure != nil:
		f.servers[c.Server].noteFailed(end.Failure)
		c.end(fromServer(c.Server, end.Failure))
	default:
		f.servers[c.Server].noteDelivered(c)
		c.end(nil)
	}
}

func fromServer(server int, err error) error { return fmt.Errorf("server %d: %w", server, err) }
