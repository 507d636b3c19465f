package relay

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shardwitness/shardwitness/internal/flow"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file keeps one host from delaying its neighbours. Package fanout does the same
// for the way to the servers.

// takeRoom reports whether a host may have so many more bytes of requests open, and if so counts them.
//
// Half of the memory goes to whoever asks first. The other half is divided evenly, so a host that
// holds little always finds room, whatever the others do.
func (r *Relay) takeRoom(host trust.Key, bytes int64, now time.Duration) bool {
	half := r.roomSize / 2
	terms := flow.Terms{
		Own:      half / int64(max(r.sessions.count(), 1)),
		Most:     min(max(r.roomSize/requestMemoryPerHost, leastMemoryOfAHost), mostMemoryOfAHost),
		Shared:   half,
		IsMoving: now < time.Duration(r.savesQuicklyUntil.Load()),
	}
	return r.room.Take(host, bytes, terms, now, r.giveUpNewestOf)
}

// giveUpNewestOf turns away a host's newest open request after all, and returns the memory that this frees.
func (r *Relay) giveUpNewestOf(host trust.Key) (freed int64) {
	s := r.sessions.of(host)
	if s == nil {
		return 0
	}
	id, wasOpen := s.stream.DropNewest()
	if !wasOpen {
		return 0
	}
	ended, _ := s.endRequest(id, s.turnAway(id))
	return ended.memory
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
