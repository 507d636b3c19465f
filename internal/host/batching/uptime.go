package batching

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// Whoever sets the host's clock, or pauses the machine with its clocks, can make the stream claim
// a time in which nothing was recorded. So the emitter seals its uptime, and the servers' time for
// its latest save (R38). A rebuild calls a window intact only if saves show that the machine ran
// at its end. The emitter therefore sees to it that a save after a quiet time is sealed at once.

// sealedUptime returns the uptime that is sealed for a moment so long ago.
func (e *Emitter) sealedUptime(ago time.Duration) uint64 {
	if e.steadyClock == nil {
		return 0
	}
	return uint64(max(e.steadyClock()-ago, 0).Milliseconds())
}

// saves is what the reporter tells the sealing stage of this run's saves. It is guarded by Host.handover.
type saves struct {
	latest    *recording.Save // nil before the first
	sealed    uint64          // AtOffer of the last that a batch has carried
	isOwed    bool            // the latest proves so much more that it must not wait for the next entry
	showPause bool            // and no batch has said so yet
}

// hasQuickOneAbout reports whether another save at a time of the servers' would add nothing.
func (s *saves) hasQuickOneAbout(witnessed int64) bool {
	if s.latest == nil || took(s.latest) > quickSave {
		return false
	}
	apart := time.Duration(witnessed-s.latest.Witnessed) * time.Microsecond
	return apart.Abs() < saveNotedEvery
}

func took(save *recording.Save) time.Duration { return between(save.AtOffer, save.AtAnswer) }

func between(earlier, later uint64) time.Duration {
	return time.Duration(int64(later)-int64(earlier)) * time.Millisecond
}

// dateSave keeps the servers' time for a saved item. The caller is the reporter.
func (h *Host) dateSave(settled outbound.Settled) {
	it := settled.Item
	witnessed, hasReceipts := quorum.WitnessedTime(settled.Receipts)
	// The servers may have signed for an item of an earlier run before this one began.
	if !hasReceipts || it.Checkpoint.Epoch < h.firstEpoch || h.e.steadyClock == nil {
		return
	}
	h.handover.Lock()
	defer h.handover.Unlock()
	s := &h.saves
	if s.hasQuickOneAbout(witnessed) {
		return
	}
	// No server can sign for an item before it is made.
	answered := h.e.sealedUptime(0)
	offered := answered - min(answered, uint64(time.Since(it.Made).Milliseconds())+1)
	save := &recording.Save{Witnessed: witnessed, AtOffer: offered, AtAnswer: answered}
	s.showPause = s.showPause || s.latest != nil && recording.ShowsPause(s.latest, save)
	s.latest = save

	// On a slow cluster, each batch that is cut for a save would otherwise call for the next.
	isSlowAndEmpty := it.Header.Count == 0 && !it.IsCheckpoint() && took(save) > quickSave
	isNews := between(s.sealed, offered) > saveIsNewsAfter && !isSlowAndEmpty
	s.isOwed = s.isOwed || isNews || s.showPause
}

func (h *Host) owesSave() bool {
	h.handover.Lock()
	defer h.handover.Unlock()
	return h.saves.isOwed
}

// sealSave cuts a batch for a save that is owed, unless entries are about to have one cut.
func (h *Host) sealSave() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isSealing() && h.allSaved() && h.owesSave() {
		h.cutIfThereIsRoom(h.e.config.Now())
	}
}

// proveLastMoments has a host that has had no quick save of late save an empty batch before it stops.
// The stop carries that save,
// since nothing can carry the stop's own. The caller holds h.mu.
func (h *Host) proveLastMoments(now time.Time) {
	h.handover.Lock()
	latest := h.saves.latest
	h.handover.Unlock()
	isStale := latest != nil && between(latest.AtOffer, h.e.sealedUptime(0)) > saveIsNewsAfter
	if isStale && h.isSealing() && h.unsealedFreeze(now) == nil {
		h.cutIfThereIsRoom(now)
	}
}

func (h *Host) cutIfThereIsRoom(now time.Time) {
	if h.e.room.ample(h) && h.promiseRoom(0, chain.More) {
		h.cut(now, chain.More, false)
	}
}

// loadUptime returns the note for a batch that is being sealed with the given time, or nil if
// that needs none. The caller holds h.mu.
func (h *Host) loadUptime(sealedAt time.Time, end chain.End) *recording.Uptime {
	h.handover.Lock()
	defer h.handover.Unlock()
	now := h.e.uptime()
	s := &h.saves
	isDue := end != chain.More || now >= h.epoch.uptimeIsDue || s.isOwed
	if !isDue || h.e.steadyClock == nil {
		return nil
	}
	h.epoch.uptimeIsDue = now + uptimeSealedEvery

	var ago time.Duration
	if h.closed || end == chain.Stop {
		ago = now - h.stopUptime
	}
	note := &recording.Uptime{
		Run:          h.firstEpoch,
		AtCheckpoint: h.epoch.uptime,
		Cut:          sealedAt.UnixMicro(),
		AtCut:        h.e.sealedUptime(ago),
		Save:         s.latest,
		ShowsPause:   s.showPause,
	}
	if s.latest != nil {
		*s = saves{latest: s.latest, sealed: s.latest.AtOffer}
	}
	return note
}
