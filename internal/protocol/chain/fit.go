package chain

// A Fit says how a batch lies among what is held of its epoch.
type Fit uint8

// The ways in which a batch can fit.
const (
	// Joins means that it extends a span, at either end.
	Joins Fit = iota
	// Apart means that neither neighbour is held, so it would begin a new span.
	Apart
	// Contradicts means that a neighbour is held, and the batch chains to none.
	Contradicts
)

// Fit says how a batch would lie in o, which holds nothing at its index.
//
// An honest host cuts each batch once (R6), so its batches never contradict each
// other, in whatever order they arrive. A batch that chains to one neighbour joins,
// whatever is on its other side: that may be a thief's.
func (o *Outline) Fit(h *SignedHeader) Fit {
	fit := Apart
	for i := range o.Spans {
		span := &o.Spans[i]
		isBefore := span.Indexes.Last+1 == h.Index
		isAfter := span.Indexes.First == h.Index+1
		if span.Checkpoint != h.Checkpoint || !isBefore && !isAfter {
			continue
		}
		if isBefore && span.Tip == h.Prev && span.NextSeq == h.FirstSeq {
			return Joins
		}
		if isAfter && span.Prev == h.Fingerprint && span.FirstSeq == h.NextSeq() {
			return Joins
		}
		fit = Contradicts
	}
	return fit
}
