package process

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"time"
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

func TestAShrinkingHeapIsPreparedAgainOnlyAfterARest(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	p := preparation{done: 100, lastSize: 90, againFrom: now.Add(time.Second)}
	if p.noteSize(80, now) || p.done == 0 {
		t.Error("it begins again during its rest")
	}
	if !p.noteSize(80, now.Add(time.Second)) || p.done != 0 {
		t.Error("it has forgotten the pages that went during its rest")
	}
	if p.noteSize(85, now.Add(time.Hour)) {
		t.Error("it begins again although no page has gone")
	}
}
