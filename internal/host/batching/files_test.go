package batching

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
)

// R31. An epoch begins in file 1, and has batches in files 2 and 3.
func TestAFileStaysWhileItsCheckpointIsNeeded(t *testing.T) {
	e := &Emitter{files: []*spoolFile{{number: 1}, {number: 2}, {number: 3}, {number: 4}}}
	h := &Host{e: e}
	e.hosts = []*Host{h}
	write := func(file uint64, index uint32) {
		it := &outbound.Item{Place: spool.Place{File: file}}
		it.Header.Index = index
		h.noteCheckpointFile(it)
	}
	expectSpare := func(when string, keepNone bool, want ...uint64) {
		t.Helper()
		e.markNeededCheckpoints()
		var numbers []uint64
		for _, f := range spareFiles(e.files, DefaultBuffer, 1, keepNone) {
			numbers = append(numbers, f.number)
		}
		if !slices.Equal(numbers, want) {
			t.Errorf("%s, the files %v may go, and not %v", when, numbers, want)
		}
	}

	write(1, 0)
	write(2, 1)
	write(3, 2)
	expectSpare("while the epoch is open", false, 2, 3, 4)
	write(4, 0)
	e.file(3).awaitingBackfill = 1
	expectSpare("while a server lacks its last batch", false, 2)
	expectSpare("on a full disk", true, 1, 2, 3, 4)
	e.file(3).awaitingBackfill = 0
	expectSpare("once all servers have it", false, 1, 2, 3)
}
