package outbound

import (
	"slices"
	"testing"
	"time"
)

// R32. The host's two relays keep every batch for just too short a time to stall it. All other routes are quick.
func TestTwoHostileRelaysCannotHoldEveryBatchForSeconds(t *testing.T) {
	t.Parallel()
	const held = stalledAfter - time.Second
	n := newNetwork(t, 4)
	n.setTimes(map[string]time.Duration{"r0": held, "r1": held})
	n.write(time.Minute)
	n.worst = 0
	n.write(time.Minute)
	n.checkWaits(t, goodTime)
}

// R32. An overload ends just after the spare has begun a long rest. The main relay goes on being as slow as the servers were.
func TestAHostileRelayCannotDrawOutALongOverload(t *testing.T) {
	t.Parallel()
	const slow = 3 * time.Second
	n := newNetwork(t, 2)
	n.setTimes(map[string]time.Duration{"r0": slow, "r1": slow})
	n.write(40 * time.Second)
	for answered := n.box.spare.savedAt; n.box.spare.savedAt.Equal(answered); {
		n.write(linger)
	}

	n.setTimes(map[string]time.Duration{"r0": slow})
	n.write(slow + longestRest + time.Second)
	n.worst = 0
	n.write(5 * time.Second)
	n.checkWaits(t, HedgeAfter+quick)
}

// behindASlowLink returns a network whose relays share a link that carries four fifths of what the host writes.
// If that is the host's own, the direct route takes ten shares of it for each batch, of a quarter of its size each.
// Otherwise hostile relays only play such a link.
func behindASlowLink(t *testing.T, isOwnLink bool) *network {
	const byRelay = linger * 5 / 4
	n := newNetwork(t, 4)
	var queue time.Duration
	queuedAt := n.now
	n.takes = func(route string, _ *Item) time.Duration {
		if route == direct && !isOwnLink {
			return quick
		}
		queue = max(queue-n.now.Sub(queuedAt), 0) + byRelay
		queuedAt = n.now
		if route == direct {
			queue += byRelay * 3 / 2
		}
		return queue + quick
	}
	return n
}

// R45.
func TestAHostWhoseOwnLinkIsTooSlowStaysWithItsRelays(t *testing.T) {
	t.Parallel()
	n := behindASlowLink(t, true)
	n.write(15 * time.Minute)
	linkCarries := n.made * 4 / 5
	saved := int(n.box.hosts[0].settled)
	if saved < linkCarries*19/20 || n.offered[direct] > saved/50 || n.box.IsDirect() {
		t.Errorf("it has saved %d batches where the link carries %d, and they went by %v", saved, linkCarries, n.offered)
	}
}

// R45. The two histories are the same until the host calls the servers. To escape the second, it has to call in the first too.
func TestAHostCannotTellItsOwnSlowLinkFromHostileRelaysWithoutACall(t *testing.T) {
	t.Parallel()
	own, played := behindASlowLink(t, true), behindASlowLink(t, false)
	for !slices.ContainsFunc(played.opened, (*Route).IsDirect) {
		own.write(linger)
		played.write(linger)
		if len(own.opened) != len(played.opened) {
			t.Fatal("the two histories can now be told apart")
		}
		played.expectNoWaitOver(longestRound)
	}
	played.write(15 * time.Minute)
	played.expectNoWaitOver(longestRound)
}

// R32. In one history a server is overloaded, and in the other all relays only play that. They answer
// alike, so a host that is to escape the second has to call the servers in the first as well.
func TestAHostCannotTellAnOverloadedServerFromHostileRelays(t *testing.T) {
	t.Parallel()
	const slow = 20 * time.Second
	var calledAfter []time.Duration
	for _, byDirect := range []time.Duration{slow, quick} {
		n := newNetwork(t, 4)
		n.box.progress.turn = 0.5
		n.setTimes(map[string]time.Duration{direct: byDirect, "r0": slow, "r1": slow, "r2": slow, "r3": slow})
		began := n.now
		for !slices.ContainsFunc(n.opened, (*Route).IsDirect) {
			if n.now.Sub(began) > slow {
				t.Fatalf("with servers that take %v, the host has not called them", byDirect)
			}
			n.write(linger)
		}
		calledAfter = append(calledAfter, n.now.Sub(began))
	}
	if calledAfter[0] != calledAfter[1] {
		t.Errorf("the servers are called after %v, so the two histories can now be told apart", calledAfter)
	}
}

// R32. The servers are quick, and all forty relays save the host's stream at a part of its pace.
func TestRelaysThatAllSaveALittleCannotHoldABatchForMinutes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 40)
	n.box.progress.turn = 1
	began := n.now
	n.takes = func(route string, it *Item) time.Duration {
		if route == "" {
			return quick
		}
		due := began.Add(3 * it.Made.Sub(began))
		return max(due.Sub(n.now), quick)
	}
	n.write(5 * time.Minute)
	n.expectNoWaitOver(stalledAfter + furtherRelayTrial + longestSpread)
}

// R45. The relays save just what counts as progress, each time just before the host would call the servers.
// Their first silence may have been an outage, and they can add one round to that.
func TestRelaysCannotAddOneWaitToAnother(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 40)
	n.box.progress.turn = 1
	n.takes = func(route string, _ *Item) time.Duration {
		if route == direct {
			return quick
		}
		return time.Hour
	}
	for range 10 * time.Minute / linger {
		n.write(linger)
		if n.box.Oldest(0) == nil || n.box.turnToCallServers().Sub(n.now) > 2*time.Second {
			continue
		}
		for i, p := range n.pending {
			if p.offer.Item != nil && p.offer.Item.serial < n.box.progress.awaitedBelow {
				n.pending[i].due = n.now
			}
		}
	}
	t.Logf("the longest wait was %v", n.worst)
	n.expectNoWaitOver(2 * (stalledAfter + furtherRelayTrial + longestSpread))
}
