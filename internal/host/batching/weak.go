package batching

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file is the host's side of R52. An epoch that is wrapped to keys which four servers have lost can be
// stored, but never saved. The host goes on, and confirms none of those entries.
//
// The note of that is sealed with the receipts of the next checkpoint that is saved. The spool keeps the weakly stored
// items until those receipts are saved too (see mayPass). So after a crash they are offered and counted again, and the note is never lost.

// weakSource is a source of the emitter's own. It gets a position with each such note.
const weakSource = "\x00weakly stored"

// storedWeakly is for the reporter.
func (h *Host) storedWeakly(it *outbound.Item) {
	if it.Checkpoint.Epoch > h.lastWeakEpoch {
		h.lastWeakEpoch = it.Checkpoint.Epoch
		go h.turnBeyond(it.Checkpoint.Epoch)
	}
	header := &it.Header
	if header.Count == 0 {
		return
	}
	entries := chain.WeaklyStored{First: header.FirstSeq, Last: header.NextSeq() - 1}
	if h.unnotedWeak.First == 0 {
		h.e.log.Error("entries are stored but cannot be saved: they are sealed to keys that four servers have lost", "host", h.Name(), "first", entries.First)
	}
	h.unnotedWeak = h.unnotedWeak.With(entries)

	h.handover.Lock()
	last := len(h.weak) - 1
	if last >= 0 && h.weak[last].Last+1 == entries.First {
		h.weak[last].Last = entries.Last
	} else {
		h.weak = append(h.weak, entries)
	}
	h.handover.Unlock()
	h.weaklyStored.Add(uint64(header.Count))
	h.savedMore.raise()
}

// turnBeyond ends an epoch that cannot be saved, if that was put off for want of room. Only the next one's receipts
// can free the spool. The room that was kept for this one's pays for it, since there will be none.
func (h *Host) turnBeyond(weakEpoch uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isSealing() && h.epoch.checkpoint.Epoch <= weakEpoch {
		h.overdrawRoom(0, chain.Turn)
		h.cut(h.e.config.Now(), chain.Turn, false)
	}
}

// loadWeakNote has the open batch carry a note, unless that is empty. The caller holds h.mu.
func (h *Host) loadWeakNote(note chain.WeaklyStored) {
	if note.First == 0 {
		return
	}
	flag := moveTo(weakSource, []byte{1})
	h.overdrawRoom(chain.MaxWeaklyStoredNote+roomForPosition(flag), chain.More)
	h.open.weak = h.open.weak.With(note)
	h.moveSource(spool.Source{Name: weakSource, Position: flag.Position})
}

// IsAnyWeaklyStored reports whether this run has found one of the entries from first to last to be weakly stored.
func (h *Host) IsAnyWeaklyStored(first, last Mark) bool {
	if h.weaklyStored.Load() == 0 {
		return false
	}
	h.handover.Lock()
	defer h.handover.Unlock()
	return slices.ContainsFunc(h.weak, func(w chain.WeaklyStored) bool { return w.First <= last.seq && first.seq <= w.Last })
}

// HasStoredWeakly reports whether any run has, since ForgetWeaklyStored was last called. A position does not
// show where its entries are, so none from an earlier run can then be taken to stand for saved ones.
func (h *Host) HasStoredWeakly() bool { return h.Position(weakSource) != nil }

// ForgetWeaklyStored is for a caller that has forgotten the positions of earlier runs' weakly stored entries, and of
// so many of this run's. It reports false if there are more by now, or if the spool has no room.
func (h *Host) ForgetWeaklyStored(count uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.weaklyStored.Load() == count && h.move(moveTo(weakSource, nil), 0) == nil
}
