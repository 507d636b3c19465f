package cli

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// The heap of a rebuild, an audit or a verification.
const (
	rebuildLimit = 800 << 20 // the collector works harder before 1 GiB is reached
	rebuildHuge  = 512 << 20 // short of the limit, since the kernel refills the holes in huge pages
	rebuildFloor = 32 << 20
)

// ballast is never touched, so it takes no memory. It spares a rebuild the ten
// collections, each stopping every core, that a heap goes through to reach its size.
var ballast [][]byte

func shapeRebuildHeap() {
	if os.Getenv("GOMEMLIMIT") == "" && ballast == nil {
		for range rebuildFloor / heapPiece {
			ballast = append(ballast, make([]byte, heapPiece))
		}
		adviseHugeHeap(rebuildHuge)
		debug.SetMemoryLimit(rebuildLimit)
	}
}

const heapPiece = 8 << 20

// adviseHugeHeap asks for huge pages under the first size bytes of the heap, or
// under a quarter of the machine's memory if that is less. A heap that is read all
// over otherwise waits for page tables, above all in a virtual machine.
//
// Go has no setting for this. But advice stays with the addresses, and the heap
// uses those of dead objects again, so it is given to some that are never touched.
func adviseHugeHeap(size int) {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	size = int(min(uint64(size), uint64(machine.Totalram)*uint64(machine.Unit)/4))
	// Where addresses are rationed, the runtime would die of being refused.
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	// The runtime clears, and so touches, the whole of an object that begins in used
	// memory. Of many pieces that is only the first, as long as none is collected.
	percent := debug.SetGCPercent(-1)
	for ; size > 0; size -= heapPiece {
		unix.Madvise(make([]byte, heapPiece), unix.MADV_HUGEPAGE) // only advice
	}
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()
}
