package process

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"unsafe"
)

func TestTheHeapGrowsIntoItsRangeAndPreparingChangesNothing(t *testing.T) {
	runtime.GC() // as at a start, nothing dead lies below the range
	heap := adviseHugeHeap(256 << 20)
	var objects [][]byte
	for i := range 32 {
		objects = append(objects, slices.Repeat([]byte{byte(i + 1)}, 1<<20))
	}
	once, cancel := context.WithCancel(t.Context())
	cancel()
	heap.prepare(once, func() int64 { return 64 << 20 })
	for i, object := range objects {
		if slices.Min(object) != byte(i+1) || slices.Max(object) != byte(i+1) {
			t.Fatalf("object %d has changed", i)
		}
	}
	if last := uintptr(unsafe.Pointer(&objects[31][0])); last-heap.start >= heap.size {
		t.Fatalf("%s no longer uses a dead object's addresses again, so the heap gets no advice", runtime.Version())
	}
}
