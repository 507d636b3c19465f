package commit

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file answers backfill. A carrier sends more only once it hears Kept, so the delay
// of that answer is what keeps backfill behind live writes (R17).

// A SpareLink shares out what live writes leave of the way into the server.
type SpareLink interface {
	// NoteLive is told of the bytes of live writes, and of how long they queue if that is long.
	NoteLive(bytes int, backlog time.Duration)
	// CanMakeRoom reports whether repair and resending have much of the link, and will give way if there is a queue.
	CanMakeRoom() bool
	// AwaitResent returns when the link has had the time for so many bytes of backfill, which came at some time.
	AwaitResent(bytes int, cameAt time.Time)
}

// wideLink always has room.
type wideLink struct{}

func (wideLink) NoteLive(int, time.Duration) {}
func (wideLink) CanMakeRoom() bool           { return false }
func (wideLink) AwaitResent(int, time.Time)  {}

// A dueKept is the answer to one connection's backfill in one group.
type dueKept struct {
	ids    []uint64
	bytes  int
	cameAt time.Time
	delay  time.Duration // that the disk and the processors call for
}

// A keptLine has one connection's answers that wait. A goroutine sends them while there are any.
type keptLine struct {
	mu      sync.Mutex
	waiting []dueKept
}

// sendKept never waits.
func (o *Outbox) sendKept(answer dueKept, link SpareLink) {
	line := &o.kept
	line.mu.Lock()
	defer line.mu.Unlock()
	line.waiting = append(line.waiting, answer)
	if len(line.waiting) == 1 {
		go o.sendAllKept(answer, link)
	}
}

func (o *Outbox) sendAllKept(first dueKept, link SpareLink) {
	for answer, found := first, true; found; answer, found = o.kept.next() {
		link.AwaitResent(answer.bytes, answer.cameAt)
		time.AfterFunc(answer.delay-time.Since(answer.cameAt), func() { o.Send(&wire.Kept{IDs: answer.ids}) })
	}
}

// next drops the first answer, and returns the one after it.
func (l *keptLine) next() (answer dueKept, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = l.waiting[1:]
	if len(l.waiting) == 0 {
		l.waiting = nil
		return dueKept{}, false
	}
	return l.waiting[0], true
}

// liveWritesQueue returns the part of the wait in transit that live writes have caused themselves.
// Repair and resending keep probing for a short queue, and that is no reason for hosts to linger.
func (c *Committer) liveWritesQueue(now time.Duration) time.Duration {
	inTransit := c.transit.usualWait(now)
	if c.config.Link.CanMakeRoom() {
		return max(inTransit-hardWait, 0)
	}
	return inTransit
}
