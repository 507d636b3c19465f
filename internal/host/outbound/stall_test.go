package outbound

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// R32. On a full link a connection of one's own is always the quicker. That must not keep a fleet on the servers.
func TestAHostReturnsToARelayThatIsSlowerThanTheDirectRoute(t *testing.T) {
	t.Parallel()
	const slower = goodTime * 3 / 4
	n := newNetwork(t, 4)
	n.setTimes(map[string]time.Duration{"r0": never, "r1": never, "r2": never, "r3": never})
	n.write(20 * time.Second)
	n.expectMain(direct)
	n.setTimes(map[string]time.Duration{"r0": slower, "r1": slower, "r2": slower, "r3": slower})
	n.write(15 * time.Second)
	if n.box.isInUse(trust.Relay{}) {
		t.Errorf("it keeps its connections to the servers: %+v", n.box.Stats())
	}
}

// R32. The relays save whatever they are offered while the host goes direct, and nothing otherwise.
func TestRelaysCannotLetABacklogGrowByWinningAHostBack(t *testing.T) {
	t.Parallel()
	const relays = 4
	n := newNetwork(t, relays)
	n.takes = func(route string, _ *Item) time.Duration {
		switch {
		case route == direct:
			return 5 * quick
		case n.box.IsDirect():
			return quick
		}
		return never
	}
	n.write(5 * time.Minute)
	n.expectNoWaitOver(2 * (stalledAfter + furtherRelayTrial + relays*fallBackSpread))
}

// R32. The relays save at a fixed part of the rate at which the host writes.
func TestRelaysCannotLetAHostFallBehindSlowly(t *testing.T) {
	t.Parallel()
	for _, part := range []float64{0.5, 0.8, 0.95} {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			const relays = 2
			n := newNetwork(t, relays)
			due := map[*Item]time.Time{}
			last := n.now
			n.takes = func(route string, it *Item) time.Duration {
				if route == direct {
					return quick
				}
				if due[it].IsZero() {
					last = slices.MaxFunc([]time.Time{last, n.now}, time.Time.Compare).Add(time.Duration(float64(linger) / part))
					due[it] = last
				}
				return max(due[it].Sub(n.now), quick)
			}
			n.write(15 * time.Minute)
			longestWithoutProgress := 2*stalledAfter + furtherRelayTrial + 2*relays*fallBackSpread
			n.expectNoWaitOver(2 * longestWithoutProgress)
		})
	}
}

// R32. However many relays there are, and whatever the host's turn.
func TestTheServersAreCalledWithinTheStatedTime(t *testing.T) {
	t.Parallel()
	for relaysWelcome, stated := range map[bool]time.Duration{true: 66 * time.Second, false: 12 * time.Second} {
		r := newRig(t, 1, 200)
		r.box.progress.turn = 1
		r.open(0, 2)
		for range stated / time.Second {
			if r.box.isInUse(trust.Relay{}) {
				t.Fatal("the last host of a fleet has called the servers before its turn")
			}
			for route := range r.box.routes() {
				if relaysWelcome {
					r.box.Connected(route)
				}
			}
			r.review()
			r.pass(time.Second)
		}
		if !r.box.isInUse(trust.Relay{}) {
			t.Errorf("it has not called the servers after %v", stated)
		}
	}
}

// R32. What a change of route sends again does not grow with the backlog.
func TestANewRouteIsGivenABacklogOnlyAsFastAsItSaves(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 3)
	r.open(0, 2)
	r.saveAll()
	for range 1000 {
		r.batch(0, 100)
	}
	if open := len(r.requests(r.box.main)); open != mostOpenAtARelay {
		t.Errorf("a relay that keeps up has %d offers open", open)
	}

	r.pass(behindAfter + time.Second)
	r.box.Ended(r.box.main, r.now)
	r.review()
	for _, want := range []int{leastOpen, 2 * leastOpen, 4 * leastOpen} {
		offers := r.requests(r.box.main)
		if len(offers) != want {
			t.Fatalf("the new route is given %d offers, and has earned %d", len(offers), want)
		}
		r.save(r.box.main, offers...)
	}
}

