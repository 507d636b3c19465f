package attack

import (
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A host was killed a month ago, and never sealed a stop. The expiry of its life proves no more of the last days than before.
func TestExpiryLeavesAKilledHostsLaterWindowOpen(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	daysAgo := func(days int) time.Time { return time.Now().AddDate(0, 0, -days) }
	h := s.host("killed")
	h.Now = daysAgo(30).UnixMicro()
	h.epoch(t, 2, chain.More)
	h.save(t)
	v := s.investigator(t)
	lastDays := rebuild.Request{Host: h.name(), Since: daysAgo(5)}
	isOpen := func(o *outcome) bool { return strings.HasPrefix(o.String(), "open;") }
	if before := v.rebuild(t, lastDays); !isOpen(before) {
		t.Fatalf("before the cut the window is %v", before)
	}

	h.Now = daysAgo(7).UnixMicro()
	s.publish(t, h.CutWhole(), everyone)
	after := v.rebuild(t, lastDays)
	if !isOpen(after) {
		t.Errorf("after the cut the window is %v", after)
	}
}
