package rebuild

import (
	"io"
	"time"
)

// A Request says what to rebuild. Ranges are inclusive, apply to every life that
// is rebuilt, and are open on a side that is left zero.
type Request struct {
	Host         string
	Life         uint32    // the only life to look at; zero means all
	From, To     uint64    // sequence numbers
	Since, Until time.Time // the host's claimed times

	// SkipWitnessed leaves Entry.Witnessed zero, which saves seven signatures an
	// epoch. The report is the same.
	SkipWitnessed bool
	// Receipts is the emitter's receipts.pem. With it, a tail that was cut off
	// is told from one that was never written.
	Receipts []byte
	// Evidence gets the bundle that Verify reads. It is as confidential as the entries.
	Evidence io.Writer
	// Progress is called now and then, from the goroutine that called Rebuild.
	Progress func(Progress)
	// Apart gets entries that the host's keys signed and that are not valid:
	// insertions, the branches of a fork, and strays after a window's edge.
	Apart func(e Entry, why string)
}

// An Entry is one log entry.
type Entry struct {
	Host string
	Life uint32
	Seq  uint64
	Time time.Time // the host's claim
	// Witnessed is when the servers saw the checkpoint of the entry's epoch, by
	// their signed receipts. It is zero if the host sealed none.
	Witnessed time.Time
	Data      []byte // valid only during the call that passes it
}

// Progress says how far a rebuild has got. Epochs is an estimate.
type Progress struct {
	Entries, Bytes     uint64
	EpochsDone, Epochs uint64
}
