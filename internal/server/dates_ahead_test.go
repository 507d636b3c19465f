package server_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R28. Server 0 has its clock ahead while a host writes. Its nine peers' clocks are right throughout.
func TestAClockThatWasAheadForAMomentWithholdsNoKeyShare(t *testing.T) {
	b := newBench(t)
	ahead := b.settableClock()
	b.start(all...)
	b.ready(all...)
	b.eventually("the server hears all its peers", func() bool { return b.servers[0].Status().Unheard == 0 })
	h := b.Enroll("web-1", 1)
	items := epoch(h, 1, chain.Stop)
	ahead.Store(int64(30 * oneDay))
	b.write(h, all, items...)
	ahead.Store(0)

	opensTheEpoch := func() bool {
		client := wire.NewClient(b.Cluster, wire.AsInvestigator(b.Investigator("*")))
		defer client.Close()
		opened, err := b.openedEpochs(client, h.Stream(), func() {})
		if err != nil {
			t.Fatal(err)
		}
		return len(opened) == 1
	}
	isOpened := opensTheEpoch()
	knownbug.Expect(t, "a date from a clock that was ahead is never revised", func(t testing.TB) {
		if !isOpened {
			t.Error("a grant that is in force gets no key share of an epoch that was written a moment ago")
		}
	})

	b.wipe(0)
	b.start(0)
	b.readyAndHolding(0, h.Stream(), items)
	if !opensTheEpoch() {
		t.Error("a new disk has not mended the date, as the runbook says that it does")
	}
}
