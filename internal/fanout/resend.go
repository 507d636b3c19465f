package fanout

import (
	"maps"
	"math"
	"slices"
	"time"
)

// This file shares a connection's window for resendings among its streams (R26, R31).
//
// A server keeps a stolen host's junk unanswered until that host's fines are paid. So streams take
// turns, each has little on its way, and what the server is keeping back leaves the window.

// resendState is what one track has to do with resendings.
type resendState struct {
	waiting    []*request // oldest first; some may have ended
	isListed   bool       // in its connection's resendLine
	unanswered int        // bytes that were sent
	lastNumber uint64     // of those

	ticksOvertaken int
	// isKeptBack says that those bytes do not count against the window. Nothing more is sent until they are answered.
	isKeptBack bool
}

// mayGoOn reports whether the track may be sent another resending. An honest host has only one at a time.
func (s *resendState) mayGoOn() bool { return !s.isKeptBack && s.unanswered < loudAfter }

// A fading is a count in which the past counts ever less.
type fading struct {
	amount float64
	at     time.Time
}

// fade brings the count up to date, so that it stands for about the last span.
func (f *fading) fade(now time.Time, span time.Duration) {
	if now.After(f.at) {
		f.amount *= math.Exp(-now.Sub(f.at).Seconds() / span.Seconds())
		f.at = now
	}
}

// mayResendMore keeps what is on its way to about what the server has kept in the last resentAhead.
//
// A server answers as fast as its link can spare the room (R17). A whole window that was sent at once would
// stand in the way of live offers. A few streams may always go on, since a thief's may never be answered.
func (c *connection) mayResendMore(now time.Time) bool {
	c.latelyKept.fade(now, resentAhead)
	return len(c.inWindow) < leastResending || float64(c.unanswered[backfill]) < c.latelyKept.amount
}

func hasEnded(r *request) bool { return r.hasEnded }

// listForResending puts a track at the back of the line, if it has a resending that may go.
func (c *connection) listForResending(t *track) {
	s := &t.resend
	if !s.isListed && len(s.waiting) > 0 && s.mayGoOn() {
		s.isListed = true
		c.resendLine.push(t)
	}
}

// takeResendingTurn sends one resending of the track at the front of the line.
func (c *connection) takeResendingTurn(next *round) {
	t := c.resendLine.pop()
	s := &t.resend
	s.isListed = false
	if len(s.waiting) > 0 && s.mayGoOn() {
		r := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		if !r.hasEnded {
			c.sendResending(r, next)
			s.lastNumber = c.open.next - 1
		}
	}
	c.listForResending(t)
}

// countResent adds to the bytes of a track's resendings that are unanswered, or takes away.
func (c *connection) countResent(t *track, bytes int) {
	s := &t.resend
	s.unanswered += bytes
	if s.isKeptBack {
		c.keptBack += bytes
	} else {
		c.unanswered[backfill] += bytes
		c.inWindow[t] = true
	}
	if s.unanswered == 0 {
		delete(c.inWindow, t)
		s.isKeptBack = false
		s.ticksOvertaken = 0
	}
}

// passOverKeptBack takes out of the window the resendings that the server is keeping back.
//
// Time alone does not show that, since a narrow link is slow too, and must get no more than the window.
// But once something later has been answered, they have crossed the link. An honest host's are then
// answered within the second by which a server paces them.
func (d *dispatcher) passOverKeptBack(c *connection) {
	var overdue []*resendState
	bytes := 0
	for t := range c.inWindow {
		s := &t.resend
		if c.highestAnswered <= s.lastNumber {
			s.ticksOvertaken = 0
			continue
		}
		s.ticksOvertaken++
		if s.ticksOvertaken >= ticksUntilKeptBack {
			overdue = append(overdue, s)
			bytes += s.unanswered
		}
	}
	// A liar that keeps everything back must not make the connection remember without a bound.
	if bytes == 0 || c.keptBack >= mostKeptBack {
		return
	}
	for _, s := range overdue {
		s.isKeptBack = true
	}
	maps.DeleteFunc(c.inWindow, func(t *track, _ bool) bool { return t.resend.isKeptBack })
	c.unanswered[backfill] -= bytes
	c.keptBack += bytes
	d.wake()
}

// dropEndedResendings is for a line that does not move, which would keep closed streams for ever.
func (c *connection) dropEndedResendings() {
	c.resendLine.removeIf(func(t *track) bool {
		s := &t.resend
		s.isListed = slices.ContainsFunc(s.waiting, func(r *request) bool { return !r.hasEnded })
		return !s.isListed
	})
}
