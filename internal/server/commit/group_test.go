package commit

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/server/beat"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func stopwatch() func() time.Duration {
	started := time.Now()
	return func() time.Duration { return time.Since(started) }
}

func TestOnlySmallGroupsThatAreNotUrgentWaitLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newOpenGroup(stopwatch())
		expect := func(spacing time.Duration) {
			t.Helper()
			select {
			case <-c.wake:
			default:
				t.Fatal("the committer was not woken")
			}
			c.pace.NoteTaken(0, 0)
			if taken, wait := c.takeIfDue(new(group), false); taken || wait != spacing {
				t.Fatalf("the group is due %v after the last, want %v", wait, spacing)
			}
		}
		c.add(0, &Encoded{}, nil)
		expect(beat.Long)
		c.add(0, &Encoded{ShareBytes: smallGroup}, nil)
		expect(beat.Short)

		c = newOpenGroup(stopwatch())
		c.add(0, nil, &Answer{To: &Outbox{account: new(budget.Account)}, Priority: wire.Urgent})
		expect(beat.Short)
		time.Sleep(beat.Short)
		if taken, early := c.takeIfDue(new(group), false); !taken {
			t.Fatalf("after a quiet moment an urgent group has to wait for %v", early)
		}
	})
}

// A duplicate on another connection must never be answered before the first copy is durable.
func TestWhatIsAddedLaterIsNeverInAnEarlierGroup(t *testing.T) {
	in := newOpenGroup(stopwatch())
	var order sync.Mutex // stands for a stream's lock
	var last uint64
	promised := map[uint64]int{}
	var adders sync.WaitGroup
	for adder := range 16 {
		out := &Outbox{account: new(budget.Account)}
		adders.Go(func() {
			for range 2000 {
				order.Lock()
				number := in.add(Lane(adder%Lanes), &Encoded{}, &Answer{To: out})
				if promised[number]++; number < last {
					t.Errorf("group %d after group %d", number, last)
				}
				last = number
				order.Unlock()
			}
		})
	}
	got, g := map[uint64]int{}, new(group)
	for total := 0; total < 16*2000; {
		g.records = store.Group{}
		in.pace = beat.NewPace()
		if taken, _ := in.takeIfDue(g, false); taken {
			answers := 0
			for _, list := range g.answers {
				answers += len(list.receiptIDs)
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
