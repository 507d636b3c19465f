package store

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// What the operator has given up was saved all the same, and may yet come back. So it stays
// awaited, and its indexes stay. Only the two questions in this file leave it out.

// AcceptLoss lasts until the object is back or the store is closed.
func (s *Store) AcceptLoss(awaited *Awaited) {
	s.hasAcceptedLosses.Store(true)
	for _, p := range awaited.pieces {
		p.file.accepted.Store(p.Extents[0].Offset, true)
	}
}

func (f *file) awaitsUnaccepted(p *segment.Piece) bool {
	_, isAccepted := f.accepted.Load(p.Extents[0].Offset)
	return !isAccepted && f.awaits(p)
}

// FirstUnaccepted is FirstAwaited without the accepted losses.
func (s *Store) FirstUnaccepted(name chain.Stream, from uint32) (*Awaited, error) {
	return s.firstAwaited(name, chain.Range{First: from, Last: chain.Everything.Last}, (*file).awaitsUnaccepted)
}

// FirstUnexplainedIn is FirstAwaitedIn without those accepted losses that a later epoch shows as a gap.
// Nothing shows a lost end, so a rebuild would call the rest intact. A purge ends that: no purged life is intact.
func (s *Store) FirstUnexplainedIn(name chain.Stream, epochs chain.Range) (*Awaited, error) {
	if !s.hasAcceptedLosses.Load() {
		return s.FirstAwaitedIn(name, epochs)
	}
	if isPurged := s.purges.Load().lastShown(name) < math.MaxUint32; isPurged {
		return s.firstAwaited(name, epochs, (*file).awaitsUnaccepted)
	}
	var lastHeld uint32 // stays zero if that cannot be told
	if stretches, _ := s.Stretches(name); len(stretches) > 0 {
		lastHeld = stretches[len(stretches)-1].Epochs.Last
	}
	return s.firstAwaited(name, epochs, func(f *file, p *segment.Piece) bool {
		return f.awaitsUnaccepted(p) || p.Epoch >= lastHeld && f.awaits(p)
	})
}

// AsHeld returns what the indexes say of the awaited pieces, as a step of a walk.
func (a *Awaited) AsHeld() expiry.Held {
	all := summarize(a.pieces, 0)
	held := expiry.Held{Times: all.Times(), Epochs: chain.Only(a.Epoch), NextSeq: all.NextSeq}
	for i := range a.pieces {
		held.Spans = append(held.Spans, a.pieces[i].Span)
	}
	return held
}
