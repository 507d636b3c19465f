package batching

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// ReportGap is Report of SourceDropped, for an input that has no position to bring the note
// forward. The note stands at its gap, so that a rebuild of any range around that shows it (R25).
//
// Only a few gaps in a row get a batch cut for them. Further ones stand among the entries of the batch
// that is open, and their count follows as that of any trouble does.
func (in *Input) ReportGap(count uint64) {
	in.host.mu.Lock()
	defer in.host.mu.Unlock()
	in.reportGap(count)
	in.markGap()
}

// RefuseGap is ReportGap for entries that are known to be lost. Their refusal shows the place.
func (in *Input) RefuseGap(count uint64) {
	h := in.host
	h.mu.Lock()
	defer h.mu.Unlock()
	in.reportGap(count)
	if h.takesNotes() {
		h.refuse(count)
	}
}

// AppendCutShort is AppendWait for an entry that may lack its end. A note stands right before it,
// also if other entries overtake it while it waits. It has no count, since nothing is known to be lost.
func (s Source) AppendCutShort(ctx context.Context, entry []byte) (Mark, error) {
	s.in.ReportGap(0)
	return s.in.appendWait(ctx, s.origin, entry, attached{isCutShort: true})
}

// reportGap cuts a batch for the note, if in may have another. The caller holds h.mu.
func (in *Input) reportGap(count uint64) {
	h := in.host
	in.report(chain.SourceDropped, count)
	if h.writable() != nil {
		return
	}
	switch {
	case !in.troubles[chain.SourceDropped].owed:
	case in.gaps.allow(h.e.uptime()):
		in.sealTrouble(chain.SourceDropped)
	default:
		h.sourceNotes = joinNote(h.sourceNotes, chain.SourceNote{Trouble: chain.SourceDropped, Source: in.name})
	}
	if wasCut := len(h.sourceNotes) == 0; wasCut {
		in.gapBefore = h.accepted.Load() + 1
	}
}

// markGap has a note of in stand before the host's next entry, unless one does. The caller holds h.mu.
func (in *Input) markGap() {
	h := in.host
	next := h.accepted.Load() + 1
	if in.gapBefore != next && !slices.Contains(h.unplacedDrops, in.name) {
		h.unplacedDrops = append(h.unplacedDrops, in.name)
	}
	in.gapBefore = next
}

func (h *Host) roomToPlaceDrops() int64 { return int64(len(h.unplacedDrops)) * chain.MaxDropSize }

// placeDrops comes before each entry, which is to have the given index in the batch. The caller holds h.mu.
func (h *Host) placeDrops(index uint32) {
	for len(h.unplacedDrops) > 0 && len(h.open.drops) < chain.MaxDrops {
		h.open.drops = append(h.open.drops, chain.Drop{Before: index, Source: h.unplacedDrops[0]})
		h.unplacedDrops = h.unplacedDrops[1:]
	}
}

// forgetDropsIn takes the notes of a batch that is being cut. Those stand before the next entry anyhow. The caller holds h.mu.
func (h *Host) forgetDropsIn(notes []chain.SourceNote) {
	for _, note := range notes {
		if note.Trouble == chain.SourceDropped {
			h.unplacedDrops = slices.DeleteFunc(h.unplacedDrops, func(name string) bool { return name == note.Source })
		}
	}
}

// hasMostPlaces reports whether the notes before another entry might not fit. Many inputs can have a drop at one place.
func (b *openBatch) hasMostPlaces() bool {
	return len(b.refusals) == chain.MaxRefusalPlaces || len(b.drops) >= chain.MaxDrops/2
}
