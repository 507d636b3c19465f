//go:build slow

package emitter_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A bloatedUplink carries so many bytes a second for all of a host's connections together. It takes
// whatever is written at once, as a network with huge buffers does.
type bloatedUplink struct {
	testMachine
	bytesPerSecond int

	mu     sync.Mutex
	freeAt time.Time
}

type bloatedConn struct {
	net.Conn
	link    *bloatedUplink
	written chan struct{} // closed once the last write has come through
}

func (l *bloatedUplink) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	conn, err := l.testMachine.Dial(ctx, dialer, address)
	if err != nil {
		return nil, err
	}
	return &bloatedConn{Conn: conn, link: l}, nil
}

func (c *bloatedConn) Write(b []byte) (int, error) {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.freeAt.Before(time.Now()) {
		l.freeAt = time.Now()
	}
	l.freeAt = l.freeAt.Add(time.Duration(len(b)) * time.Second / time.Duration(l.bytesPerSecond))
	before, done, due, bytes := c.written, make(chan struct{}), l.freeAt, slices.Clone(b)
	c.written = done
	go func() {
		defer close(done)
		time.Sleep(time.Until(due))
		if before != nil {
			<-before
		}
		c.Conn.Write(bytes) // if that fails, so does the next read
	}()
	return len(b), nil
}

// All of this backlog is of an earlier run, and the link needs up to half a minute
// for it. Yet saves never stop for as long as would make 'emit' give up.
//
// Nor do their reports, unless the backlog's epoch began in the outage. Those then wait for a batch that
// carries its checkpoint's receipts (R11), which is behind the whole backlog. There the backlog itself has to shrink as often.
func TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		relays, bytesPerSecond int
		epochTurns             bool
	}{
		"direct":                    {0, 128 << 10, false},
		"by relays":                 {2, 48 << 10, false},
		"by relays, in a new epoch": {2, 48 << 10, true},
	} {
		runOnFakeClock(t, name, func(t *testing.T) {
			w := withRelays(t, c.relays)
			config := w.hostsConfig()
			config.Machine = testMachine{} // no firewall
			w.startServers()
			for place := range c.relays {
				w.honestRelays(place)
			}
			first, before := []byte("first"), []byte("before")
			e := w.open(config)
			w.save(e.Hosts()[0], first)
			e.Hosts()[0].Turn()          // a run's first epoch may end at any moment, but the next lasts a minute
			w.save(e.Hosts()[0], before) // with the checkpoint's receipts, for which reports would wait (R11)
			w.stop(cluster.All()...)
			if c.epochTurns {
				e.Hosts()[0].Turn()
			}
			backlog := entries("backlog", 400, 4<<10)
			want := slices.Insert(slices.Clone(backlog), 0, first, before)
			for _, entry := range backlog {
				must(e.Hosts()[0].AppendWait(w.ctx, entry))(t)
				time.Sleep(5 * time.Millisecond)
			}
			e.Close(briefly(t))

			w.startServers()
			var savedThrough atomic.Uint64
			config.Machine = &bloatedUplink{bytesPerSecond: c.bytesPerSecond}
			config.OnSaved = func(saved emitter.Saved) { savedThrough.Store(saved.First + saved.Count - 1) }
			e = w.open(config)
			began := time.Now()
			var longestGap time.Duration
			for last := uint64(0); last < uint64(len(want)); last = savedThrough.Load() {
				earlier, since := e.Stats(), time.Now()
				eventually(t, "more is saved", func() bool {
					now := e.Stats()
					hasShrunk := now.LastSave.After(earlier.LastSave) && now.UnsavedBytes < earlier.UnsavedBytes
					return savedThrough.Load() > last || c.epochTurns && hasShrunk
				})
				longestGap = max(longestGap, time.Since(since))
			}
			t.Logf("saved after %v, with gaps of up to %v", time.Since(began), longestGap)
			if longestGap > 25*time.Second {
				t.Errorf("nothing was saved for %v", longestGap)
			}
			e.Kill()
			w.expect("a", rebuild.Open, want)
		})
	}
}
