package input

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
)

// A stop may be the host's last, so nothing may be left for the next start in silence (R25).
//
// Files and journals are therefore read on as usual after the signal, until each has been read as far as it
// went then. They all end together, since followers wait for each other and pass files on. One that is still
// behind after catchUpTime gets a note. That is not one of loss, since the next start goes on from its position.

// A catchUp puts off the stop of the inputs that keep positions.
type catchUp struct {
	signal context.Context
	over   context.Context // ends when those inputs are to stop

	mu      sync.Mutex
	behind  map[any]*sink // those inputs and their members by their sinks, and the files that are being passed on
	changed chan struct{}

	hasFailed atomic.Bool
	lastLook  *batching.Looker // from when over has ended; nil if there are no such inputs
}

func newCatchUp(signal, abort context.Context, inputs []*sink) *catchUp {
	over, end := context.WithCancel(context.Background())
	c := &catchUp{signal: signal, over: over, behind: map[any]*sink{}, changed: make(chan struct{}, 1)}
	for _, out := range inputs {
		out.catchUp = c
		c.expect(out, out)
	}
	context.AfterFunc(signal, func() {
		behind := c.await(abort)
		for _, out := range behind {
			c.hasFailed.Store(true)
			out.input.Report(emitter.SourceUnreadable, 0)
		}
		if len(inputs) > 0 {
			c.lastLook = (*batching.Host)(inputs[0].host).LookerSinceNow(0)
		}
		end() // The stop must not wait for a log that is stuck too.
		for _, out := range behind {
			out.log.Warn("the stop leaves some of the input unread, and the next start goes on from there")
		}
	})
	return c
}

// sealLastGap comes when all inputs have ended. Nobody looks at files while the others finish, and the stop is dated after that.
func (c *catchUp) sealLastGap() {
	if c.lastLook != nil {
		c.lastLook.End()
	}
}

// await returns the inputs that have not caught up in time.
func (c *catchUp) await(abort context.Context) []*sink {
	patience, cancel := context.WithTimeout(abort, catchUpTime)
	defer cancel()
	for len(c.stillBehind()) > 0 && patience.Err() == nil {
		select {
		case <-c.changed:
		case <-patience.Done():
		}
	}
	return c.stillBehind()
}

func (c *catchUp) stillBehind() (inputs []*sink) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, out := range c.behind {
		inputs = append(inputs, out)
	}
	return inputs
}

func (c *catchUp) hasBegun() bool { return c.signal.Err() != nil }

// expect has a stop wait for done with the same key, or else seal a note of out.
func (c *catchUp) expect(key any, out *sink) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.behind[key] = out
}

// done is also for an input that cannot be read at all, and has its own note of that.
func (c *catchUp) done(key any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.behind, key)
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// A lastRound is a follower's part in a catchUp.
type lastRound struct {
	began  time.Time // zero until it has heard of the signal
	isOver bool
}

// beginLastRound comes before a look. After the signal, it has all names looked at and all sizes taken anew.
func (f *follower) beginLastRound(now time.Time) {
	if f.lastRound.isOver || !f.out.catchUp.hasBegun() {
		return
	}
	f.leftReadAt = time.Time{}
	if f.lastRound.began.IsZero() {
		f.lastRound.began, f.folder.listedAt = now, time.Time{}
		for _, l := range f.files {
			l.isDue = false
		}
	}
}

// endLastRound comes after a look and a time of reading. Half a line at the end of a live log is no entry yet.
func (f *follower) endLastRound(lookTrouble error) {
	mayLackFiles := lookTrouble == errRotating || lookTrouble == errNoRoom
	if f.lastRound.began.IsZero() || f.lastRound.isOver || mayLackFiles {
		return
	}
	isBehind := func(l *logFile) bool {
		if l.file == nil {
			return false
		}
		isStartedOver := l.size == 0 && l.hasGrown()
		return l.isDue || l.readAsOf.Before(f.lastRound.began) || l.searched < l.size || isStartedOver
	}
	if !slices.ContainsFunc(f.files, isBehind) {
		f.lastRound.isOver = true
		f.out.catchUp.done(f.out)
	}
}

// setResumeTrouble takes the result of a start's try. A follower that cannot start has a note of that.
func (f *follower) setResumeTrouble(trouble error) {
	if trouble == nil || trouble == errRotating || trouble == errStopped {
		f.out.catchUp.expect(f.out, f.out)
	} else if f.out.catchUp.hasBegun() {
		f.out.catchUp.done(f.out)
	}
}

// lastRoundIsDue returns a channel that is closed if the follower must not rest.
func (f *follower) lastRoundIsDue() <-chan struct{} {
	if f.lastRound.isOver {
		return nil
	}
	return f.out.catchUp.signal.Done()
}
