//go:build linux

package process

import (
	"context"
	"os"
	"runtime/debug"
)

const (
	// advisedHeap is more than a server's heap takes under 40,000 hosts that write by way of relays.
	advisedHeap = 4 << 30

	// roomyHeap is the heap above which a server may collect less often. A smaller one would then reach
	// its limit with a third of that alive, and pass it whenever a collection is held up for a moment.
	roomyHeap    = 2 << 30
	roomyPercent = 200
)

// LimitServerHeap keeps garbage from taking a server past its limit. The budget
// bounds what is alive.
func LimitServerHeap(ctx context.Context, heap int64) {
	// The kernel refills the holes in huge pages, so they stop well short of the limit.
	// The race detector would touch several times as much, and take a minute over it.
	const margin = 1 << 30
	if heap > margin && !hasRaceDetector {
		go adviseHugeHeap(int(min(advisedHeap, heap-margin))).prepare(ctx)
	}
	fromEnvironment := debug.SetMemoryLimit(-1) // only reads it
	heap = min(heap, fromEnvironment)
	debug.SetMemoryLimit(heap)
	if os.Getenv("GOGC") == "" && heap > roomyHeap {
		debug.SetGCPercent(roomyPercent)
	}
}
