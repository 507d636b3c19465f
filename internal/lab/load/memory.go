package load

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/machine"
)

// The heap that a load may use before it has to grow: enough for its hosts, and
// for about two seconds of what their entries allocate.
const (
	// An emitter in a process of its own has a heap of at least 4 MiB, and its collections
	// hold up no other host. Here each one holds up all, so they must be as rare as memory allows.
	heapPerEmitter = 2 << 20

	heapPerHost  = 64 << 10
	heapPerRate  = 4 << 10 // for each entry a second
	leastHeap    = 64 << 20
	mostReserved = 4 << 30
)

// touchedAtOnce is the size of the blocks in which a heap is touched. If any page of a block has been used
// before, the runtime clears all of it, on one core and in small pages. With 11 GB that took 40 s.
const touchedAtOnce = 16 << 20

// touchedAhead leaves a starved machine the time to touch the largest heap.
const touchedAhead = 8 * time.Second

// A heap is memory that was touched before the load began. By default Go's heap
// follows the backlog up and down, and on a virtual machine the first touch of a
// page can cost as much as signing a batch: falling behind would make an emitter slower.
type heap struct{ reserved, limit int64 }

// An unwipedMachine forces no collections. An emitter asks for one every few seconds, which takes a real host
// about a millisecond. In a heap of 800 emitters it takes a hundred, and slows them all at once.
//
// It is off because it leaves a real cost of the emitter out. Turn it on, with load_heap_bytes, to time the
// slowest saves of a large fleet. See journal/where-the-time-goes.md.
type unwipedMachine struct{ machine.Machine }

func (unwipedMachine) WipeDeadKeys() {}

func usualHeap(hosts, emitters int, rate float64) int64 {
	wanted := leastHeap + int64(hosts)*heapPerHost + int64(emitters)*heapPerEmitter + int64(rate*heapPerRate)
	return min(wanted, mostReserved)
}

// reserveHeap leaves the collector alone if the environment has set it.
func reserveHeap(size int64) *heap {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	h := &heap{reserved: size}
	h.follow()
	debug.SetGCPercent(-1)
	return h
}

// touch has the kernel provide the heap's pages.
func (h *heap) touch() {
	if h == nil {
		return
	}
	runtime.GC()
	blocks := make([][]byte, max(h.reserved*7/8-liveHeap(), 0)/touchedAtOnce)
	var group errgroup.Group
	group.SetLimit(1 + runtime.GOMAXPROCS(0)/2) // an emitter that gets no thread for a second seals a stop
	for i := range blocks {
		group.Go(func() error {
			blocks[i] = touchedBlock()
			return nil
		})
	}
	group.Wait()
	runtime.GC()
}

func touchedBlock() []byte {
	block := make([]byte, touchedAtOnce)
	unix.Madvise(block, unix.MADV_HUGEPAGE) // if it is refused, only time is lost
	for at := 0; at < len(block); at += os.Getpagesize() {
		block[at] = 1
	}
	return block
}

// touchAgainBefore calls touch shortly before a start that is still far off, as it is on many machines.
// After the next collection the runtime gives the pages back, all of them within half a minute.
func touchAgainBefore(ctx context.Context, start time.Time, touch func()) {
	wait := time.Until(start) - touchedAhead
	if wait > 0 && cluster.Sleep(ctx, wait) == nil {
		touch()
	}
}

// follow lets the heap grow once the backlog takes half of it. Call it often.
func (h *heap) follow() {
	if h == nil {
		return
	}
	if limit := 2*liveHeap() + leastHeap; h.limit == 0 || limit > h.limit {
		h.limit = max(limit, h.reserved)
		debug.SetMemoryLimit(h.limit)
	}
}

// liveHeap includes the stacks, which are much of it where hosts have their own connections.
func liveHeap() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}
