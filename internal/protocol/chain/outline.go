package chain

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// maxSpans bounds an outline: no epoch has more candidates than this.
const maxSpans = MaxCandidates * (MaxEpochBatches + 1)

// A Span sums up a stretch of one epoch in which each part follows the one
// before. Since Tip commits to all of it, equal spans mean equal holdings.
type Span struct {
	Checkpoint        Hash
	Indexes           Range // from 0 if the checkpoint is held
	Prev              Hash  // what the first batch follows; zero from index 0
	Tip               Hash  // the last fingerprint, or the checkpoint's hash
	FirstSeq, NextSeq uint64
	MinTime, MaxTime  int64
	End               End // of the last batch
	// Eventful means that one of its headers is Troubled or follows a close, or that the host's
	// clock steps back from one part to a later one. An audit has to read the headers of such a span.
	Eventful bool
}

// eventfulFlag shares a byte with a span's End.
const eventfulFlag = 4

// Span returns the span of c alone.
func (c *Checkpoint) Span() Span {
	hash := c.Hash()
	return Span{Checkpoint: hash, Tip: hash, FirstSeq: c.FirstSeq, NextSeq: c.FirstSeq, MinTime: c.Time, MaxTime: c.Time}
}

// Span returns the span of s alone.
func (s *SignedHeader) Span() Span {
	return Span{s.Checkpoint, Only(s.Index), s.Prev, s.Fingerprint, s.FirstSeq, s.NextSeq(), s.MinTime, s.MaxTime, s.End, s.Troubled}
}

// Join extends s with next, if next follows it directly.
func (s *Span) Join(next *Span) bool {
	isNextInLine := next.Indexes.First == s.Indexes.Last+1 && next.FirstSeq == s.NextSeq
	if !isNextInLine || next.Prev != s.Tip || next.Checkpoint != s.Checkpoint {
		return false
	}
	stepsBack := next.MinTime < s.MaxTime && uint64(s.MaxTime-next.MinTime) > uint64(recording.Jitter)
	s.Eventful = s.Eventful || next.Eventful || stepsBack || s.End != More
	s.Indexes.Last, s.Tip, s.NextSeq, s.End = next.Indexes.Last, next.Tip, next.NextSeq, next.End
	s.MinTime, s.MaxTime = min(s.MinTime, next.MinTime), max(s.MaxTime, next.MaxTime)
	return true
}

// Append appends s's encoding.
func (s *Span) Append(b []byte) []byte {
	b = codec.Uvarint(codec.Uvarint(append(b, s.Checkpoint[:]...), s.Indexes.First), s.Indexes.Last)
	if s.Indexes.First > 0 {
		b = append(b, s.Prev[:]...)
	}
	b = codec.Uvarint(codec.Uvarint(append(b, s.Tip[:]...), s.FirstSeq), s.NextSeq-s.FirstSeq)
	flags := byte(s.End)
	if s.Eventful {
		flags |= eventfulFlag
	}
	return append(codec.Varint(codec.I64(b, s.MinTime), s.MaxTime-s.MinTime), flags)
}

// Read decodes s.
func (s *Span) Read(r *codec.Reader) {
	*s = Span{}
	r.Fill(s.Checkpoint[:])
	s.Indexes = Range{uint32(r.Uvarint(MaxEpochBatches)), uint32(r.Uvarint(MaxEpochBatches))}
	if s.Indexes.First > 0 {
		r.Fill(s.Prev[:])
	}
	r.Fill(s.Tip[:])
	s.FirstSeq = r.Uvarint(MaxSeq)
	s.NextSeq = s.FirstSeq + r.Uvarint(MaxEpochEntries)
	s.MinTime = r.I64()
	s.MaxTime = s.MinTime + r.Varint()
	flags := r.U8(eventfulFlag | uint8(Stop))
	s.End = End(flags &^ eventfulFlag)
	s.Eventful = flags&eventfulFlag != 0
	if s.Indexes.First > s.Indexes.Last || s.End > Stop {
		r.Fail()
	}
}

// An Outline is what one server holds of one epoch. Normally that is one span.
// From another server it is a claim, not proof.
type Outline struct {
	Epoch    uint32
	Received int64  // when the server first got the newest part of it
	Spans    []Span // by first index
}

// Add puts a span that o does not hold yet into it, joining what it can. Where
// two rivals follow one span the first to come is joined to it, so servers with
// equal holdings can then have different outlines.
func (o *Outline) Add(s Span) {
	if len(o.Spans) == 1 && o.Spans[0].Join(&s) {
		return // the usual case
	}
	for i := range o.Spans {
		if o.Spans[i].Indexes.Last+1 != s.Indexes.First {
			continue
		}
		before := o.Spans[i]
		if before.Join(&s) {
			s, o.Spans = before, slices.Delete(o.Spans, i, i+1)
			break
		}
	}
	for i := range o.Spans {
		if s.Join(&o.Spans[i]) {
			o.Spans = slices.Delete(o.Spans, i, i+1)
			break
		}
	}
	at, found := slices.BinarySearchFunc(o.Spans, s, func(a, b Span) int {
		return cmp.Or(cmp.Compare(a.Indexes.First, b.Indexes.First), bytes.Compare(a.Tip[:], b.Tip[:]))
	})
	if !found {
		o.Spans = slices.Insert(o.Spans, at, s)
	}
}

// Holds reports whether o has something at index under the given checkpoint.
func (o *Outline) Holds(checkpoint Hash, index uint32) bool {
	for i := range o.Spans {
		if o.Spans[i].Indexes.Has(index) && o.Spans[i].Checkpoint == checkpoint {
			return true
		}
	}
	return false
}

// Last returns the highest index in o.
func (o *Outline) Last() (index uint32) {
	for i := range o.Spans {
		index = max(index, o.Spans[i].Indexes.Last)
	}
	return index
}

// Append appends o's encoding.
func (o *Outline) Append(b []byte) []byte {
	b = codec.Uvarint(codec.I64(codec.U32(b, o.Epoch), o.Received), len(o.Spans))
	for i := range o.Spans {
		b = o.Spans[i].Append(b)
	}
	return b
}

// Read decodes o into fresh memory.
func (o *Outline) Read(r *codec.Reader) {
	o.Epoch, o.Received = r.U32(), r.I64()
	o.Spans = make([]Span, r.Count(maxSpans, 78))
	for i := range o.Spans {
		o.Spans[i].Read(r)
	}
}
