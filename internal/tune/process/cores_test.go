package process

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// It is not parallel, since it leaves the process only one core.
func TestACrowdIsNoticedBeforeItHasHadItsTurn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const size = 1000
	var crowd sync.WaitGroup
	var served atomic.Int64
	var isOver atomic.Bool
	for range size {
		crowd.Go(func() {
			runtime.Gosched()
			began := time.Now()
			for time.Since(began) < time.Millisecond && !isOver.Load() {
			}
			served.Add(1)
		})
	}
	runtime.Gosched() // now the whole crowd stands in the queue
	before := served.Load()
	crowded := isCrowded()
	meanwhile := served.Load() - before
	isOver.Store(true)
	crowd.Wait()
	if !crowded || meanwhile > (size-before)/2 {
		t.Errorf("crowded is %v, after %d of %d had their turn", crowded, meanwhile, size-before)
	}
}

func TestCoresAreLeftToNeighboursUntilThoseAreNearlyQuiet(t *testing.T) {
	t.Parallel()
	n := neighbours{cores: 8}
	for _, c := range []struct {
		available float64
		needRoom  bool
	}{{60, false}, {7.2, false}, {6.5, true}, {7.2, true}, {7.8, false}} {
		n.noteAvailable(c.available)
		if n.needRoom != c.needRoom {
			t.Errorf("with %v cores to be had, leaving some is %t", c.available, n.needRoom)
		}
	}
}
