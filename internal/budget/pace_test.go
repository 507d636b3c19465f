package budget

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func startClock() func() time.Duration {
	began := time.Now()
	return func() time.Duration { return time.Since(began) }
}

func TestOtherWorkGetsTheCoresThatLiveWritesLeaveAndNeverNothing(t *testing.T) {
	p, now := newPacer(8, startClock()), time.Duration(0)
	const lookUp = 16 << 10
	// settle plays ten seconds in which other work takes all that it is given, at
	// twice the cost that the pacer assumes, and returns the cores that it ends with.
	settle := func(free float64, waited time.Duration) (cores float64) {
		for end := now + 10*time.Second; now < end; now += paceEvery {
			p.observe(now, 1, waited, free-cores, false)
			done := 0
			for ; p.work.until < now+paceEvery; done += lookUp {
				p.reserve(now, lookUp, false)
			}
			cores += (2*float64(done)/paceEvery.Seconds()/float64(Second) - cores) / 2
		}
		return cores
	}
	const least = 2.0 * leastRate / float64(Second)
	for _, c := range []struct {
		free   float64
		waited time.Duration
		want   float64
	}{{2, 0, 2}, {8, 0, 8}, {-1, 0, least}, {8, 2 * slowCommit, least}, {1, 0, 1}} {
		if got := settle(c.free, c.waited); got < 0.8*c.want || got > 1.2*c.want {
			t.Errorf("with %v cores free and commits of %v, other work gets %.2f, want %.2f", c.free, c.waited, got, c.want)
		}
	}
	if wait := p.reserve(now+liveLull, 1<<30, false) + p.reserve(now+liveLull, 1<<30, false); wait > 0 {
		t.Errorf("work waits %v although nothing is being written", wait)
	}
}

// R17. A large machine's disk is no faster than a small one's.
func TestUnderAHeavyLoadRepairBeginsSlowlyAndStepsBackAsFarOnAnyMachine(t *testing.T) {
	const cores = 32
	b, now := New(Limits{OpenFiles: 20_000, Memory: MinMemory, Cores: cores}, startClock()), time.Duration(0)
	// play returns how many times the least rate repair has had in the end, if it wants all that it can get.
	play := func(length, waited time.Duration, isRepairing bool) (timesLeast float64) {
		for end := now + length; now < end; now += paceEvery {
			b.Observe(now, heavyLive, waited, 0, cores/2)
			var done Work
			for ; isRepairing && max(b.pacer.work.until, b.pacer.peers.until) < now+paceEvery; done += 100 * Microsecond {
				b.pacer.reserve(now, 100*Microsecond, true)
			}
			timesLeast = float64(done) / paceEvery.Seconds() / leastRate
		}
		return timesLeast
	}
	play(5*time.Second, time.Millisecond, false)
	if times := play(2*paceEvery, time.Millisecond, true); times > 1.5 {
		t.Errorf("it begins with %.1f times the least rate", times)
	}
	if times := play(2*time.Second, time.Millisecond, true); times < 100 {
		t.Errorf("after two seconds of quick commits it has only %.1f times the least rate", times)
	}
	if times := play(2*time.Second, alwaysSlowCommit, true); times < 0.9 || times > 1.1 {
		t.Errorf("with slow commits it keeps %.1f times the least rate", times)
	}
}

// A stolen host can offer more backfill than there is time for.
func TestAFloodOfBackfillIsForgottenSoonAfterItEnds(t *testing.T) {
	p := newPacer(8, startClock())
	for range 10_000 {
		p.KeptDelay(p.uptime(), 4<<20)
	}
	if ahead := p.backfill.until - p.uptime(); ahead < maxKeptDelay || ahead > 2*maxKeptDelay {
		t.Fatalf("other hosts' backfill and repair wait for %v", ahead)
	}
}

// However dear the liars' questions are, they are paid for in short turns.
func TestLiarsCannotTakeLongTurnsWithThePacer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := New(Limits{OpenFiles: 20_000, Memory: MinMemory, Cores: 8}, startClock()), time.Now()
		b.pacer.rate, b.pacer.lastLive = leastRate, time.Hour
		pay := func(times int, work Work) {
			account := &Account{budget: b, class: Investigator}
			for range times {
				account.Pace(t.Context(), work)
			}
		}
		var liars sync.WaitGroup
		defer liars.Wait()
		for range 3 {
			liars.Go(func() { pay(20, 64<<20) })
		}
		const turns, payEvery = 20, 256 << 10
		pay(turns, payEvery)
		if rate := turns * payEvery / time.Since(began).Seconds(); rate < leastRate/10 {
			t.Errorf("an investigator gets %.0f of %.0f bytes a second", rate, leastRate)
		}
	})
}

