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
// So a server spends memory on having few, and begins them at the moments at which its peers do.

const (
	// roomyHeap is the heap above which a server may collect less often. A smaller one would then reach
	// its limit with a third of that alive, and pass it whenever a collection is held up for a moment.
	roomyHeap    = 2 << 30
	roomyPercent = 200

	// The heap may also grow to heapOfHost for each host that writes, up to largestFloor and two thirds of its limit.
	heapOfHost   = 256 << 10
	largestFloor = 10 << 30
	// With a floor below this, collections are too short to matter, and there is none.
	smallestFloor = 8000 * heapOfHost
	// A heap outgrows its floor when the server is behind, and can least afford fresh pages.
	percentAboveFloor = 100

	// Collections begin at multiples of a time between these two, by the wall clock.
	shortestTerm = 15 * time.Second
	longestTerm  = 4 * shortestTerm
	// A server counts as idle if its room would last for so many of the shortest.
	termsOfIdleRoom = 10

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
		go adviseHugeHeap(int(min(largestFloor+largestFloor/8, heap-margin))).prepare(ctx, h.floor.Load)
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

// Tend fits the heap to the most hosts that have been writing at one time, until ctx ends.
// Only a server that has its machine to itself gets a floor. It gives that up for good if it finds company later.
func (h *ServerHeap) Tend(ctx context.Context, writingHosts func() int) {
	if h.mostFloor == 0 {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	percent := roomyPercent
	limit := availableMemory()
	var allocatedBefore int64
	for {
		moment := time.Now().Truncate(tendEvery).Add(tendEvery)
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(moment)):
		}
		floor := max(h.floor.Load(), min(int64(writingHosts())*heapOfHost, h.mostFloor))
		if floor < smallestFloor {
			continue
		}
		if memory := readMemory(); memory.isShared(limit) {
			if h.floor.Load() == 0 {
				continue
			}
			h.giveFloorUp(memory.own)
			return
		}
		h.floor.Store(floor)

		metrics.Read(samples)
		value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
		live, room, allocated := value(0), value(1)-value(2), value(3)
		if wanted := percentFor(h.floor.Load(), live); wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		if !isMultiple(moment, shortestTerm) {
			continue
		}
		if allocatedBefore > 0 && isTimeToCollect(moment, room, value(1)-live, allocated-allocatedBefore) {
			runtime.GC()
		}
		allocatedBefore = allocated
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

// percentFor returns the setting under which a heap is next collected at the floor, or once it has doubled.
func percentFor(floor, live int64) int {
	return int(max(percentAboveFloor, 100*(floor-live)/max(live, heapPiece)))
}

func isMultiple(moment time.Time, term time.Duration) bool {
	return moment.Truncate(term).Equal(moment)
}

// isTimeToCollect reports whether the heap's room will be used up before the next moment that is as round as this one.
// Servers under one load thus choose the same moments, whenever they have started. A collection would leave wholeRoom.
func isTimeToCollect(moment time.Time, room, wholeRoom, usedInShortestTerm int64) bool {
	if usedInShortestTerm > wholeRoom {
		return false // the runtime will collect before the next moment anyway
	}
	isIdle := usedInShortestTerm < wholeRoom/termsOfIdleRoom
	if isIdle && room < wholeRoom-wholeRoom/4 {
		return true // it delays nothing now, and the next load finds the whole room
	}
	term := longestTerm
	for term > shortestTerm && !isMultiple(moment, term) {
		term /= 2
	}
	needed := usedInShortestTerm * int64(term/shortestTerm)
	return room < needed+needed/8 // the runtime would begin a little before the goal
}
