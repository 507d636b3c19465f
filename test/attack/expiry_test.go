package attack

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// The host was cut off for longer than the retention, and has saved its backlog today.
// Its first epochs claim to be old, and their receipts are sealed only in the last. Four
// servers attest a floor above them (R14).
func TestABacklogThatWasSavedTodayOutlivesAFalseFloor(t *testing.T) {
	t.Parallel()
	const outage = 100 * 24 * time.Hour
	liars := servers(0, 1, 2, 3)
	s := sharedSite(t, everyone)
	h := s.host("backlog")
	h.Now -= outage.Microseconds()
	for range 3 {
		h.begin()
		h.batch(perBatch, chain.Turn)
	}
	h.Now += outage.Microseconds()
	h.epoch(t, 1, chain.Stop)
	h.save(t)

	story := eachLife(func(l *chain.Life) { l.Cut = &trust.Cut{Epoch: 3} })
	o := s.investigator(t).hears(liars, story).rebuild(t, whole(h))
	if o.Verdict != rebuild.Intact || o.Entries != 4*perBatch {
		t.Errorf("%d entries were saved today, and the rebuild gives: %v", 4*perBatch, o)
	}
}
