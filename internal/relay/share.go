package relay

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// This file keeps one host from delaying its neighbours. Package fanout does the same
// for the way to the servers.

// sharedMemory is what the open requests of all hosts take.
type sharedMemory struct {
	limit int64
	used  atomic.Int64
}

// makeRoom reports whether a host that holds so many bytes may have so many more.
//
// With many hosts an even share is less than one large batch. So a host that finds no room takes
// it from the one that holds most, for as long as that holds more than this one would. Waiting
// would not do, since the servers keep a thief's junk unanswered. Thieves thus leave an honest
// host as much as each of them has, and a host within its even share never loses anything.
func (r *Relay) makeRoom(held, more int64) bool {
	if held+more > mostMemoryOfAHost {
		return false
	}
	if r.memory.hasRoom(held, more, r.sessions.count) {
		return true
	}
	for lacking := more; lacking > 0; {
		greediest := r.sessions.holdingMoreThan(held + more)
		if greediest == nil {
			return false
		}
		freed := greediest.giveUpNewest()
		if freed == 0 {
			return false
		}
		lacking -= freed
	}
	return true
}

// hasRoom is makeRoom without taking from another host.
//
// Half of the limit goes to whoever asks first. The other half is divided evenly, so a host
// that holds little always finds room, whatever the others do.
func (m *sharedMemory) hasRoom(held, more int64, hosts func() int) bool {
	half := m.limit / 2
	if m.used.Load()+more <= half {
		return true
	}
	evenShare := half / int64(max(hosts(), 1))
	return held+more <= evenShare
}

// turns share half of the processors among the hosts that send more than is usual, one
// request at a time. Any number of floods then leave the other half to the usual hosts,
// and an honest host that is merely loud gets as much as a flood does.
type turns struct{ cores *semaphore.Weighted }

func newTurns(cores int) turns {
	return turns{cores: semaphore.NewWeighted(int64(max(cores/2, 1)))}
}

// newUsualRate returns the account that says whether one host sends more than is usual.
func newUsualRate() *rate.Limiter { return rate.NewLimiter(usualBytesPerSecond, usualBytesAtOnce) }

// run does the work for a request of so many bytes. If those are beyond the host's usual
// rate, it waits for a turn first.
func (t turns) run(ctx context.Context, usual *rate.Limiter, bytes int, work func() error) error {
	isUsual := usual.AllowN(time.Now(), requestOverhead+bytes)
	if isUsual {
		return work()
	}
	if err := t.cores.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.cores.Release(1)
	return work()
}
