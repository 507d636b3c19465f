package batching

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A recurring is a trouble of one input that can come thousands of times a second.
type recurring struct {
	quietUntil time.Duration // of the emitter's uptime; until then reports are only added up
	owed       bool          // some were
	count      uint64
	cause      chain.Cause
}

// Report seals a note that the stream may lack some of what this input had (R25).
// count is the number of entries concerned, or zero if that is not known. For
// SourceUnreadable it is the seconds that the trouble has lasted since the last report.
//
// The note does not wait for a linger: until its batch is cut, a thief could take
// it out of memory. A trouble that lasts should be reported again and again, so
// that a rebuild of any later time shows it too. Such reports are added up, and
// sealed every ten seconds, or before the input's position moves.
func (in *Input) Report(trouble chain.SourceTrouble, count uint64) {
	in.host.mu.Lock()
	defer in.host.mu.Unlock()
	in.report(trouble, count)
}

// ReportSeen is Report of SourceCut or SourceLost, and seals what was seen.
func (in *Input) ReportSeen(trouble chain.SourceTrouble, seen chain.Cause) {
	in.host.mu.Lock()
	defer in.host.mu.Unlock()
	in.troubles[trouble].cause = seen
	in.report(trouble, 0)
}

// report is Report for a caller that holds h.mu.
func (in *Input) report(trouble chain.SourceTrouble, count uint64) {
	h := in.host
	if !h.takesNotes() || trouble < chain.SourceCut || trouble > chain.SourceSlowed {
		return
	}
	if trouble == chain.SourceUnreadable {
		in.unreadableUntil = h.e.uptime() + unreadableLasts
	}
	state := &in.troubles[trouble]
	state.count += count
	if state.owed {
		return
	}
	state.owed = true
	wait := state.quietUntil - h.e.uptime()
	if wait <= 0 || trouble == chain.SourceCut || trouble == chain.SourceLost {
		in.sealTrouble(trouble)
		return
	}
	time.AfterFunc(wait, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.writable() == nil {
			in.sealTrouble(trouble)
		}
	})
}

// UnreadableInputs returns the names of the inputs that have just been reported as unreadable.
func (h *Host) UnreadableInputs() (names []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, in := range h.inputs {
		if h.e.uptime() < in.unreadableUntil {
			names = append(names, in.name)
		}
	}
	return names
}

// sealTrouble cuts a batch with the note that is owed. The caller holds h.mu.
func (in *Input) sealTrouble(trouble chain.SourceTrouble) {
	in.queueNote(trouble)
	in.host.cutForSourceNotes()
}

// queueNote has the note that is owed, if there is one, go with the next batch.
// Notes that have to wait for room are joined, so there is at most one of each
// trouble and observation for each input. The caller holds h.mu.
func (in *Input) queueNote(trouble chain.SourceTrouble) {
	h := in.host
	state := &in.troubles[trouble]
	if !state.owed {
		return
	}
	h.sourceNotes = joinNote(h.sourceNotes, chain.SourceNote{Trouble: trouble, Source: in.name, Count: state.count, Cause: state.cause})
	*state = recurring{quietUntil: h.e.uptime() + troubleEvery}
}

// joinNote adds a note's count to that of the same trouble and input, or else adds the note.
func joinNote(notes []chain.SourceNote, note chain.SourceNote) []chain.SourceNote {
	i := slices.IndexFunc(notes, func(n chain.SourceNote) bool {
		saysTheSame := n.Cause == note.Cause || n.Trouble == chain.SourceUnreadable
		return n.Trouble == note.Trouble && n.Source == note.Source && saysTheSame
	})
	if i < 0 {
		return append(notes, note)
	}
	notes[i].Count += note.Count
	notes[i].Cause = cmp.Or(note.Cause, notes[i].Cause)
	return notes
}

// notesBeforePosition is called before one of the given inputs moves a position. It returns the
// room that the notes take which have to go into the same batch. The caller holds h.mu.
//
// No position is spooled past a loss before its note is (R25). A start goes on from the position,
// so it would not find the loss again, and a kill would have taken the only word of it.
func (h *Host) notesBeforePosition(inputs ...*Input) (room int64, _ error) {
	for _, in := range inputs {
		if !in.troubles[chain.SourceDropped].owed {
			continue
		}
		in.queueNote(chain.SourceDropped)
		getsOwnBatch := in.gaps.allow(h.e.uptime())
		if getsOwnBatch {
			h.cutForSourceNotes()
		}
		if len(h.sourceNotes) > 0 {
			in.markGap()
		}
	}
	// One place stays free, so that a note which comes later can still have the batch cut.
	if len(h.open.sourceNotes)+len(h.sourceNotes) >= mostSourceNotes {
		h.cutForSourceNotes()
	}
	if len(h.open.sourceNotes)+len(h.sourceNotes) >= mostSourceNotes {
		return 0, ErrBackpressure
	}
	return int64(len(h.sourceNotes)) * sourceNoteRoom, nil
}

// gapBatches counts the batches that are cut so that a note stands exactly at its gap.
type gapBatches struct {
	until time.Duration // of the emitter's uptime
	left  int
}

func (g *gapBatches) allow(uptime time.Duration) bool {
	if uptime >= g.until {
		*g = gapBatches{until: uptime + troubleEvery, left: mostGapBatches}
	}
	g.left--
	return g.left >= 0
}

// queueAllNotes is queueNote for all that is owed. The caller holds h.mu.
func (h *Host) queueAllNotes() {
	for _, in := range append([]*Input{&h.direct}, h.inputs...) {
		for trouble := chain.SourceCut; trouble <= chain.SourceSlowed; trouble++ {
			in.queueNote(trouble)
		}
	}
}

// cutForSourceNotes sends the source notes that are waiting. If the buffer is all
// used up they wait on, or notes alone could make the spool grow for as long as an
// outage lasts. The caller holds h.mu.
func (h *Host) cutForSourceNotes() {
	for h.epoch != nil && len(h.sourceNotes) > 0 {
		if h.e.room.unsaved.Load() >= h.e.room.limitForNotes {
			h.e.notesPutOff.Store(true)
			break
		}
		loaded := h.loadNotes()
		if !loaded {
			break
		}
		h.cut(h.e.config.Now(), chain.More, false)
	}
	h.putOffSourceNotes(h.e.config.Now())
}
