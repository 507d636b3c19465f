package fanout

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file turns the dispatcher's rounds into frames, and has them written.
//
// One goroutine composes for all ten servers, so a batch comes into a processor's cache once and not ten times. It is
// also the only one that reads a batch, so it knows when that memory is free. It waits for no server: each connection
// has a goroutine that only writes, and gets no further round until that has finished.

// A composer belongs to the goroutine that runs it.
type composer struct {
	fanout     *Fanout
	due        []*socket
	loans      []Loan
	askAgainAt [disperse.Servers]time.Time
}

// run composes for all servers at most once in a beat. In between, it goes on for those that had more waiting than a round takes.
func (c *composer) run(ctx context.Context) {
	f := c.fanout
	timer := time.NewTimer(0)
	defer timer.Stop()
	var nextBeat time.Time
	for {
		now := time.Now()
		mayHaveWork := f.mayHaveWork
		wakeAt := earliest(c.askAgainAt[:])
		if now.Before(nextBeat) {
			mayHaveWork = nil
			wakeAt = nextBeat
		}
		timer.Stop()
		if !wakeAt.IsZero() {
			timer.Reset(wakeAt.Sub(now))
		}

		select {
		case <-ctx.Done():
			return
		case <-f.mayGoOn:
			c.compose(time.Now(), func(s *socket) bool { return s.hasMore })
			continue
		case <-timer.C:
			if mayHaveWork == nil {
				continue // the beat has come, and there may be nothing to do in it
			}
		case <-mayHaveWork:
		}
		now = time.Now()
		clear(c.askAgainAt[:])
		c.compose(now, func(*socket) bool { return true })
		nextBeat = f.beat.after(now)
	}
}

// earliest passes over times that are zero, and returns zero if all are.
func earliest(times []time.Time) (first time.Time) {
	for _, t := range times {
		if first.IsZero() || !t.IsZero() && t.Before(first) {
			first = t
		}
	}
	return first
}

// compose has the next round written to each connection that is due.
func (c *composer) compose(now time.Time, isDue func(*socket) bool) {
	f := c.fanout
	f.do(func(d *dispatcher) {
		c.loans = d.takeLoans(c.loans)
		for server, s := range f.sockets {
			if s != nil && isDue(s) {
				c.askAgainAt[server] = c.takeRound(d, s, now)
			}
		}
	})
	for _, s := range c.due {
		s.encoder.sentAt = uint64(max(now.Sub(s.connectedAt), 0).Milliseconds())
		err := s.encoder.queue(&s.next)
		if err != nil {
			s.hangUp(err)
			continue
		}
		raise(s.mayWrite)
	}
	clear(c.due)
	c.due = c.due[:0]

	// Their offers had ended before this event, and all earlier rounds have been composed.
	for _, loan := range c.loans {
		loan.Return()
	}
	clear(c.loans)
	c.loans = c.loans[:0]
}

// takeRound is called within an event. A connection that is still writing says itself when it can go on.
func (c *composer) takeRound(d *dispatcher, s *socket, now time.Time) (askAgainAt time.Time) {
	if s.isWriting {
		s.hasMore = true
		return time.Time{}
	}
	s.next = d.nextRound(s.server, s.next.messages, now)
	s.hasMore = s.next.isFull()
	s.isWriting = s.next.ping || len(s.next.messages) > 0
	if s.isWriting {
		c.due = append(c.due, s)
	}
	return s.next.askAgainAt
}

// writeRounds writes what is composed for the server, until the connection ends.
func (s *socket) writeRounds(ctx context.Context) error {
	f := s.fanout
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.mayWrite:
		}
		if err := s.conn.FlushAsOne(); err != nil {
			return err
		}
		f.do(func(*dispatcher) {
			s.isWriting = false
			if s.hasMore {
				raise(f.mayGoOn)
			}
		})
	}
}
