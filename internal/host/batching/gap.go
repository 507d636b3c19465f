package batching

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// ReportGap is Report of SourceDropped, for an input that has no position to bring the note
// forward. The note stands at its gap, so that a rebuild of any range around that shows it (R25).
//
// Only a few gaps in a row get a batch cut for them. For further ones, the batch that is open says
// that something is missing, and their count follows as that of any trouble does.
func (in *Input) ReportGap(count uint64) {
	h := in.host
	h.mu.Lock()
	defer h.mu.Unlock()
	in.report(chain.SourceDropped, count)
	if h.writable() != nil || !in.troubles[chain.SourceDropped].owed {
		return
	}
	if in.gaps.allow(h.e.uptime()) {
		in.sealTrouble(chain.SourceDropped)
	} else {
		h.sourceNotes = joinNote(h.sourceNotes, chain.SourceNote{Trouble: chain.SourceDropped, Source: in.name})
	}
}
