//go:build linux

package process

import (
	"runtime"
	"time"
)

const (
	// A process with at least fewestCoresToShare leaves one part in partLeftToOthers of them to its neighbours.
	fewestCoresToShare = 8
	partLeftToOthers   = 4
	// It begins with that when it can have under the first share of its cores, and ends above the second.
	crampedShare = 7.0 / 8
	roomyShare   = 15.0 / 16

	neighboursEvery = 2 * time.Second
)

// neighbours are whatever else takes a process's processors: the network, other programs, and a virtual machine's host.
//
// Beside them, the kernel stops threads that hold locks, and a collection takes the network's core too.
// Servers of the fleet took a seventh less processor time on six cores of eight.
type neighbours struct {
	cores    int // that the process has by default
	needRoom bool

	lookedAt time.Time
	used     time.Duration
	ticks    ticks
}

// look takes the processor time that the process has used, and reports whether needRoom has changed.
func (n *neighbours) look(now time.Time, used time.Duration) (hasChanged bool) {
	passed := now.Sub(n.lookedAt)
	if n.cores < fewestCoresToShare || passed < neighboursEvery {
		return false
	}
	before := *n
	n.lookedAt = now
	n.used = used
	n.ticks = readTicks()
	if before.lookedAt.IsZero() {
		return false
	}
	idle := (1 - n.ticks.busyShareSince(before.ticks)) * float64(runtime.NumCPU())
	own := float64(used-before.used) / float64(passed)
	n.noteAvailable(idle + own)
	return n.needRoom != before.needRoom
}

func (n *neighbours) noteAvailable(cores float64) {
	share := cores / float64(n.cores)
	n.needRoom = share < crampedShare || n.needRoom && share < roomyShare
}
