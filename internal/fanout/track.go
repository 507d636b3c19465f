package fanout

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A track is what one stream has to do with one server.
//
// Its offers and questions wait in the order in which they were made, and one that is
// refused goes back to its place. Saves are reported in order, so whatever room a server
// has must go to the oldest. If each server took whichever came at a good moment, seven
// would seldom take the same, and nothing would be saved until nearly all of a backlog was.
type track struct {
	answerState
	slots []*slot // that are bound on the connection, the one last used first

	// A batch visits ten tracks. With these as the first memory of the slices, each visit waits for one place.
	firstWaiting [2]*request
	firstSlots   [slotsPerTrack]*slot

	skipping skipping
	resend   resendState
}

// answerState is all of a track that an acknowledgment looks at.
type answerState struct {
	waiting    []*request // in the order of byUrgency; some may have ended
	isListed   bool       // in one of its connection's lines, or among those that rest
	unanswered int        // bytes that were sent
	pacing     pacing
}

// pacing slows a track whose offers a server refuses. It outlasts a connection, so that
// a liar gains nothing by hanging up.
//
// After a refusal the track rests, and then tries one offer. The window doubles with each
// round of receipts. So a server that refuses for ever is sent one offer a second, and a
// host that is over its allowance wastes no more than it saves.
type pacing struct {
	lastRest  time.Duration // zero if a receipt has come since
	window    int           // the bytes that may be unanswered; zero means no limit
	restUntil time.Time
}

// refused begins a rest. The refusals of offers that were already on their way when it
// began say nothing new.
func (p *pacing) refused(now time.Time) {
	if now.Before(p.restUntil) {
		return
	}
	p.lastRest = min(max(2*p.lastRest, shortestRest), longestRest)
	p.restUntil = now.Add(p.lastRest)
	p.window = 1
}

// accepted widens the window by what a server has taken.
func (p *pacing) accepted(bytes int) {
	p.lastRest = 0
	if p.window == 0 {
		return
	}
	p.window += 2 * bytes
	if p.window > windows[loud] {
		p.window = 0
	}
}

// isWindowFull reports whether the track has to wait for an answer.
func (t *track) isWindowFull() bool {
	return t.pacing.window != 0 && t.unanswered >= t.pacing.window
}

// line returns where the track waits for its turn. A stream with much on its way goes
// behind the others, so that a flood slows only the host that floods (R17).
func (t *track) line() lane {
	if t.unanswered > loudAfter {
		return loud
	}
	return quiet
}

func byNumber(a, b *request) int { return cmp.Compare(a.number, b.number) }

// byUrgency is the order in which a track's requests wait.
func byUrgency(a, b *request) int {
	switch {
	case a.isChallenge() == b.isChallenge():
		return byNumber(a, b)
	case a.isChallenge():
		return -1
	}
	return 1
}

// enqueue has a request wait for a server that is connected.
func (d *dispatcher) enqueue(l *link, r *request) {
	d.wake()
	t := &r.stream.tracks[l.server]
	if r.kind == resending {
		if len(t.resend.waiting) > 2*len(r.stream.open) {
			t.resend.waiting = slices.DeleteFunc(t.resend.waiting, hasEnded)
		}
		t.resend.waiting = append(t.resend.waiting, r)
		l.connection.listForResending(t)
		return
	}

	// A server that reads nothing must not make the queue grow beyond what is open.
	if len(t.waiting) > 2*len(r.stream.open) {
		d.dropEnded(t, d.newestAt)
	}
	if r.urgent {
		t.skipping.sitOutUntil = time.Time{} // an alarm waits for nothing before it either
	}
	if t.waiting == nil {
		t.waiting = t.firstWaiting[:0]
	}
	place, isWaiting := slices.BinarySearchFunc(t.waiting, r, byUrgency)
	if !isWaiting {
		t.waiting = slices.Insert(t.waiting, place, r)
	}
	l.connection.list(t)
}

// dropEnded takes the requests that have ended off a track. If the other servers have saved
// a batch without this one, the host resends it later (R31).
func (d *dispatcher) dropEnded(t *track, now time.Time) {
	t.waiting = slices.DeleteFunc(t.waiting, func(r *request) bool {
		if r.hasEnded && r.isBatch {
			d.stats.Skipped++
			t.skipping.skipped(now)
		}
		return r.hasEnded
	})
}

