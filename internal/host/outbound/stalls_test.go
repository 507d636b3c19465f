package outbound

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

// R32. Every relay passes everything on at once, except one batch. Hostile relays can do that to an alarm.
// Honest ones do it to a large batch while they are short of memory. A later save must not count as
// "a relay saves again", and close the direct route before its handshakes are done.
func TestRelaysThatSaveAllButOneBatchCannotKeepAHostFromTheServers(t *testing.T) {
	t.Parallel()
	for name, answer := range map[string]time.Duration{"swallowed": never, "turned away": givesUp} {
		for _, turn := range []float64{0.1, 0.5, 0.9} {
			t.Run(fmt.Sprint(name, " ", turn), func(t *testing.T) {
				t.Parallel()
				const firstDirectAnswer = 200 * time.Millisecond // five round trips to another site, and a commit
				n := newNetwork(t, 40)
				n.box.progress.turn = turn
				n.takes = func(route string, it *Item) time.Duration {
					if route == direct {
						return firstDirectAnswer
					}
					if it.Urgent {
						return answer
					}
					return quick
				}
				n.writeOne(true)
				for step := range 15 * time.Minute / linger {
					if step%(time.Minute/linger) == 0 {
						n.open(0, n.hosts[0].checkpoint.Epoch+1)
					}
					n.writeOne(false)
					for range 40 {
						n.exchange()
						n.now = n.now.Add(linger/40 + time.Microsecond) // a real timer is never exact
						n.review()
					}
				}

				isRelay := func(r *Route) bool { return !r.IsDirect() }
				if calls := len(slices.DeleteFunc(n.opened, isRelay)); calls > 3 {
					t.Errorf("the host has called all ten servers %d times", calls)
				}
				n.expectNoWaitOver(stalledAfter + furtherRelayTrial + n.box.fleetSpread() + time.Second)
			})
		}
	}
}

// R32. All relays are down, and the servers are up but slow, as they are when a fleet goes direct. The direct
// route gets one offer in two seconds until it has won three times, so a failed call to a relay must not take its wins away.
func TestAHostWhoseRelaysAreAllDownGoesDirectToSlowServers(t *testing.T) {
	t.Parallel()
	for _, took := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(fmt.Sprint(took), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2)
			n.setTimes(map[string]time.Duration{direct: took, "r0": never, "r1": never})
			for step := range 10 * time.Minute / linger {
				if step%(time.Minute/linger) == 0 {
					n.open(0, n.hosts[0].checkpoint.Epoch+1)
				}
				n.writeOne(false)
				for range 8 {
					for _, route := range slices.Collect(n.box.routes()) {
						if !route.IsDirect() {
							n.box.Ended(route, n.now) // the connection is refused
							n.review()
						}
					}
					n.run(linger / 8)
				}
			}
			n.expectNoWaitOver(30 * time.Second)
		})
	}
}

// R32. Two relays save just enough to count as progress, and the host writes four times that.
func TestRelaysCannotHoldALoudHostToAFixedRate(t *testing.T) {
	t.Parallel()
	const size = 16 << 10 // 200 kB a second, which is a fifth of its allowance
	n := newNetwork(t, 2)
	hostile := map[string]bool{"r0": true, "r1": true}
	due := map[*Item]time.Time{}
	last := n.now
	n.takes = func(route string, it *Item) time.Duration {
		if !hostile[route] {
			return quick
		}
		if due[it].IsZero() {
			last = last.Add(4 * linger * time.Duration(it.Cost) / size * 9 / 10)
			due[it] = last
		}
		return max(due[it].Sub(n.now), quick)
	}
	for step := range 5 * time.Minute / linger {
		if step%(time.Minute/linger) == 0 {
			n.open(0, n.hosts[0].checkpoint.Epoch+1)
		}
		it := n.newBatch(0, size)
		it.Made = n.now
		n.spool(it, nil)
		n.run(linger)
	}
	n.checkWaits(t, 30*time.Second)
}

// R32. The honest routes take a little longer than HedgeAfter, so a spare gets one offer at a time. Each time
// that it does, which a lying server sees, the main relay gives up all that it has and saves only the newest.
// Its offers are then young when the spare answers, so it loses no race. The stall is blamed on the spare.
func TestOneHostileRelayCannotHoldAHostWhoseOtherRoutesAreALittleSlow(t *testing.T) {
	t.Parallel()
	for _, turn := range []float64{0.1, 0.5, 0.9} {
		t.Run(fmt.Sprint(turn), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 40)
			n.box.progress.turn = turn
			spareWasOffered := false
			n.takes = func(route string, _ *Item) time.Duration {
				if route == "r0" {
					return never
				}
				spareWasOffered = true
				return HedgeAfter + 30*time.Millisecond
			}
			for range 2 * time.Minute / linger {
				n.writeOne(false)
				for range 40 {
					n.run(linger / 40)
					if main := n.box.main; spareWasOffered && main != nil && main.Relay.Name == "r0" {
						giveUpAllButTheNewest(n, main)
					}
					spareWasOffered = false
				}
			}
			n.checkWaits(t, 2*stalledAfter)
		})
	}
}

func giveUpAllButTheNewest(n *network, route *Route) {
	var offers []Request
	for _, id := range slices.Sorted(maps.Keys(route.open)) {
		if request, isOpen := n.box.Requested(route, id); isOpen && request.Kind == Offer {
			offers = append(offers, request)
		}
	}
	for i, offer := range offers {
		if i < len(offers)-1 {
			n.box.Failed(route, offer.ID, n.now)
			n.review()
		} else {
			n.save(route, offer)
		}
	}
}

// With the memory that docs/relays.md gives it, a relay has room for about seven requests of each host
// once the servers have stalled for a second or two. It turns the others away, after it has received them.
// The host then sends its whole window again after each rest, and each save ends the rest.
func TestAHostDoesNotSendItsBacklogAgainAndAgainToARelayThatIsFull(t *testing.T) {
	t.Parallel()
	const room, outage = 7, 40 * time.Second
	n := newNetwork(t, 40)
	n.box.progress.turn = 0.9
	back := n.now.Add(outage)
	n.takes = func(route string, _ *Item) time.Duration {
		open := 0
		for _, p := range n.pending {
			if p.route.Relay.Name == route && !p.route.isClosed {
				open++
			}
		}
		if open >= room && route != direct {
			return givesUp
		}
		return max(back.Sub(n.now), 0) + quick
	}
	sent := func() (all int) {
		for _, batches := range n.offered {
			all += batches
		}
		return all
	}
	n.write(outage)
	during := sent()
	n.write(15 * time.Second)
	n.expectNoWaitOver(outage + 10*time.Second)
	if sent() > 3*n.made {
		t.Errorf("%d batches were sent %d times: %d during the outage, and %d after it", n.made, sent(), during, sent()-during)
	}
}
