package gather

import (
	"context"
	"sync"
	"time"
)

// A pauseWatch knows when this process last stood still. A call that such a pause has broken says nothing of its server.
type pauseWatch struct {
	mu        sync.Mutex
	lastRan   time.Time
	resumedAt time.Time
}

// watchPauses watches until ctx ends.
func watchPauses(ctx context.Context) *pauseWatch {
	p := &pauseWatch{lastRan: time.Now()}
	go func() {
		for sleep(ctx, heartbeat) == nil {
			p.lastResumed()
		}
	}()
	return p
}

// lastResumed returns when the last pause ended. Whoever runs first after a pause notices it here.
func (p *pauseWatch) lastResumed() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if now.Sub(p.lastRan) > longestHeartbeat {
		p.resumedAt = now
	}
	p.lastRan = now
	return p.resumedAt
}

func (p *pauseWatch) wasPausedSince(moment time.Time) bool { return p.lastResumed().After(moment) }

// sleep sleeps for some time, and once more if a pause has taken that time from those who were to use it.
func (p *pauseWatch) sleep(ctx context.Context, d time.Duration) error {
	began := time.Now()
	if err := sleep(ctx, d); err != nil || !p.wasPausedSince(began) {
		return err
	}
	return sleep(ctx, d)
}
