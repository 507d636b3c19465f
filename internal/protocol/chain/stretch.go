package chain

import (
	"crypto/sha256"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A Stretch sums up consecutive epochs that one server holds of one stream. A
// server's stretches of a stream are in order of epochs and do not overlap, and
// every epoch of which it holds anything lies in one of them.
//
// Servers compare stretches to find out what they lack (R24). A stream that has
// been kept without a hole is a single stretch, however many days it covers.
type Stretch struct {
	Epochs Range

	// Whole says that the stretch is one unbroken chain with nothing beside it.
	// Each epoch has one checkpoint and one batch at every index up to its last,
	// and each checkpoint after the first names the end of the epoch before,
	// and takes none of its sequence numbers.
	// The last epoch need not be closed. Tip then commits to all of the stretch.
	//
	// An epoch with a hole or a rival is never in a whole stretch.
	Whole bool

	// Checkpoint is the hash of the last epoch's checkpoint. It is zero unless
	// the stretch is whole.
	Checkpoint Hash

	// Index is the highest index that is held in the last epoch. If Tip is zero, it may be too low.
	Index uint32

	// Tip is, in a whole stretch, the fingerprint at Index, or Checkpoint again if
	// the last epoch has no batch. Otherwise it is a digest of all that is held of
	// these epochs: two servers with the same digest hold the same. A zero Tip says
	// that the digest is not known, and is equal to no other.
	Tip Hash

	// FirstSeq and NextSeq bound the sequence numbers in the stretch. FirstSeq may be
	// too low, but never too high.
	FirstSeq, NextSeq uint64
}

// ChainBeyond returns the place of the whole stretch that has an epoch and goes on after it, or -1.
func ChainBeyond(stretches []Stretch, epoch uint32) int {
	return slices.IndexFunc(stretches, func(s Stretch) bool { return s.Whole && s.Epochs.First <= epoch && epoch < s.Epochs.Last })
}

// DivideAfter returns stretches that say the same, but of which none is whole both in the outline's
// epoch and after it. There are still at most MaxStretches.
func DivideAfter(stretches []Stretch, end Outline) []Stretch {
	at := ChainBeyond(stretches, end.Epoch)
	if at < 0 || !isWhole(end.Spans) {
		return stretches
	}
	last := sectionOf(end.Epoch, end.Spans)
	lower, upper := last.stretch(), stretches[at]
	lower.Epochs.First, lower.FirstSeq = upper.Epochs.First, upper.FirstSeq
	upper.Epochs.First, upper.FirstSeq = end.Epoch+1, lower.NextSeq
	divided := slices.Concat(stretches[:at], []Stretch{lower, upper}, stretches[at+1:])
	if len(divided) <= MaxStretches {
		return divided
	}
	middle := MaxStretches / 2
	if middle == at || middle+1 == at {
		middle = at + 1
	}
	return slices.Replace(divided, middle, middle+2, joined(&divided[middle], &divided[middle+1]))
}

// joined returns one stretch with a digest, in the place of two neighbours.
func joined(first, second *Stretch) Stretch {
	both := Stretch{
		Epochs:   first.Epochs.Hull(second.Epochs),
		Index:    second.Index,
		FirstSeq: min(first.FirstSeq, second.FirstSeq),
		NextSeq:  max(first.NextSeq, second.NextSeq),
	}
	if first.Tip != (Hash{}) && second.Tip != (Hash{}) {
		b := second.Epochs.Append(first.Epochs.Append([]byte("shardwitness/2 held stretches\x00")))
		both.Tip = sha256.Sum256(slices.Concat(b, first.Tip[:], second.Tip[:]))
	}
	return both
}

// LeastStretchSize is the length of the shortest encoding of a stretch.
const LeastStretchSize = 8 + 1 + 1 + len(Hash{}) + 1 + 1

// AppendStretches appends a counted list of one stream's stretches.
func AppendStretches(b []byte, stretches []Stretch) []byte {
	b = codec.Uvarint(b, len(stretches))
	for i := range stretches {
		s := &stretches[i]
		b = s.Epochs.Append(b)
		b = codec.Bool(b, s.Whole)
		if s.Whole {
			b = append(b, s.Checkpoint[:]...)
		}
		b = codec.Uvarint(b, s.Index)
		b = append(b, s.Tip[:]...)
		b = codec.Uvarint(b, s.FirstSeq)
		b = codec.Uvarint(b, s.NextSeq)
	}
	return b
}

// ReadStretches decodes such a list. It must not be empty, and its stretches must be
// in order and must not overlap.
func ReadStretches(r *codec.Reader) []Stretch {
	stretches := make([]Stretch, r.Count(MaxStretches, LeastStretchSize))
	if len(stretches) == 0 {
		r.Fail()
	}
	lastEpoch := uint32(0)
	for i := range stretches {
		s := &stretches[i]
		s.Epochs.Read(r)
		s.Whole = r.Bool()
		if s.Whole {
			r.Fill(s.Checkpoint[:])
		}
		s.Index = uint32(r.Uvarint(MaxEpochBatches))
		r.Fill(s.Tip[:])
		s.FirstSeq = r.Uvarint(MaxSeq + MaxEpochEntries)
		s.NextSeq = r.Uvarint(MaxSeq + MaxEpochEntries)

		if s.Epochs.First <= lastEpoch || s.Epochs.Last < s.Epochs.First {
			r.Fail()
		}
		lastEpoch = s.Epochs.Last
	}
	return stretches
}
