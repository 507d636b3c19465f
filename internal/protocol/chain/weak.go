package chain

import (
	"crypto/sha256"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// WeakHash returns what a weak receipt is for, given what an ordinary one would be for (R52).
// A program that knows no weak receipts finds that it does not verify, and so cannot count it.
func WeakHash(receiptHash Hash) Hash {
	b := append(make([]byte, 0, 64), "shardwitness/2 weakly stored\x00"...)
	return sha256.Sum256(append(b, receiptHash[:]...))
}

// WeaklyStored is the note that some earlier entries were stored without being saved (R52).
// Its zero value stands for none.
type WeaklyStored struct{ First, Last uint64 }

// MaxWeaklyStoredNote bounds what the note adds to a batch.
const MaxWeaklyStoredNote = 3 + 2*10

// With returns the note that has the entries of both, and any between them.
func (w WeaklyStored) With(other WeaklyStored) WeaklyStored {
	if w.First == 0 {
		return other
	}
	if other.First == 0 {
		return w
	}
	return WeaklyStored{First: min(w.First, other.First), Last: max(w.Last, other.Last)}
}

func (w WeaklyStored) append(b []byte) []byte {
	return codec.Uvarint(codec.Uvarint(b, w.First), w.Last)
}

func readWeaklyStored(r *codec.Reader) WeaklyStored {
	w := WeaklyStored{First: r.Uvarint(MaxSeq), Last: r.Uvarint(MaxSeq)}
	if w.First == 0 || w.Last < w.First {
		r.Fail()
	}
	return w
}