// R32. Each new relay has to bring the servers a checkpoint. On a full link all relays are late, and
// a fleet of quiet hosts that went from one to the next would keep it full.
func TestAQuietHostThatGoesDirectDoesNotGoFromOneLateRelayToTheNext(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4)
	writeQuietly := func(seconds int, byRelays time.Duration) {
		n.setTimes(map[string]time.Duration{"r0": byRelays, "r1": byRelays, "r2": byRelays, "r3": byRelays})
		for range seconds {
			n.writeOne(false)
			n.run(time.Second)
		}
	}
	writeQuietly(15, 20*time.Second)
	n.expectMain(direct)
	before := len(n.opened)
	writeQuietly(30, 2*goodTime)
	if tried := len(n.opened) - before; tried > 0 {
		t.Errorf("it has called %d further relays", tried)
	}
	writeQuietly(10, quick)
	if n.box.isInUse(trust.Relay{}) {
		t.Errorf("it has not returned to its relay: %+v", n.box.Stats())
	}
}

// R32. A fleet's backlog waits at the relays, so a quiet host's saves are seconds apart and ever later.
// Were it to call the servers, its handshakes would take the link from the relays, and others would follow.
func TestAQuietHostWaitsLongerForRelaysThatHaveJustSavedLate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4)
	n.box.progress.turn = 0
	for _, took := range []time.Duration{4 * time.Second, 8 * time.Second} {
		n.takes = func(string, *Item) time.Duration { return took }
		n.writeOne(false)
		n.run(took + time.Second)
	}
	if len(n.opened) != 2 {
		t.Errorf("it has opened %d routes", len(n.opened))
	}
}

// R32. Three servers are out, and a fourth has room for any load but takes seconds for each commit.
// That looks like a long queue at the relays, and giving room back would not shorten it.
func TestAHostKeepsPaceByRelaysWhoseSavesAreAllLate(t *testing.T) {
	t.Parallel()
	for _, took := range []time.Duration{3 * time.Second, 4500 * time.Millisecond} {
		t.Run(fmt.Sprint(took), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 4)
			n.takes = func(string, *Item) time.Duration { return took }
			n.write(2 * time.Minute)
			n.expectNoWaitOver(3 * took)
			// Two hostile relays would look the same, so it tries each of the others once.
			if len(n.opened) > len(n.relays) || slices.ContainsFunc(n.opened, (*Route).IsDirect) {
				t.Errorf("it has opened %d routes", len(n.opened))
			}
		})
	}
}

// secondsToCallServers returns how long a host that is last in its fleet's turn takes to open the direct route.
func (r *rig) secondsToCallServers(eachSecond func()) (seconds int) {
	r.box.progress.turn = 1
	for ; seconds < 100 && !r.box.isInUse(trust.Relay{}); seconds++ {
		eachSecond()
		r.review()
		r.pass(time.Second)
	}
	return seconds
}

// All relays hang while a busy host has several batches open. None welcomes it or saves afterwards.
func TestRelaysThatHangInMidStreamAreGivenUpSoon(t *testing.T) {
	t.Parallel()
	for saves := 1; saves <= 2; saves++ {
		r := newRig(t, 1, 40)
		r.open(0, 2)
		r.saveAll()
		for range 3 {
			r.batch(0, 100)
		}
		for _, offer := range r.requests(r.box.main)[:saves] {
			r.batch(0, 100)
			r.save(r.box.main, offer)
		}
		if seconds := r.secondsToCallServers(func() {}); seconds > 12 {
			t.Errorf("with %d saved before the hang, the servers are called after %d s", saves, seconds)
		}
	}
}

// R32. Honest relays do the same in an outage of the servers, so the last host of a fleet waits for its turn, and no longer.
func TestRelaysThatOnlyWelcomeAHostAreGivenUpInTheStatedTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 40)
	r.open(0, 2)
	r.saveAll()
	r.batch(0, 100)
	seconds := r.secondsToCallServers(func() {
		for route := range r.box.routes() {
			r.box.Connected(route)
		}
	})
	if seconds > 66 {
		t.Errorf("the servers are called after %d s", seconds)
	}
}

// Promise 40.
func TestRelaysThatOnlyWelcomeAHostAreGivenUpSoon(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 40)
	r.open(0, 2)
	r.saveAll()
	r.batch(0, 100)
	seconds := r.secondsToCallServers(func() {
		for route := range r.box.routes() {
			r.box.Connected(route)
		}
	})
	knownbug.Expect(t, "relays that welcome a host and save nothing hold it for a minute", func(t testing.TB) {
		if seconds > 12 {
			t.Errorf("the servers are called after %d s", seconds)
		}
	})
}
