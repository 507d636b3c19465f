package outbound

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// R32. Every host's turn to call the servers comes during the outage. The servers are slow
// when they return, since they have to open every stream again. All times are simulated.
func TestAFleetStaysOnItsRelaysThroughALongOutage(t *testing.T) {
	t.Parallel()
	t.Run("four servers are away", func(t *testing.T) { testLongOutage(t, true) })
	t.Run("they answer calls and save nothing", func(t *testing.T) { testLongOutage(t, false) })
}

func testLongOutage(t *testing.T, areFourAway bool) {
	t.Parallel()
	const outage, slowReturn = 100 * time.Second, 20 * time.Second
	c := newCrowd(t)
	c.write(5*time.Second, 2)
	c.areFourAway = areFourAway
	c.write(outage, 0)
	c.areFourAway = false

	mostCalling, mostDirect := 0, 0
	for at := time.Duration(0); at < outage+3*slowReturn; at += time.Second {
		if at < slowReturn {
			c.write(time.Second, 0.3)
		} else {
			c.write(time.Second, 2)
		}
		calling, direct := 0, 0
		for _, host := range c.hosts {
			if host.box.IsTryingServers() {
				calling++
			}
			if host.box.IsDirect() {
				direct++
			}
		}
		mostCalling, mostDirect = max(mostCalling, calling), max(mostDirect, direct)
	}
	t.Logf("%d calls, at most %d at once; at most %d hosts went direct; %d of %d offers were copies", c.directRoutes, mostCalling, mostDirect, c.copies, c.stored)
	if mostDirect > crowdHosts/20 || mostCalling > crowdHosts/10 {
		t.Errorf("after the outage %d hosts were direct at once, and %d were calling the servers", mostDirect, mostCalling)
	}
	if wait := c.longestWait(); wait > time.Second {
		t.Errorf("a batch has still waited for %v", wait)
	}
}

// R32. All relays are hostile, and go on saving nothing when an outage has ended.
func TestHostileRelaysCannotDrawOutAnOutageBeyondTheStatedTime(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{20 * time.Second, 70 * time.Second, 10 * time.Minute} {
		for _, save := range []time.Duration{quick, 40 * time.Second} {
			t.Run(fmt.Sprint(outage, " ", save), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, 4)
				n.box.progress.turn = 1
				back := n.now.Add(outage)
				n.takes = func(route string, _ *Item) time.Duration {
					if route != direct {
						return never
					}
					return max(back.Sub(n.now), 0) + save
				}
				n.writeOne(true)
				n.run(outage)

				// One call shows that the outage is over, and slow servers need some before it.
				calls := 1 + save/longestTrial
				forACall := n.box.round() + 2*save
				for !n.box.IsDirect() {
					if n.now.Sub(back) > (calls+1)*forACall+time.Second {
						t.Fatalf("it has not gone direct %v after the outage", n.now.Sub(back))
					}
					n.writeOne(false)
					n.run(time.Second)
				}
			})
		}
	}
}

// R32. Two relays mean a small fleet, which the servers could take directly.
func TestAHostLeavesRelaysThatSaveNothingSoonAfterAnOutage(t *testing.T) {
	t.Parallel()
	const outage = 70 * time.Second
	n := newNetwork(t, 2)
	n.box.progress.turn = 1
	back := n.now.Add(outage)
	n.takes = func(route string, _ *Item) time.Duration {
		if route != direct {
			return never
		}
		return max(back.Sub(n.now), 0) + quick
	}
	for range (outage + time.Minute) / time.Second {
		n.writeOne(false)
		n.run(time.Second)
	}
	n.expectMain(direct)
	n.expectNoWaitOver(outage + 2*n.box.round())
}

// R45. After an outage all relays save a little: one batch now and then, or a part of what the host writes.
func TestRelaysCannotHoldAHostAfterAnOutageBySavingALittle(t *testing.T) {
	t.Parallel()
	const outage = 200 * time.Second
	for _, relays := range []int{2, 40} {
		for _, pace := range []float64{0.01, 0.5, 1} {
			t.Run(fmt.Sprint(relays, " ", pace), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, relays)
				n.box.progress.turn = 1
				began, back := n.now, n.now.Add(outage)
				n.takes = func(route string, it *Item) time.Duration {
					due := back
					if route != direct {
						due = back.Add(time.Duration(float64(it.Made.Sub(began)) / pace))
					}
					return max(due.Sub(n.now), 0) + quick
				}
				n.write(outage)
				// The wait grows, and the pardon shrinks, until they are longestRound apart.
				drift := 1 - pace + 1.0/pardonShrinksOneIn
				n.write(time.Duration(float64(longestRound)/drift) + 10*time.Second)
				n.expectNoWaitOver(outage + longestRound)
				if wait := n.box.hosts[0].oldestWait(n.now); wait > goodTime {
					t.Errorf("it is still %v behind", wait)
				}
			})
		}
	}
}

func TestAHostThatIsAboutToGiveUpExcusesNoRelay(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4)
	back := n.now.Add(time.Minute)
	n.takes = func(route string, _ *Item) time.Duration {
		if route != direct {
			return never
		}
		return max(back.Sub(n.now), 0) + quick
	}
	n.write(30 * time.Second)
	n.box.FallBack(n.now)
	n.review()
	n.write(31 * time.Second)
	n.expectMain(direct)
}

// Promise 41. No relay reaches the servers, and the host's first calls meet an outage.
func TestASmallClustersHostResumesSoonBehindDeafRelays(t *testing.T) {
	t.Parallel()
	checkResumingBehindDeafRelays(t, t, 2)
}

func TestAHostResumesSoonBehindFourDeafRelays(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "with over two relays, a round lasts at least half a minute", func(judge testing.TB) {
		checkResumingBehindDeafRelays(t, judge, 4)
	})
}

func checkResumingBehindDeafRelays(t *testing.T, judge testing.TB, relays int) {
	const stated = 12 * time.Second
	for outage := 15 * time.Second; outage < 30*time.Second; outage += 3 * time.Second {
		n := newNetwork(t, relays)
		n.box.progress.turn = 1
		back := n.now.Add(outage)
		n.takes = func(route string, _ *Item) time.Duration {
			if route != direct {
				return never
			}
			n.box.standby.hasReachedSeven = n.box.IsTryingServers() && !n.now.Before(back)
			return max(back.Sub(n.now), 0) + quick
		}
		n.write(outage)
		settled := n.box.hosts[0].settled
		n.write(stated)
		if n.box.hosts[0].settled == settled {
			judge.Errorf("it has saved nothing %v after an outage of %v", stated, outage)
		}
		n.write(stated)
		if wait := n.box.hosts[0].oldestWait(n.now); wait > goodTime {
			judge.Errorf("it is still %v behind, %v after an outage of %v", wait, 2*stated, outage)
		}
	}
}