// list puts a track into its line, if it has something to send and is in none.
//
// Loud streams take turns, so that a flood gets no more than a host that is merely loud. Quiet
// ones are served in the order in which their requests came. If they took turns too, a host's
// single hedge would pass the backlogs of all the others. Each host would then find its spare
// the quicker relay whenever a server is overloaded, and send everything twice (R32).
func (c *connection) list(t *track) {
	if t.isListed || len(t.waiting) == 0 || t.isWindowFull() {
		return
	}
	t.isListed = true
	if t.line() == quiet {
		c.lines[quiet].push(t, t.waiting[0].turn)
		return
	}
	c.lines[loud].push(t, c.loudTurns)
	c.loudTurns++
}

// wakeRested lists the tracks whose rest is over.
func (c *connection) wakeRested(now time.Time) {
	if now.Before(c.nextWaking) {
		return
	}
	c.nextWaking = now.Add(wakeRestedEvery)
	stillResting := c.resting[:0]
	for _, t := range c.resting {
		if now.Before(t.pacing.restUntil) {
			stillResting = append(stillResting, t)
			continue
		}
		t.isListed = false
		c.list(t)
	}
	clear(c.resting[len(stillResting):])
	c.resting = stillResting
}

// A slot is the binding of a number to a checkpoint, on one connection.
type slot struct {
	number     uint32
	checkpoint *Checkpoint
	edition    *trust.Enrollment // the life's newest when the slot was bound; the server goes by its end
	usedAt     time.Time         // when the checkpoint, or a share under it, was last sent
	isLost     bool              // the server has refused the checkpoint, or has forgotten it
	// isBroken says that the server may not have read the last share that was sent in the
	// slot. The next one then cannot be written as following it.
	isBroken bool
}

// slotOf returns the slot that is bound to a checkpoint, or nil. One from before a renewal has to be bound again.
func (t *track) slotOf(checkpoint *Checkpoint) *slot {
	for i, s := range t.slots {
		isSame := s.checkpoint == checkpoint || s.checkpoint.Hash == checkpoint.Hash
		if isSame && !s.isLost && s.edition == checkpoint.edition() {
			copy(t.slots[1:], t.slots[:i])
			t.slots[0] = s
			return s
		}
	}
	return nil
}

// bind gives a checkpoint a slot: one that is of no more use to the track, or a new one.
func (c *connection) bind(t *track, checkpoint *Checkpoint) *slot {
	replaced := slices.IndexFunc(t.slots, func(s *slot) bool {
		return s.isLost || s.checkpoint.Hash == checkpoint.Hash
	})
	if replaced < 0 && len(t.slots) == slotsPerTrack {
		replaced = len(t.slots) - 1
	}

	bound := &slot{checkpoint: checkpoint, edition: checkpoint.edition()}
	if replaced < 0 {
		bound.number = c.newSlotNumber()
	} else {
		bound.number = t.slots[replaced].number
		t.slots = slices.Delete(t.slots, replaced, replaced+1)
	}
	if t.slots == nil {
		t.slots = t.firstSlots[:0]
	}
	t.slots = slices.Insert(t.slots, 0, bound)
	return bound
}

// newSlotNumber prefers one that has been used, since the server holds memory for every
// number up to the highest.
func (c *connection) newSlotNumber() uint32 {
	if len(c.freeSlots) == 0 {
		c.slotCount++
		return c.slotCount - 1
	}
	last := len(c.freeSlots) - 1
	number := c.freeSlots[last]
	c.freeSlots = c.freeSlots[:last]
	return number
}

// releaseSlots frees the slots of a stream that has closed.
func (c *connection) releaseSlots(t *track) {
	for _, s := range t.slots {
		c.freeSlots = append(c.freeSlots, s.number)
	}
	t.slots = nil
}

// A queue is first in, first out.
type queue[T any] struct {
	items []T
	taken int
}

func (q *queue[T]) isEmpty() bool { return q.taken == len(q.items) }

func (q *queue[T]) rest() []T { return q.items[q.taken:] }

func (q *queue[T]) push(item T) {
	if q.taken > len(q.items)/2 {
		q.items = slices.Delete(q.items, 0, q.taken)
		q.taken = 0
	}
	q.items = append(q.items, item)
}

func (q *queue[T]) pop() T {
	item := q.items[q.taken]
	clear(q.items[q.taken : q.taken+1])
	q.taken++
	return item
}

func (q *queue[T]) removeIf(isUnwanted func(T) bool) {
	q.items = slices.Delete(q.items, 0, q.taken)
	q.taken = 0
	q.items = slices.DeleteFunc(q.items, isUnwanted)
}
