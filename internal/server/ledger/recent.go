package ledger

import (
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// recentOutlines are those of a stream's newest epochs that are not loaded. After a stall
// or a restart nine peers ask about just those, for every stream, and each would
// otherwise cost a read of the disk. The stream's lock guards them.
type recentOutlines struct {
	outlines []chain.Outline // by epoch
	version  uint64          // changes when what is being read from the disk may be out of date
}

func (r *recentOutlines) find(epoch uint32) (chain.Outline, bool) {
	for _, outline := range r.outlines {
		if outline.Epoch == epoch {
			return outline, true
		}
	}
	return chain.Outline{}, false
}

func (r *recentOutlines) add(outline chain.Outline) {
	at, found := slices.BinarySearchFunc(r.outlines, outline.Epoch, func(other chain.Outline, epoch uint32) int {
		return cmp.Compare(other.Epoch, epoch)
	})
	if found || len(outline.Spans) > maxRecentSpans {
		return
	}
	r.outlines = slices.Insert(r.outlines, at, cloneOutline(outline))
	if len(r.outlines) > maxRecentOutlines {
		r.outlines = slices.Delete(r.outlines, 0, 1)
	}
}

// remove is for epochs that are about to change, or that the disk has damaged.
func (r *recentOutlines) remove(epochs chain.Range) {
	r.outlines = slices.DeleteFunc(r.outlines, func(outline chain.Outline) bool { return epochs.Has(outline.Epoch) })
	r.version++
}
