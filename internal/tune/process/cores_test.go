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

func TestOnlyABusyServerHasSpareThreads(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ cores, busyServer, quietServer, busyEmitter int }{{1, 1, 1, 1}, {2, 3, 2, 2}, {8, 12, 3, 4}, {64, 68, 3, 4}} {
		got := c
		got.busyServer = ServeThrift.threads(c.cores, 0)
		got.quietServer = ServeThrift.threads(c.cores, 1)
		got.busyEmitter = EmitThrift.threads(c.cores, 0)
		if got != c {
			t.Errorf("got %+v, want %+v", got, c)
		}
	}
}
