package server

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/store"
	"github.com/shardwitness/shardwitness/internal/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestOnlySmallGroupsWaitLongerAndUrgentOnesNotAtAll(t *testing.T) {
	c, last := newCommitter(nil, startStopwatch(), machine.Real{}), time.Hour
	expect := func(spacing time.Duration) {
		t.Helper()
		select {
		case <-c.wake:
		default:
			t.Fatal("the committer was not woken")
		}
		before := c.uptime()
		taken, early := c.take(new(group), last)
		if due := last + spacing; taken || before+early > due || c.uptime()+early < due {
			t.Fatalf("the group is due %v after the last, want %v", before+early-last, spacing)
		}
	}
	c.add(&store.Record{}, nil)
	expect(smallEvery)
	c.add(&store.Record{Share: chain.Share{Data: make([]byte, smallGroup)}}, nil)
	expect(commitEvery)

	c = newCommitter(nil, startStopwatch(), machine.Real{})
	c.add(nil, &claim{out: &outbox{caller: new(caller)}, Offer: wire.Offer{Priority: wire.Urgent}})
	c.add(&store.Record{Share: chain.Share{Data: make([]byte, smallGroup)}}, nil)
	if taken, early := c.take(new(group), last); !taken {
		t.Fatalf("an urgent group has to wait for %v", early)
	}
}

// A duplicate on another connection must never be answered before the first copy is durable.
func TestWhatIsAddedLaterIsNeverInAnEarlierGroup(t *testing.T) {
	var in intray
	in.init(maxHoppers)
	var order sync.Mutex // stands for a stream's lock
	var last uint64
	promised := map[uint64]int{}
	var adders sync.WaitGroup
	for range 2 * maxHoppers {
		out := &outbox{caller: new(caller), hopper: in.deal()}
		adders.Go(func() {
			for range 2000 {
				order.Lock()
				number := in.add(&store.Record{}, &claim{out: out})
				if promised[number]++; number < last {
					t.Errorf("group %d after group %d", number, last)
				}
				last = number
				order.Unlock()
			}
		})
	}
	got, g := map[uint64]int{}, new(group)
	for total := 0; total < 2*maxHoppers*2000; {
		g.records = store.Group{}
		if taken, _ := in.take(g, -time.Hour); taken {
			answers := 0
			for _, tally := range g.tallies {
				answers += len(tally.ids)
			}
			if answers != g.records.Len() {
				t.Fatalf("group %d has %d records and %d answers", g.number, g.records.Len(), answers)
			}
			got[g.number], total = answers, total+answers
			g.release()
		}
	}
	if adders.Wait(); !maps.Equal(got, promised) {
		t.Fatal("records are not in the groups that add named")
	}
}

func TestOtherWorkGetsTheCoresThatLiveWritesLeaveAndNeverNothing(t *testing.T) {
	p, now := newPacer(startStopwatch()), time.Duration(0)
	// settle plays ten seconds in which other work takes all that it is given, at
	// twice the cost that the pacer assumes, and returns the cores that it ends with.
	settle := func(free float64, waited time.Duration) (cores float64) {
		for end := now + 10*time.Second; now < end; now += paceEvery {
			p.observe(now, 1, waited, free-cores)
			done := 0
			for ; p.work.until < now+paceEvery; done += lookUp {
				p.reserve(now, lookUp)
			}
			cores += (2*float64(done)/paceEvery.Seconds()/coreRate - cores) / 2
		}
		return cores
	}
	const least = 2.0 * leastRate / coreRate
	for _, c := range []struct {
		free   float64
		waited time.Duration
		want   float64
	}{{2, 0, 2}, {8, 0, 8}, {-1, 0, least}, {8, 2 * slowCommit, least}, {1, 0, 1}} {
		if got := settle(c.free, c.waited); got < 0.8*c.want || got > 1.2*c.want {
			t.Errorf("with %v cores free and commits of %v, other work gets %.2f, want %.2f", c.free, c.waited, got, c.want)
		}
	}
	if wait := p.reserve(now+liveLull, 1<<30) + p.reserve(now+liveLull, 1<<30); wait > 0 {
		t.Errorf("work waits %v although nothing is being written", wait)
	}
}

// Duplicates are never refused, so a stolen host can offer more backfill than there is time for.
func TestAFloodOfBackfillIsForgottenSoonAfterItEnds(t *testing.T) {
	p := newPacer(startStopwatch())
	for range 10_000 {
		p.keptDelay(p.uptime(), maxQueuedByCaller)
	}
	if ahead := p.backfillAhead(); ahead < maxKeptDelay || ahead > 2*maxKeptDelay {
		t.Fatalf("other hosts' backfill and repair wait for %v", ahead)
	}
}

// A cluster file that is padded to the limit is the dearest question there is.
func TestLiarsCannotTakeLongTurnsWithThePacer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := &pacer{stopwatch: startStopwatch(), rate: leastRate, lastLive: time.Hour}, time.Now()
		pay := func(times, cost int) {
			r := &reply{Server: &Server{pacer: p}, visit: &visit{caller: new(caller), grant: new(trust.Grant)}}
			for range times {
				r.unpaid = cost
				r.pay()
			}
		}
		var liars sync.WaitGroup
		defer liars.Wait()
		for range disperse.Liars {
			liars.Go(func() { pay(20, 16*trust.MaxClusterSize) })
		}
		const turns = 20
		pay(turns, payEvery)
		if rate := turns * payEvery / time.Since(began).Seconds(); rate < leastRate/10 {
			t.Errorf("an investigator gets %.0f of %d bytes a second", rate, leastRate)
		}
	})
}
