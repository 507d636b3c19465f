package server_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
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
	if !opensTheEpoch() {
		t.Error("a grant that is in force gets no key share of an epoch that was written a moment ago")
	}

	b.wipe(0)
	b.start(0)
	b.readyAndHolding(0, h.Stream(), items)
	if !opensTheEpoch() {
		t.Error("a new disk withholds the key share")
	}
}

// R28. A grant has ended, and an intruder sets back the clock of server 0.
func TestOneClockThatIsSetBackRevivesNoGrant(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		if b.opensAfterTheGrantsEnd(1) {
			t.Error("the server opens a key share, although nine peers say that the grant has ended")
		}
	})
}

// R28. The same, with the clocks of five peers too. Three of those may be liars.
func TestSixClocksThatAreSetBackReviveNoGrant(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		isOpened := b.opensAfterTheGrantsEnd(6)
		knownbug.Expect(t, "a grant that has ended works again where most clocks are set back", func(t testing.TB) {
			if isOpened {
				t.Error("the server opens a key share under a grant that has ended")
			}
		})
	})
}

// opensAfterTheGrantsEnd reports whether server 0 opens a key share an hour after a grant has
// ended, if the clocks of the first few servers have not moved on with the others.
func (b *bench) opensAfterTheGrantsEnd(setBack int) bool {
	b.tune = func(i int, c *server.Config) {
		if i >= setBack {
			c.Now = func() time.Time { return time.Now().Add(25 * time.Hour) }
		}
	}
	h := b.Enroll("web-1", 1)
	p := &past{b: b}
	p.epochs(h, 1)
	p.start(all...)
	b.eventually("the server hears all its peers", func() bool { return b.servers[0].Status().Unheard == 0 })

	client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	opened, _ := b.openedEpochs(client, h.Stream(), func() {})
	return len(opened) > 0
}

// R33. The clocks of four servers were 400 days ahead while a host wrote, a hundred days ago.
func TestClocksThatWereAheadDoNotPutOffACut(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	p := &past{b: b}
	checkpoints := p.epochs(h, 101, 100)
	for _, i := range all[:4] {
		for j := range p.records[i] {
			p.records[i][j].Received += (400 * oneDay).Microseconds()
		}
	}
	p.start(all...)
	plan, _ := b.plan()
	knownbug.Expect(t, "a date from a clock that was ahead puts off expiry", func(t testing.TB) {
		wantCut(t, plan, h, checkpoints[1])
	})
}
