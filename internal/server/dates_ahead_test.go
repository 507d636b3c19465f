package server_test

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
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

// Promise 4. The host's clock is as far ahead as that of server 0.
func TestTwoClocksThatWereAheadForAMomentWithholdNoKeyShare(t *testing.T) {
	b := newBench(t)
	ahead := b.settableClock()
	b.start(all...)
	b.ready(all...)
	b.eventually("the server hears all its peers", func() bool { return b.servers[0].Status().Unheard == 0 })
	h := b.Enroll("web-1", 1)
	h.Now = time.Now().Add(30 * oneDay).UnixMicro()
	ahead.Store(int64(30 * oneDay))
	b.write(h, all, epoch(h, 1, chain.Stop)...)
	ahead.Store(0)

	client := wire.NewClient(b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	opened, err := b.openedEpochs(client, h.Stream(), func() {})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "an epoch that its host and a server have both dated ahead needs a grant that ends later", func(t testing.TB) {
		if len(opened) != 1 {
			t.Error("a grant that is in force gets no key share of an epoch that was written a moment ago")
		}
	})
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
		if b.opensAfterTheGrantsEnd(6) {
			t.Error("the server opens a key share under a grant that has ended")
		}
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

// R28. An intruder sets all ten clocks back by a day, before a grant ends, and keeps them so.
func TestTenClocksThatAreSetBackDoNotLengthenAGrant(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		opens, setBack := b.withAShortGrant()
		setBack.Store(int64(oneDay))
		time.Sleep(65 * time.Second)
		if opens() {
			t.Error("the server opens a key share under a grant that has ended")
		}

		b.stop(all...)
		b.start(0)
		if opens() {
			t.Error("it does so after a restart, without any peer")
		}

		b.stop(0)
		if err := b.machine.Disk().Remove(filepath.Join(b.data(0), "steady-time")); err != nil {
			t.Fatal(err)
		}
		b.start(all[:5]...)
		if opens() {
			t.Error("it does so once it has lost its own time, although four peers have theirs")
		}
	})
}

// R28. The server has the same disk, clock and callers in both histories. In the first it must open, since any four rebuild.
func TestAServerThatStartsAloneCannotTellHowLongItWasOff(t *testing.T) {
	for name, off := range map[string]time.Duration{"for a moment": 0, "until after the grant's end": oneDay} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				opens, setBack := b.withAShortGrant()
				b.stop(all...)
				time.Sleep(off)
				setBack.Store(int64(off))
				b.start(0)
				if !opens() {
					t.Error("the server opens no key share, although the grant is in force by all that it knows")
				}

				b.tune = nil
				b.start(all[1:5]...)
				b.eventually("it hears four peers", func() bool { return b.servers[0].Status().Unheard.Len() == 5 })
				if isInForce := off == 0; opens() != isInForce {
					t.Errorf("four peers say that the grant being in force is %t, and the server does not go by that", isInForce)
				}
			})
		})
	}
}

// withAShortGrant starts all servers, with clocks that can be set back. The function that it returns
// reports whether server 0 opens a key share for a grant that ends in half a minute.
func (b *bench) withAShortGrant() (opens func() bool, setBack *atomic.Int64) {
	setBack = b.clocksThatAreBehind()
	h := b.Enroll("web-1", 1)
	p := &past{b: b}
	p.epochs(h, 2)
	p.start(all...)
	time.Sleep(2 * time.Second) // for the servers to find that their clocks agree

	key, grant := b.Investigator("*")
	grant.NotAfter = time.Now().Add(30 * time.Second).Truncate(time.Second)
	if err := grant.Sign(b.Cluster, b.Authority); err != nil {
		b.t.Fatal(err)
	}
	opens = func() bool {
		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(key, grant))
		defer client.Close()
		opened, _ := b.openedEpochs(client, h.Stream(), func() {})
		return len(opened) > 0
	}
	if !opens() {
		b.t.Fatal("the grant opens nothing while it is in force")
	}
	return opens, setBack
}

// clocksThatAreBehind gives all servers clocks that are behind by the duration in the result.
func (b *bench) clocksThatAreBehind() *atomic.Int64 {
	behind := new(atomic.Int64)
	b.tune = func(_ int, c *server.Config) {
		c.Now = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
	}
	return behind
}

// R33. The clocks of some servers were ahead while a host wrote, a hundred days ago. The weekly steps were taken a day later.
func TestClocksThatWereAheadDoNotPutOffACut(t *testing.T) {
	for name, wrong := range map[string]struct {
		servers []int
		ahead   time.Duration
	}{"four by 400 days": {all[:4], 400 * oneDay}, "all by 30 days": {all, 30 * oneDay}} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				h := b.Enroll("web-1", 1)
				p := &past{b: b}
				checkpoints := p.epochs(h, 101, 100)
				for _, i := range wrong.servers {
					for j := range p.records[i] {
						p.records[i][j].Received += wrong.ahead.Microseconds()
					}
				}
				ago := b.clocksThatAreBehind()
				ago.Store(int64(99 * oneDay))
				p.start(all...)
				longAgo := b.sight(daysAgo(99))
				ago.Store(0)

				plan, _ := b.plan()
				sightings := func(yield func(*expiry.Sighting, error) bool) { yield(longAgo, nil) }
				if err := errors.Join(plan.RaiseTo(sightings, b.sight(daysAgo(0))), plan.LimitTo(sightings)); err != nil {
					t.Fatal(err)
				}
				wantCut(t, plan, h, checkpoints[1])
			})
		})
	}
}

func (b *bench) sight(taken time.Time) (seen *expiry.Sighting) {
	b.whileAllAreReady(func() {
		asked, _ := cutting.Ask(b.t.Context(), b.operator(), expiry.SightingDate, patience)
		seen = expiry.NewSighting(b.Cluster, asked.Answers, taken)
	})
	return seen
}
