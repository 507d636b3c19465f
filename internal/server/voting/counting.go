package voting

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file keeps the relays' connections from queueing for the count's lock. Go hands a lock that has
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
	first  agree.Place
	length int
}

// Learn takes the names that a relay gives to some consecutive places in its roll. They matter
// only once a vote or an echo is counted, so they are left to whoever does that next.
func (v *Voter) Learn(first agree.Place, names []chain.Hash) {
	u := &v.unlearnt
	u.mu.Lock()
	u.names = append(u.names, names...)
	u.parts = append(u.parts, placedPart{first: first, length: len(names)})
	areTooMany := len(u.names) >= maxUnlearnt
	u.mu.Unlock()
	if areTooMany {
		v.lockCount()
		v.unlockCount()
	}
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
		v.count.Learn(part.first, names[:part.length], now)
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
