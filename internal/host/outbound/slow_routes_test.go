package outbound

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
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

// R32. All routes are honest, and share the host's own link, which carries four fifths of what the host writes.
// The direct route takes ten shares for each batch, of a quarter of its size each.
func TestAHostWhoseOwnLinkIsTooSlowStaysWithItsRelays(t *testing.T) {
	t.Parallel()
	const byRelay = linger * 5 / 4
	n := newNetwork(t, 4)
	var queue time.Duration
	queuedAt := n.now
	isCarried := map[string]map[*Item]bool{}
	n.takes = func(route string, it *Item) time.Duration {
		queue = max(queue-n.now.Sub(queuedAt), 0)
		queuedAt = n.now
		if isCarried[route] == nil {
			isCarried[route] = map[*Item]bool{}
		}
		// A challenge names an item that was offered before, and takes next to no room.
		if !isCarried[route][it] {
			isCarried[route][it] = true
			queue += byRelay
			if route == direct {
				queue += byRelay * 3 / 2
			}
		}
		return queue + quick
	}
	n.write(3 * time.Minute)
	knownbug.Expect(t, "a host takes its own slow link for hostile relays", func(t testing.TB) {
		if len(n.opened) > 2 {
			t.Errorf("it has opened %d routes, and its batches went by %v", len(n.opened), n.offered)
		}
	})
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
	knownbug.Expect(t, "relays that all save a little can hold a batch for minutes", func(t testing.TB) {
		n.checkWaits(t, stalledAfter+furtherRelayTrial+longestSpread)
	})
}
