package server_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Nine peers have right clocks, say so in every status, and give the epoch today's date.
// The server that repairs it under a wrong clock must not date it 100 days back, for good.
func TestAServerWhoseClockIsBehindDoesNotAgeWhatItRepairs(t *testing.T) {
	b := newBench(t)
	b.start(all[1:]...)
	h := b.Enroll("web-1", 1)
	items := epoch(h, 1, chain.Turn)
	b.write(h, all[1:], items...)
	b.tune = func(_ int, c *server.Config) {
		c.Now = func() time.Time { return time.Now().Add(-100 * oneDay) }
	}
	b.start(0)
	time.Sleep(5 * time.Second)
	b.stop(0)
	b.tune = nil
	b.start(0)
	b.readyAndHolding(0, h.Stream(), items)

	var listed wire.Listed
	if err := b.asPeer().AskOne(t.Context(), 0, &wire.AskOutlines{Stream: h.Stream(), Epochs: chain.Everything}, &listed); err != nil {
		t.Fatal(err)
	}
	if age := time.Since(time.UnixMicro(listed.Outline.Received)); age > time.Hour {
		t.Errorf("an epoch of today is dated %d days ago", age/oneDay)
	}
}

// R33. The host's clock is behind, and all ten servers received its epochs yesterday. Four new machines
// start with a clock that is behind too, one after another. Their peers tell them the true dates, and
// they must keep those. With three liars, those four would make the seven that a cut takes.
func TestARefillUnderAWrongClockMakesNothingOld(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	p.epochs(h, 200, 199, 198)
	for i := range p.records {
		for j := range p.records[i] {
			p.records[i][j].Received = daysAgo(1).UnixMicro()
		}
	}
	var behind [10]atomic.Int64
	b.tune = func(i int, c *server.Config) {
		c.Now = func() time.Time { return time.Now().Add(-time.Duration(behind[i].Load())) }
	}
	p.start(all...)

	for i := range 4 {
		behind[i].Store(int64(150 * oneDay))
		b.wipe(i)
		b.start(i)
		b.eventually("the server is refilled", func() bool { return b.areAllReady() && b.servers[i].Status().Unsettled == 0 })
		behind[i].Store(0)
	}
	for i := range 4 {
		answer := b.answerNow(i, expiry.Proposal{Stream: h.Stream(), Epoch: 3})
		if len(answer.Consents) > 0 {
			t.Errorf("server %d consents to cutting what its peers said that they received yesterday", i)
		}
	}
}

// One honest server's old date would spread: with three liars' it is the fourth earliest, which each
// new disk takes. And four clocks that are far ahead must not put an epoch outside every grant.
func TestAFewWrongClocksDoNotSetTheDateOfWhatAHostWrites(t *testing.T) {
	b := newBench(t)
	ahead := [10]time.Duration{0: -100 * oneDay, 6: 100 * oneDay, 7: 100 * oneDay, 8: 100 * oneDay, 9: 100 * oneDay}
	b.tune = func(i int, c *server.Config) {
		c.Now = func() time.Time { return time.Now().Add(ahead[i]) }
	}
	b.start(all...)
	b.eventually("two servers hear all their peers", func() bool {
		return b.servers[0].Status().Unheard == 0 && b.servers[1].Status().Unheard == 0
	})
	h := b.Enroll("web-1", 1)
	b.write(h, all[:2], epoch(h, 1, chain.Turn)...)

	for _, i := range all[:2] {
		var listed wire.Listed
		if err := b.asPeer().AskOne(t.Context(), i, &wire.AskOutlines{Stream: h.Stream(), Epochs: chain.Everything}, &listed); err != nil {
			t.Fatal(err)
		}
		if age := time.Since(time.UnixMicro(listed.Outline.Received)); age.Abs() > time.Hour {
			t.Errorf("server %d dates an epoch of today %d days ago", i, age/oneDay)
		}
	}
}

