package gather

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// An audit skims the epochs that are ordinary: it reads their checkpoints, and takes the rest
// from seven outlines that agree (see proof.AgreedSpan). Seven honest servers agree among
// themselves, so liars cannot make it read more.

// agreedSpan returns what seven servers have listed alike of an epoch, or nil.
func (p *page) agreedSpan(epoch uint32) *chain.Span {
	var outlines [disperse.Servers]*chain.Outline
	for server := range p.listings {
		l := p.listings[server].Load()
		if h := l.at(epoch); h != nil && l.state != chain.Starting {
			outlines[server] = &h.outline
		}
	}
	return proof.AgreedSpan(&outlines)
}

// findOrdinary returns the spans of a page's epochs that can be skimmed, up to a last epoch.
func (l *lifeReader) findOrdinary(ctx context.Context, p *page, last uint32) map[uint32]*chain.Span {
	beyond, _ := slices.BinarySearch(p.listed, last+1)
	epochs := p.listed[:beyond]
	l.awaitAgreement(ctx, p, epochs)
	ordinary := map[uint32]*chain.Span{}
	for _, epoch := range epochs {
		span := p.agreedSpan(epoch)
		if span != nil && proof.IsOrdinary(span, l.job.Window) {
			ordinary[epoch] = span
		}
	}
	return ordinary
}

// awaitAgreement returns once seven servers have listed each of some epochs alike, or are unlikely to.
//
// The page was made as soon as any seven had answered, and three of those may have lied. So
// if some epoch is not agreed on, the other servers get a moment to answer too.
func (l *lifeReader) awaitAgreement(ctx context.Context, p *page, epochs []uint32) {
	timeUp := time.NewTimer(l.gatherer.grace() + 2*p.took)
	defer timeUp.Stop()
	for {
		changed := p.changed.next()
		_, pending := p.snapshot()
		for len(epochs) > 0 && p.agreedSpan(epochs[0]) != nil {
			epochs = epochs[1:]
		}
		if len(epochs) == 0 || pending == 0 {
			return
		}
		p.askReserve()
		select {
		case <-changed:
		case <-timeUp.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// skim settles ordinary epochs by their checkpoints. If a thief has signed a rival of one
// of them, it reports false, and the headers have to be read.
func (s *sweep) skim(ctx context.Context, p *page, numbers []uint32, limit int64) (_ result, ok bool, err error) {
	c := &chunk{reader: s.reader, page: p, lastIndex: s.lastIndex, limit: limit, checkpointsOnly: true}
	r, err := c.run(ctx, numbers)
	if err != nil || len(r.epochs) == 0 {
		return result{}, false, err
	}
	for _, e := range r.epochs {
		if !e.SumUp(p.ordinary[e.Epoch]) {
			r.lease.release()
			return result{}, false, nil
		}
	}
	return r, true, nil
}

// checkpointsOf returns as much of an outline as a chunk that skims can compare with what it gets.
func checkpointsOf(outline *chain.Outline) *chain.Outline {
	reduced := &chain.Outline{Epoch: outline.Epoch}
	for i := range outline.Spans {
		if span := &outline.Spans[i]; span.Indexes.First == 0 {
			reduced.Spans = append(reduced.Spans, chain.Span{Checkpoint: span.Checkpoint, Tip: span.Checkpoint})
		}
	}
	return reduced
}

// readHeaders replaces the held epoch if it was skimmed, and the next does not vouch for it. It also
// does so after a hole, since only headers show whether that had been saved (R35).
func (o *outlet) readHeaders(ctx context.Context, next item) error {
	held := o.held.SignedEpoch
	if held == nil {
		return nil
	}
	lacksBeginning := !o.hasPassedAny && held.Epoch > o.reader.firstKept()
	mayDecideHole := held.IsSummary() && (o.followsHole || lacksBeginning)
	if !mayDecideHole && !held.NeedsHeaders(next.SignedEpoch) {
		return nil
	}
	return o.readHeldAgain(ctx) // the last epoch of a sweep is never skimmed
}

// noteHoles works out followsHole for the epoch after the held one.
func (o *outlet) noteHoles(next item) {
	held := o.held.SignedEpoch
	tip, hasHole := held.Tip()
	skipsToNext := next.SignedEpoch != nil && next.Branches[0].Checkpoint.PrevBatch != tip
	decidesEarlierHoles := savesOwnCheckpoint(held)
	o.followsHole = hasHole || skipsToNext || o.followsHole && !decidesEarlierHoles
}
