package voting

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

// This file keeps the peers' links from queueing for the count's lock. Go hands a lock that has a long
// queue from one waiter to the next on the same core, so they would all be read on that one.

// uncountedFrames are those that have been read from the peers. Each peer has room of its own, and waits for that.
type uncountedFrames struct {
	queue chan *heardFrame
	room  [disperse.Servers]*semaphore.Weighted // in bytes
	// weight is what each peer's frames count for in the ledger's backlog. So carriers wait while the count
	// is behind, and more offers do not make it slower still. Three peers can never weigh enough for that.
	weight [disperse.Servers]atomic.Int64
}

const mostWeightOfPeer = ledger.MaxBacklog / (disperse.Liars + 1)

type heardFrame struct {
	peer         int
	room, weight int64
	agree.Frame
}

var spareFrames = sync.Pool{New: func() any { return new(heardFrame) }}

func newUncountedFrames() *uncountedFrames {
	u := &uncountedFrames{queue: make(chan *heardFrame, disperse.Servers*framesOfPeer)}
	for peer := range u.room {
		u.room[peer] = semaphore.NewWeighted(framesOfPeer * leastRoomOfFrame)
	}
	return u
}

// copyFrame returns a copy that outlasts the connection's buffer.
func copyFrame(peer int, m *agree.Frame) *heardFrame {
	f := spareFrames.Get().(*heardFrame)
	old := f.Frame
	*f = heardFrame{peer: peer, Frame: *m}
	f.Voted = append(old.Voted[:0], m.Voted...)
	f.Stored = append(old.Stored[:0], m.Stored...)
	f.room = int64(max(leastRoomOfFrame, heardEchoMemory*(cap(f.Voted)+cap(f.Stored))))
	return f
}

// queueForCount is for the one goroutine that listens to a peer. It fails only if ctx ends.
func (v *Voter) queueForCount(ctx context.Context, peer int, m *agree.Frame) error {
	u := v.uncounted
	f := copyFrame(peer, m)
	if err := u.room[peer].Acquire(ctx, f.room); err != nil {
		return err
	}
	weight := max(leastWeightOfFrame, f.Len()/echoesForOffer)
	f.weight = min(int64(weight), mostWeightOfPeer-u.weight[peer].Load())
	u.weight[peer].Add(f.weight)
	v.ledger.AddToBacklog(int(f.weight))
	u.queue <- f
	return nil
}

// countFrames counts all that have queued under one taking of the lock, again and again, until ctx ends.
func (v *Voter) countFrames(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-v.uncounted.queue:
			others := len(v.uncounted.queue) // so all of them were read before the count's time is
			now := v.lockCount()
			v.countFrame(first, now)
			for range others {
				v.countFrame(<-v.uncounted.queue, now)
			}
			v.unlockCount()
		}
	}
}

func (v *Voter) countFrame(f *heardFrame, now time.Duration) {
	v.count.Hear(f.peer, &f.Frame, now)
	v.ledger.AddToBacklog(-int(f.weight))
	v.uncounted.weight[f.peer].Add(-f.weight)
	v.uncounted.room[f.peer].Release(f.room)
	if f.room <= keptHeardFrame {
		spareFrames.Put(f)
	}
}

// lockCount takes the count's lock, and returns its time.
func (v *Voter) lockCount() (now time.Duration) {
	v.mu.Lock()
	return v.clock.now()
}

// unlockCount hands the ledger what the count has found agreed or secured, and lets go of the lock.
func (v *Voter) unlockCount() {
	v.ledger.NoteSecured(v.count.TakeSecured())
	v.ledger.NoteAgreed(v.count.TakeAgreed())
	v.mu.Unlock()
}

// lockInquirer takes the inquirer's lock, and returns its time. Nobody holds both locks.
func (v *Voter) lockInquirer() (now time.Duration) {
	v.inquiring.Lock()
	return v.inquirerClock.now()
}