// Three liars and one server whose clock is far ahead hold an epoch, and so do three others. The server
// that repairs it must not take their date. No grant would cover the epoch there, and three key shares open nothing.
func TestFourClocksThatAreAheadDoNotSetTheDateOfWhatIsRepaired(t *testing.T) {
	b := newBench(t)
	b.tune = func(i int, c *server.Config) {
		if i >= 6 {
			c.Now = func() time.Time { return time.Now().Add(100 * oneDay) }
		}
	}
	h := b.Enroll("web-1", 1)
	b.start(all[3:]...)
	b.start(0)
	b.eventually("the server hears the seven", func() bool { return b.servers[0].Status().Unheard.Len() == 2 })
	b.write(h, all[3:], epoch(h, 1, chain.Turn)...)

	var listed wire.Listed
	peer := b.asPeer()
	b.eventually("the epoch is repaired", func() bool {
		return peer.AskOne(t.Context(), 0, &wire.AskOutlines{Stream: h.Stream(), Epochs: chain.Everything}, &listed) == nil
	})
	if ahead := time.Until(time.UnixMicro(listed.Outline.Received)); ahead > time.Hour {
		t.Errorf("an epoch of today is dated %d days ahead", ahead/oneDay)
	}
}

// A misdating is an epoch of today that servers 3 to 9 hold, and that server 0 has to repair.
type misdating struct {
	ahead     [10]time.Duration // each server's clock
	hostAhead time.Duration
}

// play starts server 0 while some holders are away. The function that it returns says how wrong that server's date is.
func (m misdating) play(b *bench, away ...int) func() (wrongBy time.Duration, isRepaired bool) {
	b.tune = func(i int, c *server.Config) {
		c.Now = func() time.Time { return time.Now().Add(m.ahead[i]) }
	}
	h := b.Enroll("web-1", 1)
	h.Now = time.Now().Add(m.hostAhead).UnixMicro()
	b.start(all[3:]...)
	b.write(h, all[3:], epoch(h, 1, chain.Turn)...)
	b.stop(away...)
	b.start(0)
	time.Sleep(20 * time.Second)

	peer := b.asPeer()
	return func() (time.Duration, bool) {
		var listed wire.Listed
		err := peer.AskOne(b.t.Context(), 0, &wire.AskOutlines{Stream: h.Stream(), Epochs: chain.Everything}, &listed)
		return time.Since(time.UnixMicro(listed.Outline.Received)).Abs(), err == nil
	}
}

// R28 and R33. Since its start the server has heard only four peers, whose clocks are far ahead of its own.
func TestTheOnlyFourPeersDoNotSetTheDateOfWhatIsRepaired(t *testing.T) {
	const far = 100 * oneDay
	for name, c := range map[string]struct {
		misdating
		waits bool
	}{
		"the four are ahead":                 {misdating{ahead: [10]time.Duration{6: far, far, far, far}}, true},
		"the server and the host are behind": {misdating{ahead: [10]time.Duration{-far}, hostAhead: -far}, true},
		"only the server is behind":          {misdating{ahead: [10]time.Duration{-far}}, false},
		"only the host is behind":            {misdating{hostAhead: -far}, false},
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				look := c.play(b, all[3:6]...)
				if _, isRepaired := look(); c.waits {
					if isRepaired {
						t.Error("the epoch is dated without a fifth clock")
					}
					b.start(5)
					time.Sleep(20 * time.Second)
				}
				wrongBy, isRepaired := look()
				if !isRepaired {
					t.Fatal("the epoch is not repaired")
				}
				if wrongBy > time.Hour {
					t.Errorf("its date is wrong by %v", wrongBy)
				}
			})
		})
	}
}

// R33, beyond the margin. Three liars agree with the server's wrong clock, and two servers are down. It sees just what it
// sees in TestFourClocksThatAreAheadDoNotSetTheDateOfWhatIsRepaired.
func TestFourTrueClocksAreEnoughForRepairToGoOn(t *testing.T) {
	const far = 100 * oneDay
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		look := misdating{ahead: [10]time.Duration{0: -far, 3: -far, -far, -far}, hostAhead: -far}.play(b)
		wrongBy, isRepaired := look()
		if !isRepaired {
			t.Fatal("the epoch is not repaired")
		}
		if wrongBy > far+time.Hour {
			t.Errorf("its date is wrong by %v, which is more than any of the clocks", wrongBy)
		}
		knownbug.Expect(t, "a repaired epoch is dated by clocks, and not by its receipts", func(t testing.TB) {
			if wrongBy > time.Hour {
				t.Errorf("its date is wrong by %v", wrongBy)
			}
		})
	})
}

