package beat

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Rounds are worth their wait from so many arrivals in a beat, counted over so many beats.
	manyArrivals = 8
	countedBeats = 20
	// So many cores take a beat of a whole fleet in half a beat, and more would only be woken.
	mostReaders = 4
)

// Rounds has a few goroutines go round many connections, once in a beat.
//
// Votes are synced only that often anyway. A thread that sleeps and wakes for each packet costs a tenth of
// a busy server's time, since it finds its core halted and its caches cold (journal/intake-cost.md).
//
// A member's turn may last for any time, and so keep one of those goroutines. But whoever has had no turn by the next round
// then gets a goroutine of its own. So no member waits for more than two beats, whatever the others do.
type Rounds struct {
	readers int
	beat    func() time.Duration
	onEnd   func()

	mu      sync.Mutex
	members int
	due     []*member   // in this round
	next    []*member   // have had their turn
	timer   *time.Timer // runs while there are members

	arrivals     int // since countedSince
	countedSince time.Time
	isBusy       bool
}

type member struct {
	takeTurn func() (stays bool)
	left     chan struct{}
}

// NewRounds returns rounds that may use so many cores. They ask for the length of each beat, and tell onEnd when all turns of a round are over.
func NewRounds(cores int, beat func() time.Duration, onEnd func()) *Rounds {
	return &Rounds{readers: min(cores, mostReaders), beat: beat, onEnd: onEnd}
}

// NoteArrival counts something that has come on any connection that could join. It reports whether rounds are now worth joining.
func (r *Rounds) NoteArrival() (isBusy bool) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arrivals++
	if beats := now.Sub(r.countedSince) / Short; beats >= countedBeats {
		r.isBusy = time.Duration(r.arrivals) >= manyArrivals*beats
		r.arrivals, r.countedSince = 0, now
	}
	return r.isBusy
}

// Join has takeTurn called once in each round, and returns when that has reported false.
// The calls follow each other, so they may use what is only for the caller's goroutine.
func (r *Rounds) Join(takeTurn func() (stays bool)) {
	m := &member{takeTurn: takeTurn, left: make(chan struct{})}
	r.mu.Lock()
	r.members++
	r.next = append(r.next, m)
	if r.timer == nil {
		r.timer = time.AfterFunc(r.untilRound(), r.begin)
	}
	r.mu.Unlock()
	<-m.left
}

// untilRound has it begin in the middle of a beat, so that its votes are in that beat's group.
func (r *Rounds) untilRound() time.Duration {
	length := r.beat()
	return Wait(time.Now().Add(length/2), 0, length)
}

// begin runs in a new goroutine for each round.
func (r *Rounds) begin() {
	r.mu.Lock()
	readers := max(min(r.readers, len(r.next)), len(r.due))
	r.due = append(r.due, r.next...)
	clear(r.next)
	r.next = r.next[:0]
	if r.members > 0 {
		r.timer.Reset(r.untilRound())
	} else {
		r.timer = nil
	}
	r.mu.Unlock()

	atWork := new(atomic.Int64)
	atWork.Store(int64(readers))
	for range readers - 1 {
		go r.giveTurns(atWork)
	}
	r.giveTurns(atWork)
}

func (r *Rounds) giveTurns(atWork *atomic.Int64) {
	for m := r.takeDue(); m != nil; m = r.takeDue() {
		r.endTurn(m, m.takeTurn())
	}
	if atWork.Add(-1) == 0 {
		r.onEnd()
	}
}

func (r *Rounds) takeDue() *member {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.due) == 0 {
		return nil
	}
	m := r.due[0]
	r.due[0] = nil
	r.due = r.due[1:]
	return m
}

func (r *Rounds) endTurn(m *member, stays bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if stays {
		r.next = append(r.next, m)
		return
	}
	r.members--
	close(m.left)
}

// Members returns how many have joined, and not left.
func (r *Rounds) Members() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.members
}
