package outbound

import (
	"testing"
	"time"
)

func TestASlowRoundOfHostsLeavesEventsAsMuchTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2*hostsInARound, 0)
	began := r.now.Add(time.Second)
	r.box.reviewAllHostsAt(began)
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