// R29. Relays can claim any time in transit.
func TestOnlyWhatAServerSeesForItselfSlowsARebuild(t *testing.T) {
	for name, c := range map[string]struct {
		class              Class
		forDisk, inTransit time.Duration
		isSlowed           bool
	}{
		"a rebuild, by the relays": {Investigator, 0, time.Hour, false},
		"a rebuild, by the disk":   {Investigator, 2 * slowCommit, 0, true},
		"repair, by the relays":    {Peer, 0, time.Hour, true},
		"repair, by the disk":      {Peer, 2 * slowCommit, 0, true},
		"repair, by nothing":       {Peer, 0, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const cores = 8
				uptime := startClock()
				b := New(Limits{OpenFiles: 20_000, Memory: MinMemory, Cores: cores}, uptime)
				b.usualCommit.best = slowCommit / 5
				var committer sync.WaitGroup
				defer committer.Wait()
				const lasts = 10 * time.Second
				committer.Go(func() {
					for uptime() < lasts {
						b.Observe(uptime(), 1, c.forDisk, c.inTransit, cores)
						time.Sleep(paceEvery)
					}
				})
				synctest.Wait() // before the first commit nothing is paced, and no time would pass
				account := &Account{budget: b, class: c.class}
				var done Work
				for ; uptime() < lasts; done += Millisecond {
					account.Pace(t.Context(), Millisecond)
				}
				rate := float64(done) / lasts.Seconds()
				if isSlowed := rate < 2*leastRate; isSlowed != c.isSlowed {
					t.Errorf("it gets %.1f times the least rate", rate/leastRate)
				}
			})
		})
	}
}

// R17. A stolen host can resend for ever, at any rate, and so can make every commit slow.
func TestEndlessBackfillNeverStopsRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(8, startClock())
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for ctx.Err() == nil {
				p.KeptDelay(p.uptime(), 16<<20)
				p.observe(p.uptime(), 1000, 10*slowCommit, 0, false)
				time.Sleep(10 * time.Millisecond)
			}
		}()

		var turn Turn
		repairedInASecond := func() (done Work) {
			const piece = 64 << 10
			for began := time.Now(); time.Since(began) < time.Second; done += piece {
				if err := p.Pay(ctx, &turn, piece); err != nil {
					t.Fatal(err)
				}
				time.Sleep(100 * time.Microsecond) // the piece's own work
			}
			return done
		}
		for second := range 120 {
			if done := repairedInASecond(); float64(done) < 0.9*leastRate {
				t.Errorf("in second %d repair got %d, and should never have less than %.0f", second, done, leastRate)
				break
			}
		}
		stop()
		time.Sleep(time.Second) // for the backfill to end
	})
}

// R47. A replay works in bursts, between which it waits for the link.
func TestAReplayHasTheSpareProcessorsAtOnceAndStepsBackForSlowCommits(t *testing.T) {
	const cores = 32
	b, now := New(Limits{OpenFiles: 20_000, Memory: MinMemory, Cores: cores}, startClock()), time.Duration(0)
	timeForASecond := func(waited time.Duration) time.Duration {
		for end := now + 5*time.Second; now < end; now += paceEvery {
			b.Observe(now, heavyLive, waited, 0, cores/2)
		}
		b.pacer.reserve(now, Second, false)
		return b.pacer.reserve(now, 0, false)
	}
	if took := timeForASecond(time.Millisecond); took != time.Second/(cores/2) {
		t.Errorf("with half of the processors to spare, a second of work takes %v", took)
	}
	if took := timeForASecond(alwaysSlowCommit); took < time.Second {
		t.Errorf("while commits are slow, it takes %v", took)
	}
}

// R17. A server that is the slow seventh would otherwise lose that much to each kind of work.
func TestAllOtherWorkSharesOneLeastRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lasts = 10 * time.Second
		uptime := startClock()
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory, Cores: 8}, uptime)
		var working sync.WaitGroup
		working.Go(func() {
			for uptime() < lasts {
				b.Observe(uptime(), heavyLive, time.Millisecond, 0, -1)
				time.Sleep(paceEvery)
			}
		})
		time.Sleep(time.Second)

		var ownTurn Turn
		kinds := []func(context.Context, Work) error{
			(&Account{budget: b, class: Investigator}).Pace,
			(&Account{budget: b, class: Peer}).Pace,
			func(ctx context.Context, work Work) error { return b.Pacer().Pay(ctx, &ownTurn, work) },
		}
		done := make([]Work, len(kinds))
		for i, pay := range kinds {
			working.Go(func() {
				for ; uptime() < lasts; done[i] += Millisecond {
					pay(t.Context(), Millisecond)
				}
			})
		}
		working.Wait()
		for i := range done {
			if part := float64(done[i]) / (lasts - time.Second).Seconds() / leastRate; part < 0.3 || part > 0.4 {
				t.Errorf("kind %d gets %.2f of the least rate", i, part)
			}
		}
	})
}
