package gather

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Outlines do not say how large entries are, so these answers find no room. Many jobs then
// want loans at once. All of them must finish, and hold nothing against the servers.
func TestLackOfRoomIsNobodysFault(t *testing.T) {
	t.Parallel()
	s := &stream{Host: fixture.New().Enroll("web-1", 1)}
	d, total := disk{}, 0
	large := bytes.Repeat([]byte{'x'}, chain.MaxEntry)
	for _, entries := range []int{1, 3, 12, 1, 1} {
		s.seal(chain.More, large)
		k := &kept{sealed: s.epochs[len(s.epochs)-1]}
		for range entries - 1 {
			k.more = append(k.more, s.Batch(chain.More, large))
		}
		d[1], total = append(d[1], k), total+entries
	}
	synctest.Test(t, func(t *testing.T) {
		memory := newMemory()
		var jobs sync.WaitGroup
		for range 8 {
			r := &trial{stream: s, heard: disperse.Servers}
			for server := range r.servers {
				r.servers[server] = after(time.Duration(server+1)*patience/20, d.serve)
			}
			gatherer := New(r, patience)
			defer gatherer.Close()
			gatherer.memory = memory
			g := gatherer.newGathering(Job{Host: "web-1", Window: chain.Whole, Among: 64, Expect: func(uint64) {}}, r)
			jobs.Go(func() {
				if _, err := g.run(t.Context()); err != nil || r.entries != total || r.heard < disperse.Quorum {
					t.Errorf("%d of %d entries, on the word of %d servers: %v", r.entries, total, r.heard, err)
				}
				time.Sleep(time.Second) // for the answers that were cancelled
				if g.health.tally.wasted != [disperse.Servers]time.Duration{} || g.health.suspected() != 0 {
					t.Errorf("honest servers are charged %v, and %010b are suspected", g.health.tally.wasted, g.health.suspected())
				}
				if left := g.account.used.Load(); left != 0 {
					t.Errorf("%d bytes were not given back", left)
				}
			})
		}
		jobs.Wait()
	})
}

// Every host has an epoch that needs a loan. Those of the stolen hosts come slowly, as they do if only liars can complete them.
func TestLargeFetchesOfStolenHostsDoNotDelayAnothers(t *testing.T) {
	t.Parallel()
	const entries = 12
	s := &stream{Host: fixture.New().Enroll("web-1", 1)}
	large := bytes.Repeat([]byte{'x'}, chain.MaxEntry)
	s.seal(chain.More, large)
	k := &kept{sealed: s.epochs[0]}
	for range entries - 1 {
		k.more = append(k.more, s.Batch(chain.More, large))
	}
	d := disk{1: {k}}

	timeBehind := func(stolen int) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			memory := newMemory()
			rebuild := func(delay time.Duration) {
				r := &trial{stream: s, heard: disperse.Servers}
				for server := range r.servers {
					r.servers[server] = on(wire.KindFetch, after(delay, d.serve), d.serve)
				}
				gatherer := New(r, patience)
				defer gatherer.Close()
				gatherer.memory = memory
				g := gatherer.newGathering(Job{Host: "web-1", Window: chain.Whole, Among: 1024, Expect: func(uint64) {}}, r)
				if _, err := g.run(t.Context()); err != nil || r.entries != entries {
					t.Errorf("%d of %d entries: %v", r.entries, entries, err)
				}
			}
			var jobs sync.WaitGroup
			for range stolen {
				jobs.Go(func() { rebuild(patience / 2) })
			}
			time.Sleep(2 * patience) // they are in line for their loans by then
			began := time.Now()
			rebuild(time.Millisecond)
			took = time.Since(began)
			jobs.Wait()
			time.Sleep(patience) // for the answers that were cancelled
		})
		return took
	}
	alone, behind := timeBehind(0), timeBehind(8)
	if behind > alone+patience {
		t.Errorf("the host takes %v alone, and %v behind eight stolen ones", alone, behind)
	}
}
