package tail

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// turns says when each server is to be asked. A turn comes when those before it have replied, or have had their time.
// Only await may be called by other goroutines.
type turns struct {
	servers [3]disperse.Set
	come    [3]chan struct{}
	open    [3]func()
	hangUp  func()

	began   time.Time
	replied disperse.Set
	timers  []*time.Timer
}

func newTurns(first, last disperse.Set, hangUp func()) *turns {
	t := &turns{began: time.Now(), hangUp: hangUp}
	t.servers = [3]disperse.Set{first, disperse.Everyone &^ first &^ last, last &^ first}
	for turn := range t.come {
		t.come[turn] = make(chan struct{})
		t.open[turn] = sync.OnceFunc(func() { close(t.come[turn]) })
	}
	t.open[0]()
	t.after(blindWait, t.openAll)
	return t
}

func (t *turns) await(ctx context.Context, server int) bool {
	turn := slices.IndexFunc(t.servers[:], func(servers disperse.Set) bool { return servers.Has(server) })
	select {
	case <-t.come[turn]:
		return true
	case <-ctx.Done():
		return false
	}
}

// noteReply is for a reply after which something is still missing. The first one shows how long an answer takes.
func (t *turns) noteReply(server int) {
	t.replied = t.replied.With(server)
	allowed := leastWait + 2*time.Since(t.began)
	switch t.replied.Len() {
	case 1:
		t.after(allowed, t.open[1])
		t.after(2*allowed, t.open[2])
	case disperse.Quorum:
		t.openAll()
		t.after(leastWait+allowed, t.hangUp)
	}
	if t.servers[0]&^t.replied == 0 {
		t.open[1]()
	}
	if (t.servers[0]|t.servers[1])&^t.replied == 0 {
		t.open[2]()
	}
}

func (t *turns) openAll() {
	for _, open := range t.open {
		open()
	}
}

func (t *turns) after(wait time.Duration, do func()) {
	t.timers = append(t.timers, time.AfterFunc(wait, do))
}

func (t *turns) stop() {
	for _, timer := range t.timers {
		timer.Stop()
	}
}
