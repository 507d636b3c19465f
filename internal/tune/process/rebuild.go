package process

import (
	"os"
	"runtime/debug"

	"github.com/shardwitness/shardwitness/internal/budget/brake"
)

// heapPiece is the size of the objects by which a heap is given its shape.
const heapPiece = 8 << 20

// The heap of a rebuild, an audit or a verification.
const (
	rebuildLimit   = 768 << 20 // the collector works harder before 1 GiB is reached
	rebuildCeiling = 800 << 20 // and here the servers' answers wait for it
	rebuildHuge    = 512 << 20 // short of the limit, since the kernel refills the holes in huge pages
	rebuildFloor   = 32 << 20
)

// ballast is never touched, so it takes no memory. It spares a rebuild the ten
// collections, each stopping every core, that a heap goes through to reach its size.
var ballast [][]byte

func ShapeRebuildHeap() {
	if os.Getenv("GOMEMLIMIT") == "" && ballast == nil {
		for range rebuildFloor / heapPiece {
			ballast = append(ballast, make([]byte, heapPiece))
		}
		adviseHugeHeap(rebuildHuge)
		debug.SetMemoryLimit(rebuildLimit)
		brake.Set(rebuildCeiling)
	}
}
