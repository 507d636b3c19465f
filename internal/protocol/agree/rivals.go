package agree

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// Rivals is R9's test for two records of one life, of which at most one may be agreed. It is symmetric.
//
// It never fires within one honest chain. An honest host has one enrollment, signs one checkpoint for
// each epoch and one batch for each position (R6), and its numbers never go back. Records of which no
// two are rivals have their numbers in the order of their positions, so no number is in two of them.
func Rivals(a, b *Vote) bool {
	if a.Position == b.Position {
		return a.Name != b.Name
	}
	if a.IsForCheckpoint() && b.IsForCheckpoint() && a.Enrollment() != b.Enrollment() {
		return true
	}
	if a.Position.Epoch == b.Position.Epoch && a.Checkpoint != b.Checkpoint {
		return true
	}
	if a.Position.Compare(b.Position) < 0 {
		return a.NextSeq > b.FirstSeq
	}
	return b.NextSeq > a.FirstSeq
}

// RivalIn is Rivals for a record and all those of a span of the given epoch. It returns the index of a rival.
//
// A span shows neither names nor enrollments. The caller has to compare those itself: the name
// if the span has something at the record's position, and the enrollment for a checkpoint.
func RivalIn(span *chain.Span, epoch uint32, v *Vote) (index uint32, isFound bool) {
	if epoch == v.Position.Epoch && span.Checkpoint != v.Checkpoint {
		return 0, true
	}
	first := chain.Position{Epoch: epoch, Index: span.Indexes.First}
	last := chain.Position{Epoch: epoch, Index: span.Indexes.Last}
	if last.Compare(v.Position) < 0 && span.NextSeq > v.FirstSeq {
		return last.Index, true
	}
	if v.Position.Compare(first) < 0 && v.NextSeq > span.FirstSeq {
		return first.Index, true
	}
	return 0, false
}
