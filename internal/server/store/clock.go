package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

const (
	clockFile = "clock"

	// maxJump is how far the wall clock may be from the steady one before
	// expiry pauses. It lets a server be down over a weekend.
	maxJump = int64(72 * time.Hour / time.Microsecond)

	saveClockEvery = int64(10 * time.Minute / time.Microsecond)
)

// A steadyClock is the time that expiry goes by. It follows the wall clock, but
// never runs more than a tenth faster than time passes for the process. So no
// setting of the wall clock, in one step or in many, makes anything old.
type steadyClock struct {
	now    atomic.Int64
	paused atomic.Bool

	mu      gate.Lock
	elapsed time.Duration // when now was set
	saved   int64
}

func apart(a, b int64) bool { return a-b > maxJump || b-a > maxJump }

// loadClock goes on from the time that was saved, or else from the newest file.
func (s *Store) loadClock() error {
	r, err := s.readState(clockFile, kindClock)
	if err != nil {
		return err
	}
	wall, v := s.opts.Now().UnixMicro(), s.view.Load()
	var now int64
	if r != nil {
		now = r.I64()
		s.clock.saved = now
	}
	if now == 0 {
		for _, f := range slices.Concat(v.segments, v.logs) {
			now = max(now, f.since)
		}
	}
	if now == 0 || !s.opts.ClockIs.IsZero() && !apart(wall, s.opts.ClockIs.UnixMicro()) {
		now = wall
	}
	s.clock.now.Store(now)
	return unlessFull(s.tickClock())
}

func (s *Store) tickClock() error {
	c := &s.clock
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, passed := s.opts.Now().UnixMicro(), (s.elapsed() - c.elapsed).Microseconds()
	c.elapsed += time.Duration(passed) * time.Microsecond
	now := c.now.Load() + passed
	jumped := apart(wall, now)
	if !jumped {
		now = min(wall, now+passed/10)
	}
	if c.now.Store(now); c.paused.Swap(jumped) != jumped && jumped {
		s.opts.Logger.Error("the clock has jumped, so nothing expires: set it back or, if it is right, start the server with --clock-is and today's date",
			"clock", time.UnixMicro(wall).UTC(), "expected", time.UnixMicro(now).UTC())
	}
	if now >= c.saved && now-c.saved < saveClockEvery {
		return nil
	}
	err := s.writeState(clockFile, kindClock, codec.I64(nil, now))
	if err == nil {
		c.saved = now
	}
	return err
}

// peersConfirmClock reports whether the peers agree with the wall clock just now.
func (s *Store) peersConfirmClock() bool { return s.opts.PeersConfirm(s.opts.Now().UnixMicro()) }

func (s *Store) isExpiryPaused() bool { return s.clock.paused.Load() || !s.peersConfirmClock() }

// redate leaves a group as it is, unless the wall clock has jumped back. What
// its records say then would have them expire as soon as it is set right.
func (s *Store) redate(g *Group, wall int64) {
	if now := s.clock.now.Load(); now-wall > maxJump {
		g.postdate(now)
	}
}
