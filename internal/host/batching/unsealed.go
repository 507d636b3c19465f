package batching

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A run whose start is put off has no epoch in which to seal its count of refusals. If it
// ends so, it leaves the count in the spool's state, as the position of a source of its own.
// The batch that seals the count also forgets that source, so no crash loses or repeats it.
//
// The source is named after the epoch that the run would have opened. A batch that forgets it
// is of that epoch or a later one, so none that is still in the spool can forget a newer count.

const unsealedPrefix = "\x00refused before epoch "

func isUnsealedCount(source spool.Source) bool { return strings.HasPrefix(source.Name, unsealedPrefix) }

func countIn(source spool.Source) uint64 { return codec.NewReader(source.Position).U64() }

// inputPositions returns those of the sources that are the inputs'.
func inputPositions(sources []spool.Source) []spool.Source {
	return slices.DeleteFunc(slices.Clone(sources), isUnsealedCount)
}

// sealEarlierRefusals adds what earlier runs could not seal to the open batch. The caller holds h.mu.
func (h *Host) sealEarlierRefusals() {
	for _, source := range h.resumedAt.Sources {
		if isUnsealedCount(source) {
			h.open.refused += countIn(source)
			forgotten := spool.Source{Name: source.Name}
			h.overdrawRoom(roomForPosition(&forgotten), chain.More)
			h.moveSource(forgotten)
			h.startLinger()
		}
	}
}

// keepUnsealedRefusals is for the end of a run. No other goroutine runs any longer.
func (h *Host) keepUnsealedRefusals() {
	count := h.open.refused
	if !h.startIsPutOff.Load() || count == 0 {
		return
	}
	// Without the rest of the state's room, a full disk could never be freed.
	if !h.e.spool.HasSpareRoomForStates() {
		h.e.log.Warn("the disk has no room for this run's count of refused entries", "host", h.Name(), "refused", count)
		return
	}
	name := fmt.Sprint(unsealedPrefix, h.firstEpoch)
	if earlier := spool.Find(h.state.Sources, name); earlier >= 0 {
		count += countIn(h.state.Sources[earlier])
	}
	h.state.Sources = spool.Merge(h.state.Sources, []spool.Source{{Name: name, Position: codec.U64(nil, count)}})
	h.stateChanged = true
}
