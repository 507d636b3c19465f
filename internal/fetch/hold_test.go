package fetch_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	busyLinger  = 200 * time.Millisecond
	longestHold = 10 * time.Second
)

var alwaysBusy = fetch.Config{Linger: busyLinger, IsBusy: func() bool { return true }}

func TestASlowCallersPartsShareAQuestionWhileItIsBusy(t *testing.T) {
	const hosts = 20
	const gap = 2 * busyLinger
	var begun atomic.Int32
	config := fetch.Config{Linger: busyLinger, IsBusy: func() bool { return begun.Load() < hosts }}
	inWorld(t, config, func(w *world) {
		took := timed(func() {
			together(hosts, func(i int) {
				time.Sleep(time.Duration(i) * gap)
				// The caller is busy until it has handed its part over. The clock
				// moves only once the read is waiting, so any delay says just that.
				time.AfterFunc(time.Nanosecond, func() { begun.Add(1) })
				w.mustRead(0, hostName(i), 1)
			})
		})
		if n := w.questionsTo(0); n != 1 || took > hosts*gap {
			t.Errorf("%d questions took %v", n, took)
		}
	})
}

// A starvedContext keeps its goroutine waiting whenever it is looked at, as a busy machine might.
type starvedContext struct {
	context.Context
	delay time.Duration
}

func (c starvedContext) Err() error {
	time.Sleep(c.delay)
	return c.Context.Err()
}

func TestPartsThatAreSlowToReachTheirLaneStillShareAQuestion(t *testing.T) {
	inWorld(t, fetch.Config{Linger: busyLinger}, func(w *world) {
		together(20, func(i int) {
			delay := 5*busyLinger + time.Duration(i)*time.Millisecond
			askLate := func(ctx context.Context, request fetch.Request) error {
				return w.Ask(starvedContext{ctx, delay}, request)
			}
			if err := w.read(askLate, 0, hostName(i), 1); err != nil {
				t.Error(err)
			}
		})
		if n := w.questionsTo(0); n != 1 {
			t.Errorf("they took %d questions", n)
		}
	})
}

func TestAFewPartsWaitForTheQuestionThatIsOpen(t *testing.T) {
	inWorld(t, fetch.Config{Linger: busyLinger, Renewals: 7}, func(w *world) {
		w.answer = func(c *conversation, part wire.Part) error {
			if part.About() == hostName(0) {
				c.sleep(6 * busyLinger)
			}
			return c.honestly(part)
		}
		together(4, func(i int) {
			time.Sleep(time.Duration(i) * busyLinger * 3 / 2)
			w.mustRead(0, hostName(i), 1)
		})
		if n := w.questionsTo(0); n != 2 {
			t.Errorf("they took %d questions", n)
		}
	})
}

func TestABusyCallersFullQuestionGoesAtOnce(t *testing.T) {
	inWorld(t, alwaysBusy, func(w *world) {
		const full = 512
		took := timed(func() { together(full, func(i int) { w.mustRead(0, hostName(i), 1) }) })
		if took != roundTrip {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAHoldEndsAndIsNotCountedAgainstTheServer(t *testing.T) {
	inWorld(t, alwaysBusy, func(w *world) {
		hedge := w.NewHedge()
		took := timed(func() {
			if err := w.read(hedge.Ask, 0, "web", 1); err != nil {
				t.Error(err)
			}
		})
		if took != longestHold+roundTrip {
			t.Errorf("it took %v", took)
		}
		select {
		case <-hedge.Late():
			t.Error("the server was called late before it had been asked")
		default:
		}
	})
}

func TestAHoldGivesAStallingServerNoMoreTime(t *testing.T) {
	inWorld(t, alwaysBusy, func(w *world) {
		w.answer = func(c *conversation, part wire.Part) error {
			if c.server == 0 {
				return c.hang()
			}
			return c.honestly(part)
		}
		hedge := w.NewHedge()
		for server := range 2 {
			go w.read(hedge.Ask, server, "web", 1)
		}
		if took := timed(func() { <-hedge.Late() }); took < longestHold || took > longestHold+time.Second {
			t.Errorf("it was late after %v", took)
		}
	})
}

func TestFetchesAreHeldWhileMoreServersAreListingThanCanLie(t *testing.T) {
	config := fetch.Config{Linger: busyLinger, IsBusy: func() bool { return false }}
	inWorld(t, config, func(w *world) {
		const listingTime = 3 * time.Second
		w.answer = func(c *conversation, part wire.Part) error {
			if part.Kind() == wire.KindAskOutlines {
				return c.sleep(listingTime)
			}
			return c.honestly(part)
		}
		list := &wire.AskOutlines{Stream: chain.Stream{Host: "db", Life: 1}, Epochs: chain.Everything}
		for _, listing := range []int{disperse.Liars, disperse.Liars + 1} {
			for server := range listing {
				go w.Ask(w.t.Context(), fetch.Request{Server: server, Part: list})
			}
			time.Sleep(busyLinger)
			took := timed(func() { w.mustRead(9, "web", 1) })
			wasHeld := took >= listingTime
			if wasHeld != (listing > disperse.Liars) {
				t.Errorf("with %d servers listing, a fetch took %v", listing, took)
			}
			time.Sleep(listingTime)
		}
	})
}

// The linger falls to zero when all jobs but one have ended. To hold a part for a share of that
// is to look at it again and again at once, and on a simulated clock that would never end.
func TestAPartIsNotHeldOnceThereIsNoLinger(t *testing.T) {
	const tooManyLooks = 1000
	var looks atomic.Int32
	config := fetch.Config{Linger: busyLinger, IsBusy: func() bool { return looks.Add(1) < tooManyLooks }}
	inWorld(t, config, func(w *world) {
		time.AfterFunc(busyLinger/2, func() { w.SetLinger(0) })
		w.mustRead(0, hostName(0), 1)
		if looks.Load() >= tooManyLooks {
			t.Error("the lane spins while it holds a part")
		}
	})
}
