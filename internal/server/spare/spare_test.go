package spare

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// passedIn returns how many bytes a valve lets through in some time.
func passedIn(v *Valve, length time.Duration) (passed int) {
	ctx, cancel := context.WithTimeout(context.Background(), length)
	defer cancel()
	for {
		piece, err := v.TakePiece(ctx, 1<<20)
		if err != nil {
			return passed
		}
		passed += piece
	}
}

func TestAValveKeepsToItsGrantAndThenOnlyTrickles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := NewValve()
		v.Grant(1e6, time.Second)
		if passed := passedIn(v, time.Second); passed < 990_000 || passed > 1_010_000 {
			t.Errorf("%d bytes have passed, of a million", passed)
		}
		if passed := passedIn(v, 5*time.Second); passed == 0 || passed > 20_000 {
			t.Errorf("%d bytes have passed after the grant has lapsed", passed)
		}
	})
}

func TestACallerThatGrantsNothingIsNotHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		neverGranted, rolledBack := NewValve(), NewValve()
		rolledBack.Grant(1, time.Second)
		time.Sleep(time.Minute)
		for _, v := range []*Valve{neverGranted, rolledBack} {
			began := time.Now()
			if piece, _ := v.TakePiece(t.Context(), 1<<30); piece != 1<<30 || time.Since(began) > 0 {
				t.Errorf("%d bytes have passed in %v", piece, time.Since(began))
			}
		}
	})
}

func TestAGrantHoldsAtOnceForThoseWhoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := NewValve()
		v.Grant(trickle, time.Minute)
		time.AfterFunc(time.Second, func() { v.Grant(1e9, time.Minute) })
		began := time.Now()
		if err := v.Take(t.Context(), 1<<20); err != nil || time.Since(began) > 1010*time.Millisecond {
			t.Errorf("it has waited for %v: %v", time.Since(began), err)
		}
	})
}

// R26. A thief does not wait for his answers.
func TestAFloodOfResentBytesDelaysAnotherCarrierByOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(0, nil)
		l.resends.Grant(1e6, time.Minute)
		began := time.Now()
		go l.AwaitResent(1<<30, began)
		synctest.Wait()
		l.AwaitResent(10_000, began)
		if waited := time.Since(began); waited < 10*time.Millisecond || waited > 100*time.Millisecond {
			t.Errorf("it has waited for %v", waited)
		}
		time.Sleep(longestKeptBack)
	})
}

func TestThreeLiarsCanNeitherFeignAQueueNorHideOne(t *testing.T) {
	queueSeen := func(actual, told time.Duration) time.Duration {
		w := &watcher{link: New(0, nil)}
		for peer := 1; peer < disperse.Servers; peer++ {
			queued := actual
			if peer <= disperse.Liars {
				queued = told
			}
			timing := &w.link.peers[peer].timing
			timing.note(time.Second, time.Hour, time.Second)
			timing.note(2*time.Second, time.Hour+time.Second, 2*time.Second+queued)
			timing.note(3*time.Second, time.Hour+2*time.Second, 3*time.Second+queued)
		}
		look, _ := w.survey(4 * time.Second)
		return look.Queue
	}
	const long = 80 * time.Millisecond
	if feigned, hidden := queueSeen(0, long), queueSeen(long, 0); feigned != 0 || hidden < long*9/10 {
		t.Errorf("a feigned queue is taken for %v, and a hidden one for %v", feigned, hidden)
	}
}

func TestAPeersRestartIsNotTakenForAQueue(t *testing.T) {
	var timing timing
	const roundTrip = 30 * time.Millisecond
	timing.note(time.Second, time.Hour, time.Second+roundTrip)
	timing.note(3*time.Second, 0, 3*time.Second+roundTrip)
	timing.note(4*time.Second, time.Second, 4*time.Second+roundTrip)
	if queue := timing.queue(5 * time.Second); queue != 0 || timing.distance != roundTrip {
		t.Errorf("the queue is %v, and the distance %v", queue, timing.distance)
	}
}
