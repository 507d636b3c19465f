package proof

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// This file lets an audit pass an ordinary epoch without reading its headers. No entry is
// ever proven in this way: a rebuild does not use it.
//
// Four of any seven servers are honest. So where seven give the same outline, four honest
// servers hold each of its batches, which is what an audit of the headers would have shown.
// Those four hold nothing else of the epoch, so no rival of any batch was saved (R18).
// The host vouches for the same batches when its next checkpoint names the last of them.

// AgreedSpan returns the span that is the whole outline of seven servers, or nil. The
// outlines are those of servers that are past starting, and nil for the others.
func AgreedSpan(outlines *[disperse.Servers]*chain.Outline) *chain.Span {
	for _, outline := range outlines {
		if outline == nil || len(outline.Spans) != 1 {
			continue
		}
		agreeing := 0
		for _, other := range outlines {
			if other != nil && len(other.Spans) == 1 && other.Spans[0] == outline.Spans[0] {
				agreeing++
			}
		}
		if quorum.HeardEnough(agreeing) {
			return &outline.Spans[0]
		}
	}
	return nil
}

// IsOrdinary reports whether an audit of a window would find nothing to say about any one of a
// span's batches: the span is a whole, closed, uneventful epoch, and no edge of the window is in it.
func IsOrdinary(span *chain.Span, window chain.Window) bool {
	isWhole := span.Indexes.First == 0 && span.Indexes.Last > 0 && span.End != chain.More
	byNumber := window.From <= span.FirstSeq && span.NextSeq <= window.To
	byTime := window.Since <= span.MinTime && span.MaxTime <= window.Until
	mayJump := recording.Lead(span.MaxTime, span.MinTime) > recording.Skew
	return isWhole && !span.Eventful && !mayJump && byNumber && byTime
}

// SumUp gives an epoch, of which only the checkpoints were read, one batch that stands for
// all those of an agreed span. It reports false, and the headers have to be read, unless the
// span's checkpoint is the only one that is signed.
func (e *SignedEpoch) SumUp(span *chain.Span) bool {
	if len(e.Branches) != 1 {
		return false
	}
	br := e.Branches[0]
	if br.Hash != span.Checkpoint || br.Lack != None || br.Checkpoint.FirstSeq != span.FirstSeq {
		return false
	}
	all := &Batch{Sound: true, Contents: chain.Contents{End: span.End}}
	all.Fingerprint = span.Tip
	all.Header = chain.Header{
		Checkpoint: br.Hash,
		Index:      1,
		Prev:       br.Hash,
		FirstSeq:   span.FirstSeq,
		Count:      uint32(span.NextSeq - span.FirstSeq),
		MinTime:    span.MinTime,
		MaxTime:    span.MaxTime,
		End:        span.End,
	}
	br.Batches = []*Batch{all}
	e.isSummary = true
	return true
}

// IsSummary reports whether e was summed up, and so has none of the host's headers.
func (e *SignedEpoch) IsSummary() bool { return e.isSummary }

// NeedsHeaders reports whether e was summed up, and the epoch that follows it, which may be
// nil, does not vouch for the sum. Then e has to be read again, with its headers.
func (e *SignedEpoch) NeedsHeaders(next *SignedEpoch) bool {
	if !e.isSummary {
		return false
	}
	if next == nil || len(next.Branches) != 1 {
		return true
	}
	all := e.Branches[0].Batches[0]
	c := next.Branches[0].Checkpoint
	return c.PrevCheckpoint != all.Checkpoint || c.PrevBatch != all.Fingerprint || c.FirstSeq != all.NextSeq()
}
