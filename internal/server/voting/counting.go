package voting

import (
	"context"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

// This file keeps the connections of relays and peers from queueing for the count's lock. Go hands a lock that has
// a long queue from one waiter to the next on the same core, so they would all be read on that one.

// unlearntNames are those that have been read, and that the count does not have yet.
type unlearntNames struct {
	mu sync.Mutex
	placedNames
}

type placedNames struct {
	names []chain.Hash
	parts []placedPart // divide those, in order
}

type placedPart struct {
	first      agree.Place
	length     int
	areOffered bool
}

// Learn takes the names that a relay gives to some consecutive places in its roll. They matter
// only once a vote or an echo is counted, so they are left to whoever does that next.
func (v *Voter) Learn(first agree.Place, names []chain.Hash, areOffered bool) {
	u := &v.unlearnt
	u.mu.Lock()
	u.names = append(u.names, names...)
	u.parts = append(u.parts, placedPart{first: first, length: len(names), areOffered: areOffered})
	areTooMany := len(u.names) >= maxUnlearnt
	u.mu.Unlock()
	if areTooMany {
		v.lockCount()
		v.unlockCount()
	}
}

// uncountedFrames are those that have been read from the peers. Each peer has its own few to fill, and waits for those.
type uncountedFrames struct {
	queue chan *heardFrame
	spare [disperse.Servers]chan *heardFrame
}

type heardFrame struct {
	peer int
	agree.Frame
}

func newUncountedFrames() uncountedFrames {
	u := uncountedFrames{queue: make(chan *heardFrame, disperse.Servers*framesOfPeer)}
	for peer := range u.spare {
		u.spare[peer] = make(chan *heardFrame, framesOfPeer)
		for range framesOfPeer {
			u.spare[peer] <- &heardFrame{peer: peer}
		}
	}
	return u
}

// weight is what a frame counts for in the ledger's backlog. So carriers wait while the count is behind, and more
// offers do not make it slower still. All frames of three peers weigh too little for that.
func (f *heardFrame) weight() int {
	return min((f.Len()+len(f.Stored))/echoesForOffer, ledger.MaxBacklog/(disperse.Liars+1)/framesOfPeer)
}

// queueForCount copies a frame. It fails only if ctx ends.
func (v *Voter) queueForCount(ctx context.Context, peer int, m *agree.Frame) error {
	var f *heardFrame
	select {
	case f = <-v.uncounted.spare[peer]:
	case <-ctx.Done():
		return ctx.Err()
	}
	room := f.Frame
	f.Frame = *m
	f.Echoes = append(room.Echoes[:0], m.Echoes...)
	f.Runs = append(room.Runs[:0], m.Runs...)
	f.Stored = append(room.Stored[:0], m.Stored...)
	v.ledger.AddToBacklog(f.weight())
	v.uncounted.queue <- f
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
	v.ledger.AddToBacklog(-f.weight())
	v.uncounted.spare[f.peer] <- f
}

// lockCount takes the count's lock, gives it all names that have been read, and returns its time.
func (v *Voter) lockCount() (now time.Duration) {
	v.mu.Lock()
	u := &v.unlearnt
	u.mu.Lock()
	u.placedNames, v.learnt = placedNames{names: v.learnt.names[:0], parts: v.learnt.parts[:0]}, u.placedNames
	u.mu.Unlock()

	now = v.clock.now()
	names := v.learnt.names
	for _, part := range v.learnt.parts {
		v.count.Learn(part.first, names[:part.length], part.areOffered, now)
		names = names[part.length:]
	}
	return now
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
