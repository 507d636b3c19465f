package gather

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Promise 37. Seven servers fail every fetch for two seconds from the first one on, which is well within the patience.
func TestARebuildOutwaitsAnOutageOfTwoSeconds(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	one := &crowd{names: hosts.names[:1], streams: hosts.streams}
	entriesAfter := func(outage time.Duration) int {
		began := sync.OnceValue(time.Now)
		restarts := func(c *call) error {
			if time.Since(began()) < outage {
				return down(c)
			}
			return honest(c)
		}
		return one.rebuild(t, 1, group{7, on(wire.KindFetch, restarts, honest)}, group{3, honest}).entries
	}
	if entriesAfter(50*time.Millisecond) != 1 {
		t.Fatal("the rebuild lacks its entry after an outage of 50 ms")
	}
	if entriesAfter(2*time.Second) != 1 {
		t.Errorf("the rebuild lacks its entry, with a patience of %v", patience)
	}
}

// starting answers as a server that has its disk, and has not yet heard its peers.
func starting(c *call) error {
	if c.question.Kind() != wire.KindAskStatement {
		return c.send(append([]wire.Message{&wire.Mark{State: chain.Starting}}, c.truth()...)...)
	}
	m := c.statement(c.life()).(*wire.Statement)
	m.State = chain.Starting
	m.Sign(c.World.Cluster.ID(), c.World.Servers[c.server].Link())
	return c.send(m)
}

// restartAt has servers go down at the first question that passes a test. They come back one by one, and take a second to start.
func restartAt(isFirst func(*call) bool, outage time.Duration) conduct {
	var began atomic.Pointer[time.Time]
	return func(c *call) error {
		if isFirst(c) {
			began.CompareAndSwap(nil, new(time.Now()))
		}
		if began.Load() == nil {
			return honest(c)
		}
		upFor := time.Since(*began.Load()) - outage - time.Duration(c.server)*300*time.Millisecond
		switch {
		case upFor < 0:
			return down(c)
		case upFor < time.Second:
			return starting(c)
		}
		return honest(c)
	}
}

func isOfKind(kind wire.Kind) func(*call) bool {
	return func(c *call) bool { return c.question.Kind() == kind }
}

// Promises 3 and 37.
func TestARestartDuringAnyStepCostsOnlyTime(t *testing.T) {
	t.Parallel()
	hosts := &crowd{names: smallHosts().names[:6], streams: smallHosts().streams}
	for step, isFirst := range map[string]func(*call) bool{
		"a later host's statement": func(c *call) bool { return c.Stream().Host == hosts.names[3] },
		"a listing":                isOfKind(wire.KindAskOutlines),
		"a fetch":                  isOfKind(wire.KindFetch),
	} {
		for who, servers := range map[string][]group{
			"seven":                     {{7, restartAt(isFirst, 2*patience)}, {3, honest}},
			"all ten":                   {{10, restartAt(isFirst, 2*patience)}},
			"one, while three are down": {{1, restartAt(isFirst, patience/2)}, {3, down}, {6, honest}},
		} {
			if o := hosts.rebuild(t, 2, servers...); o.entries != len(hosts.names) || o.incomplete > 0 {
				t.Errorf("a restart of %s, at %s: %d entries, and %d hosts incomplete", who, step, o.entries, o.incomplete)
			}
		}
	}
}

// Promise 43.
func TestAnOutageThatLastsIsWaitedForOnceInARun(t *testing.T) {
	t.Parallel()
	hosts := &crowd{names: smallHosts().names[:20], streams: smallHosts().streams}
	o := hosts.rebuild(t, 2, group{7, restartAt(isOfKind(wire.KindFetch), time.Hour)}, group{3, honest})
	if o.took > time.Minute || o.entries > 0 {
		t.Errorf("%d entries after %v", o.entries, o.took)
	}
	if o := hosts.rebuild(t, 20, group{7, down}, group{3, honest}); o.took > patience/2 {
		t.Errorf("servers that were down from the start cost %v", o.took)
	}
}

// Promises 21 and 37. The rebuild is paused during its first handshakes, which then fail.
func TestCallsThatAPauseHasBrokenAreRepeated(t *testing.T) {
	t.Parallel()
	for _, away := range []int{0, 3} {
		synctest.Test(t, func(t *testing.T) {
			var g *Gatherer
			var wasCalled [disperse.Servers]atomic.Bool
			breaks := func(c *call) error {
				if wasCalled[c.server].Swap(true) {
					return honest(c)
				}
				time.Sleep(patience / 2)
				g.pauses.mu.Lock()
				defer g.pauses.mu.Unlock()
				g.pauses.lastRan = time.Now().Add(-patience / 2)
				return hangUp(c)
			}
			r := newStream(1).newTrial(group{away, down}, group{4 - away, breaks}, group{6, honest})
			g = New(r, patience)
			defer g.Close()
			heard, err := g.Run(t.Context(), Job{Host: "web-1", Window: chain.Whole, Among: 1, Expect: func(uint64) {}}, r)
			if err != nil || heard < disperse.Quorum {
				t.Errorf("with %d servers down, %d were heard, and the error is %v", away, heard, err)
			}
		})
	}
}

// A server that cannot read an object says of each answer that it is starting, and never will be done with that.
func TestServersThatLackAnObjectAreNotWaitedFor(t *testing.T) {
	t.Parallel()
	if r := newStream(3).rebuild(t, group{10, on(wire.KindFetch, lostEverything, honest)}); r.took > patience/2 {
		t.Errorf("the rebuild took %v", r.took)
	}
}
