package outbound

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// withStaleHosts returns a rig whose hosts each have an item that has just got its receipts too late.
func withStaleHosts(t *testing.T, hosts int) *rig {
	r := newUnmarkedRig(t, hosts, 0)
	r.box.Connected(r.box.main)
	for host := range hosts {
		r.open(host, 2)
	}
	offers := r.requests(r.box.main)
	for _, offer := range offers {
		offer.Item.firstOfferedAt = r.now.Add(-quorum.FreshFor)
	}
	r.save(r.box.main, offers...)
	r.expectSaved()
	return r
}

// R36. Three servers are silent. The others answer in order, and need 20 s for one challenge of each host.
func TestACrowdOfHostsDoesNotChallengeTheServersFasterThanTheyAnswer(t *testing.T) {
	t.Parallel()
	const hosts, answersPerTick, tick = 6000, 30, 100 * time.Millisecond
	r := withStaleHosts(t, hosts)
	route := r.box.main
	var queues [disperse.Servers][]Request
	for deadline := r.now.Add(90 * time.Second); len(r.settled) < hosts; r.pass(tick) {
		if r.now.After(deadline) {
			t.Fatalf("only %d of the %d hosts have saved", len(r.settled), hosts)
		}
		for _, challenge := range ofKind(Challenge, r.requests(route)) {
			for server := range (challenge.Servers & firstSeven).All() {
				queues[server] = append(queues[server], challenge)
			}
		}
		for server, queue := range queues {
			answered := min(answersPerTick, len(queue))
			for _, challenge := range queue[:answered] {
				r.box.Held(route, challenge.ID, []chain.Word{wordFor(challenge, challenge.Items[0])}, r.now)
				r.review()
			}
			queues[server] = queue[answered:]
		}
	}
}

func TestASlowRoundOfHostsLeavesEventsAsMuchTime(t *testing.T) {
	t.Parallel()
	r := withStaleHosts(t, 2*hostsInARound)
	r.now = r.now.Add(reviewProvingEvery)
	began := r.now
	if !r.box.Review(began).HasReviewedHosts {
		t.Fatal("no host was due")
	}
	const took = 300 * time.Millisecond
	r.box.Reviewed(began, began.Add(took))
	if effects := r.box.Review(began.Add(2*took - 1)); effects.HasReviewedHosts || effects.ReviewAt.After(began.Add(2*took)) {
		t.Errorf("the next round has come too soon, or is put off until %v", effects.ReviewAt.Sub(began))
	}
	if !r.box.Review(began.Add(2 * took)).HasReviewedHosts {
		t.Error("the other hosts are not reviewed")
	}
}
