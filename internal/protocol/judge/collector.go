package judge

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// maxOpened bounds the memory that the opened batches of one epoch may take. It is that of
// the largest epoch that the protocol allows, with its ciphertext kept for evidence.
const maxOpened = 2*chain.MaxEpochBytes + chain.MaxEpochEntries*EntrySize

// A Collector puts the dossier of one epoch together from dossiers of its slices, which
// come in the order of their indexes. It keeps copies, and nothing of the slices' arenas.
//
// It keeps every signed header, and the contents of the batches up to maxOpened. Only a
// thief signs more than that. Under the host's own checkpoint, whatever else he can make
// decrypt comes after all that was sealed before the theft (P4). Under checkpoints of his
// own he cannot show seven receipts (R9), so a branch that can has a bound to itself.
// The batches that do not fit count as spoiled, and the verdict names them as damage.
type Collector struct {
	Cluster       *trust.Cluster
	Sealed, Eager bool // as in Court

	whole *Dossier
	saved *Branch // the first that was seen to have seven receipts

	openedSaved, openedOthers int // bytes
}

// Add takes the next slice, and returns by how many bytes the collection has grown.
func (c *Collector) Add(part *Dossier) (grown int) {
	if c.whole == nil {
		c.whole = &Dossier{Life: part.Life, Epoch: part.Epoch, Turnout: Full}
	}
	d := c.whole
	d.Turnout = d.Min(part.Turnout)
	for _, g := range part.Forged {
		d.addForged(g)
	}
	for _, r := range part.Rejected {
		d.addRejection(r)
	}

	// The bound must be reached at one index in all branches, or the one that came first
	// would use up the room of the others.
	type placed struct {
		*Batch
		branch *Branch
	}
	var batches []placed
	for _, br := range part.Branches {
		own := c.branchLike(br)
		if _, saved := br.Witness.Time(); saved && c.saved == nil {
			c.saved = own
		}
		for _, b := range br.Batches {
			batches = append(batches, placed{b, own})
		}
	}
	slices.SortStableFunc(batches, func(a, b placed) int { return compareBatches(a.Batch, b.Batch) })
	openedBefore := c.openedSaved + c.openedOthers
	for _, b := range batches {
		b.branch.Batches = append(b.branch.Batches, c.copyOf(b.Batch, b.branch))
	}
	return c.openedSaved + c.openedOthers - openedBefore + len(batches)*int(unsafe.Sizeof(Batch{}))
}

// branchLike returns the collection's branch for the checkpoint of a slice's branch.
func (c *Collector) branchLike(br *Branch) *Branch {
	d := c.whole
	i, found := slices.BinarySearchFunc(d.Branches, br.Hash, func(own *Branch, hash chain.Hash) int {
		return bytes.Compare(own.Hash[:], hash[:])
	})
	if !found {
		d.Branches = slices.Insert(d.Branches, i, &Branch{Checkpoint: br.Checkpoint, Hash: br.Hash, Lack: br.Lack})
	}
	own := d.Branches[i]
	if br.Lack == None {
		own.Lack, own.Secret = None, br.Secret
	}
	return own
}

// copyOf copies a batch for a branch of the collection.
//
// With the header key alone, a thief can sign two things at the index of a true batch: one
// that does not decrypt, and a second header over the true ciphertext. Neither takes any room.
func (c *Collector) copyOf(b *Batch, into *Branch) *Batch {
	own := &Batch{SignedHeader: b.SignedHeader, Lack: b.Lack}
	if b.Lack != None {
		return own
	}
	if c.Sealed {
		own.Sound, own.Contents = b.Sound, b.Contents // an audit has no entries
		return own
	}
	if twin := twinIn(into, b); twin != nil {
		own.Sound, own.Contents, own.ciphertext = twin.Sound, twin.Contents, twin.ciphertext
		return own
	}

	opened := &c.openedOthers
	if into == c.saved {
		opened = &c.openedSaved
	}
	size := 2*int(b.Size) + int(b.Count)*EntrySize
	if *opened+size > maxOpened {
		own.Lack = Spoiled
		return own
	}
	*opened += size
	own.Sound, own.Contents = b.Sound, b.Contents
	own.ciphertext = bytes.Clone(b.ciphertext)
	own.Contents.Entries = slices.Clone(b.Contents.Entries)
	for i := range own.Contents.Entries {
		e := &own.Contents.Entries[i]
		e.Data = bytes.Clone(e.Data)
	}
	return own
}

// twinIn returns an opened batch of br whose header differs from b's only in the parent that it names.
func twinIn(br *Branch, b *Batch) *Batch {
	for _, other := range slices.Backward(br.Batches) {
		if other.Index != b.Index {
			break
		}
		header := other.Header
		header.Prev = b.Prev
		if other.Lack == None && header == b.Header {
			return other
		}
	}
	return nil
}

// Close returns the dossier. At least one slice must have been added.
func (c *Collector) Close() *Dossier {
	court := Court{Cluster: c.Cluster, Eager: c.Eager}
	court.witness(c.whole)
	return c.whole
}