// R33. The clocks of a host and of all ten servers are 100 days behind while it writes, and are then set right.
// Nothing that the servers have shows that those epochs are young. Only the authority's sightings do.
func TestClocksThatWereBehindGetNothingCutEarly(t *testing.T) {
	b := newBench(t)
	var behind atomic.Int64
	b.tune = func(_ int, c *server.Config) {
		c.Now = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
	}
	h := b.Enroll("web-1", 1)
	p := &past{b: b}
	trulyOld := p.epochs(h, 120, 110)
	p.start(all...)
	longAgo := b.sight(daysAgo(105))

	b.stop(all...)
	behind.Store(int64(100 * oneDay))
	b.start(all...)
	h.Now = daysAgo(100).UnixMicro()
	b.write(h, all, slices.Concat(epoch(h, 1, chain.Turn), epoch(h, 1, chain.Turn))...)
	youngest := h.Epoch.Checkpoint
	behind.Store(0)
	today := b.sight(daysAgo(0))
	if len(today.Cuts) != 1 || today.Cuts[0].Checkpoint != youngest.Hash() {
		t.Fatalf("today's sighting has %+v", today.Cuts)
	}

	plan, _ := b.plan()
	wantCut(t, plan, h, youngest) // by the servers' dates alone
	sightings := func(yield func(*expiry.Sighting, error) bool) { _ = yield(longAgo, nil) && yield(today, nil) }
	if err := errors.Join(plan.RaiseTo(sightings, today), plan.LimitTo(sightings)); err != nil {
		t.Fatal(err)
	}
	wantCut(t, plan, h, trulyOld[1])
}

// R33. A hold may be released, and its epochs must then not wait for a whole retention.
func TestASightingGoesBeyondAHold(t *testing.T) {
	b := newBench(t)
	b.amendBeforeStart(func(c *trust.Cluster) { c.Holds = []trust.Hold{{Name: "case-17", Hosts: "web-*"}} })
	h := b.Enroll("WEB-2", 1)
	p := &past{b: b}
	checkpoints := p.epochs(h, 120, 110, 1)
	p.start(all...)
	plan, _ := b.plan()
	wantCut(t, plan, h, nil)

	b.whileAllAreReady(func() {
		asked, _ := cutting.Ask(t.Context(), b.operator(), expiry.SightingDate, patience)
		plan.Cuts = expiry.NewSighting(b.Cluster, asked.Answers, daysAgo(0)).Cuts
	})
	wantCut(t, plan, h, checkpoints[2])
}

// Three holders call an epoch new, and one calls it old. Either three liars serve an old, unsaved epoch late, or one liar
// misdates a new epoch of a host whose clock is behind. Repair gets the same in both, and must not let the second expire.
func TestAnEpochThatThreeOfItsFourHoldersCallNewIsKeptAsNew(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	h := b.Enroll("web-1", 1)
	p.epoch(h, daysAgo(100), all[:4])
	for _, liar := range all[1:4] {
		for j := range p.records[liar] {
			p.records[liar][j].Received = time.Now().UnixMicro()
		}
	}
	p.start(all...)

	var listed wire.Listed
	peer := b.asPeer()
	b.eventually("the epoch is repaired", func() bool {
		return peer.AskOne(t.Context(), 9, &wire.AskOutlines{Stream: h.Stream(), Epochs: chain.Everything}, &listed) == nil
	})
	if age := time.Since(time.UnixMicro(listed.Outline.Received)); age > oneDay {
		t.Errorf("an epoch that may be new is dated %d days ago", age/oneDay)
	}
}
