//go:build linux

package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// This file keeps the collector out of a large fleet's way. A collection takes a quarter of the processors
// for some tenths of a second, and with three servers out, a delay at any of the seven holds up every save.
// So a server spends memory on having few, and chooses their moments (collections.go).

const (
	// roomyHeap is the heap above which a server may collect less often. A smaller one would then reach
	// its limit with a third of that alive, and pass it whenever a collection is held up for a moment.
	roomyHeap    = 2 << 30
	roomyPercent = 200

	// The heap may also grow to heapOfHost for each host that writes, up to largestFloor and two thirds of its limit.
	heapOfHost   = 640 << 10
	largestFloor = 10 << 30
	// With fewer hosts, collections are too short to matter, and there is no floor. Nor is there a smaller one.
	fewestHosts   = 8000
	smallestFloor = 2000 << 20

	// To touch the whole floor takes a core for up to half a minute, which a server that returns to a fleet has least
	// to spare. From this share of the processors, pages are prepared only as the heap comes near them.
	tooBusyToPrepare = 0.6

	tendEvery = 500 * time.Millisecond
)

// A ServerHeap is the heap of a process that is one server.
type ServerHeap struct {
	mostFloor int64 // zero if the collector is left alone
	floor     atomic.Int64
}

// LimitServerHeap keeps garbage from taking a server past its limit. The budget
// bounds what is alive.
func LimitServerHeap(ctx context.Context, heap int64) *ServerHeap {
	h := new(ServerHeap)
	// The kernel refills the holes in huge pages, so they stop well short of the limit.
	// The race detector would touch several times as much, and take a minute over it.
	const margin = 1 << 30
	if heap > margin && !hasRaceDetector {
		busyShare := WatchBusyShare(ctx)
		floorToPrepare := func() int64 {
			if !h.HasFloor() || busyShare() >= tooBusyToPrepare {
				return 0
			}
			return h.floor.Load()
		}
		go adviseHugeHeap(int(min(largestFloor+largestFloor/8, heap-margin))).prepare(ctx, floorToPrepare)
	}
	fromEnvironment := debug.SetMemoryLimit(-1) // only reads it
	heap = min(heap, fromEnvironment)
	debug.SetMemoryLimit(heap)
	if os.Getenv("GOGC") == "" && heap > roomyHeap {
		debug.SetGCPercent(roomyPercent)
		h.mostFloor = mostFloorOf(heap)
	}
	return h
}

func mostFloorOf(heap int64) int64 { return min(largestFloor, heap/3*2) }

// floorFor returns zero if there is to be none.
func floorFor(hosts int, mostFloor int64) int64 {
	if hosts < fewestHosts || mostFloor < smallestFloor {
		return 0
	}
	return min(int64(hosts)*heapOfHost, mostFloor)
}

// A Server is what Tend needs to know of one.
type Server interface {
	Index() int
	WritingHosts() int
	// IsNeeded reports whether saves have depended on this server since the last call.
	IsNeeded() bool
}

// Tend fits the heap to the most hosts that have been writing at one time, until ctx ends.
// Only a server that has its machine to itself gets a floor. It gives that up for good if it finds company later.
//
// With a floor, the runtime collects by itself only at the heap's limit. It would otherwise do so every two minutes,
// at another moment on each server.
func (h *ServerHeap) Tend(ctx context.Context, server Server) {
	if h.mostFloor == 0 {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	limit := availableMemory()
	plan := collections{server: server.Index()}
	for {
		moment := time.Now().Truncate(tendEvery).Add(tendEvery)
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(moment)):
		}
		floor := max(h.floor.Load(), floorFor(server.WritingHosts(), h.mostFloor))
		if floor == 0 {
			continue
		}
		if memory := readMemory(); memory.isShared(limit) {
			if h.floor.Load() == 0 {
				continue
			}
			h.giveFloorUp(memory.own)
			return
		}
		if before := h.floor.Swap(floor); before == 0 {
			debug.SetGCPercent(-1)
		}

		metrics.Read(samples)
		value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
		live, inUse, allocated := value(0), value(1), value(2)
		goal := goalFor(floor, live)
		plan.note(moment, allocated, server.IsNeeded())
		if plan.isDue(moment, goal-inUse, goal-live) {
			runtime.GC()
		}
	}
}

// HasFloor reports whether the server has a large fleet, and its machine to itself.
func (h *ServerHeap) HasFloor() bool { return h.floor.Load() > 0 }

func (h *ServerHeap) giveFloorUp(resident int64) {
	floor := h.floor.Swap(0)
	debug.SetGCPercent(roomyPercent)
	if !hasRaceDetector {
		// The runtime returns only pages that it knows to have been used, and this has it take the prepared ones for such.
		adviseHugeHeap(int(min(resident, floor+floor/8)))
	}
}

// goalFor lets a heap grow to its floor, or double. It outgrows the floor when the server is behind, and can least afford fresh pages.
func goalFor(floor, live int64) int64 { return max(floor, 2*live) }
