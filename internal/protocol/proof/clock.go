package proof

import (
	"iter"

	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// ReceiptTimes yields, for each set of receipts that b carries, when the servers
// signed it. The receipts are not checked, as in Receipts.UncheckedTime.
func (b *Batch) ReceiptTimes() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for _, note := range b.Contents.Notes.Witnessed {
			seen, ok := uncheckedTime(note.Receipts)
			if ok && !yield(seen) {
				return
			}
		}
	}
}

// SettlesStart reports whether a rebuild of a window that starts at since can
// begin with br, because no earlier epoch could change what it finds about the
// window's left edge (R25).
//
// That is so if the servers saw br before the window. It is also so if br shows the
// host's clock far behind: the window is then open anyway, and reading back to an
// epoch that the servers saw in time could take the whole life.
func (br *Branch) SettlesStart(since int64) bool {
	witnessed, saved := br.Receipts.WitnessedTime()
	if saved && recording.Anchors(witnessed, since) {
		return true
	}
	for _, b := range br.Batches {
		for seen := range b.ReceiptTimes() {
			if recording.Lag(b.MaxTime, seen) > recording.Skew {
				return true
			}
		}
	}
	return false
}
