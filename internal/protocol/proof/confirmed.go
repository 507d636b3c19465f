package proof

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file finds the batches that a host may have reported as saved (R11, R21).
//
// A host reports a batch only once a later batch, which carries that batch's own seven receipts, is saved
// too. Four honest servers then hold that carrier, so a rebuild that reads the rest of the life finds it.
// A batch for which it finds no receipts was therefore never reported, whatever a thief has collected.
// One that has them may still be a thief's, who has counted a stale receipt (R36).

var errBatchReceipts = errors.New("the receipts that are given for a batch do not show that it was saved")

// SeekBatchReceipts notes which of e's batches need their receipts, gives them those that e itself
// carries, and reports whether any do. Next may be nil. With an honest host none does.
//
// A batch without entries stands on the receipts of later ones, which may be of any later epoch.
// So the search for those never ends early.
func (e *SignedEpoch) SeekBatchReceipts(next *SignedEpoch, lastSaved []*chain.LastSaved) (isContested bool) {
	e.sought = nil
	e.hasContestedEmptyBatch = false
	for _, br := range e.Branches {
		for _, b := range br.Batches[br.firstContested(next, lastSaved):] {
			if !b.mayBeSound() {
				continue
			}
			if b.Count == 0 {
				e.hasContestedEmptyBatch = true
				continue
			}
			if e.sought == nil {
				e.sought = map[chain.Hash]*Branch{}
			}
			e.sought[b.Fingerprint] = br
		}
	}
	if !e.SeeksBatchReceipts() {
		return false
	}
	for note := range e.SealedBatchReceipts() {
		e.LendToBatch(note.Fingerprint, note.Receipts)
	}
	return true
}

// mayBeSound reports whether b has passed the checks that a saved batch always passes, or may yet.
func (b *Batch) mayBeSound() bool { return b.Passed() || b.Lack == Awaited }

// firstContested returns where in br.Batches the first one is that may be sound, and has a rival at its
// position, on the servers or in the receipts file, or runs into a checkpoint of next. It returns their number if none does.
func (br *Branch) firstContested(next *SignedEpoch, lastSaved []*chain.LastSaved) int {
	var followers []*chain.Checkpoint
	if next != nil {
		for _, later := range next.Branches {
			if br.isFollowedBy(later.Checkpoint) {
				followers = append(followers, later.Checkpoint)
			}
		}
	}
	for i, b := range br.Batches {
		if !b.mayBeSound() {
			continue
		}
		namesRival := func(last *chain.LastSaved) bool {
			isAtPosition := last.Header.Checkpoint == br.Hash && last.Header.Index == b.Index
			return isAtPosition && last.Header.Fingerprint != b.Fingerprint
		}
		runsInto := func(c *chain.Checkpoint) bool { return takesNumbersOf(b, c) }
		if hasRivalAmong(b, br.Batches[i+1:]) || slices.ContainsFunc(lastSaved, namesRival) || slices.ContainsFunc(followers, runsInto) {
			return i
		}
	}
	return len(br.Batches)
}

// hasRivalAmong reports whether one of the batches that follow b in its branch has its position, and may be sound.
func hasRivalAmong(b *Batch, following []*Batch) bool {
	for _, other := range following {
		if other.Index != b.Index {
			break
		}
		if other.mayBeSound() && !other.IsTwinOf(b) {
			return true
		}
	}
	return false
}

// SealedBatchReceipts yields all the sets of batches' receipts that e carries, unchecked.
func (e *SignedEpoch) SealedBatchReceipts() iter.Seq[chain.SavedBatch] {
	return func(yield func(chain.SavedBatch) bool) {
		for _, br := range e.Branches {
			for _, b := range br.Batches {
				for _, note := range b.Contents.Notes.Saved {
					if !yield(note) {
						return
					}
				}
			}
		}
	}
}

// SoughtBatches yields the fingerprints of the batches that still need their receipts.
func (e *SignedEpoch) SoughtBatches() iter.Seq[chain.Hash] { return maps.Keys(e.sought) }

// SeeksBatchReceipts reports whether there are any, or a batch without entries is contested.
func (e *SignedEpoch) SeeksBatchReceipts() bool { return len(e.sought) > 0 || e.hasContestedEmptyBatch }

// LendToBatch gives one of those batches a set of receipts, if they cover it.
func (e *SignedEpoch) LendToBatch(fingerprint chain.Hash, set []chain.Receipt) {
	br := e.sought[fingerprint]
	if br == nil {
		return
	}
	prover := Prover{Cluster: e.cluster}
	if prover.addBatchReceipts(br, fingerprint, set) {
		delete(e.sought, fingerprint)
	}
}

// addBatchReceipts keeps a set of receipts for a batch of br if they cover it, and reports whether they do.
func (p *Prover) addBatchReceipts(br *Branch, fingerprint chain.Hash, set []chain.Receipt) bool {
	receipts := p.withSet(nil, br.Checkpoint.ReceiptVersion(), fingerprint, set)
	if !receipts.Saved() {
		return false
	}
	if br.batchReceipts == nil {
		br.batchReceipts = map[chain.Hash]*Receipts{}
	}
	br.batchReceipts[fingerprint] = receipts
	return true
}

// A Confirmed has, by index, the batches of a branch that the host may have reported as saved, or
// that it had saved on the way to those.
type Confirmed map[uint32][]*Batch

// Has reports whether b, or a twin of it, is among them.
func (c Confirmed) Has(b *Batch) bool { return slices.ContainsFunc(c[b.Index], b.IsTwinOf) }

// HasRivalOf reports whether another batch at b's position is among them.
func (c Confirmed) HasRivalOf(b *Batch) bool {
	return slices.ContainsFunc(c[b.Index], func(other *Batch) bool { return !other.IsTwinOf(b) })
}

// Narrow leaves out, at an index, those that cannot contest the numbers from next on. One that starts
// below next has lost already. An empty one yields to another that ends before its entries would begin.
func (c Confirmed) Narrow(index uint32, next uint64) {
	if len(c[index]) == 0 {
		return
	}
	standing := slices.DeleteFunc(c[index], func(b *Batch) bool { return b.FirstSeq < next })
	yields := func(b *Batch) bool {
		endsBefore := func(other *Batch) bool { return other.FirstSeq < b.FirstSeq && other.NextSeq() <= b.FirstSeq }
		return b.Count == 0 && slices.ContainsFunc(standing, endsBefore)
	}
	c[index] = slices.DeleteFunc(slices.Clone(standing), yields)
}

// Confirmed returns the batches that have seven receipts of their own: sealed ones, which count under
// the keys from a version of the cluster file on, or those of a receipts file. If sealed receipts
// may have been missed, any sound batch may have them, or lead to one that has.
//
// A host seals none for a batch without entries. Such a batch counts if it is sound, and leads
// to one that counts for its entries. A thief gains nothing by that: after Narrow, those entries
// have seven receipts, and the numbers of whatever the empty batch stands against.
func (br *Branch) Confirmed(version uint32, lastSaved []*chain.LastSaved, mayBeMissed bool) Confirmed {
	named := map[chain.Hash]bool{}
	confirmed := Confirmed{}
	for _, last := range lastSaved {
		if last.Header.Checkpoint == br.Hash {
			named[last.Header.Fingerprint] = true
			confirmed[last.Header.Index] = append(confirmed[last.Header.Index], &Batch{SignedHeader: last.Header})
		}
	}
	if len(named) == 0 && len(br.batchReceipts) == 0 && !mayBeMissed {
		return nil // as always with an honest host
	}

	children := map[chain.Hash][]*Batch{} // of those that count for their own entries or for later ones, by parent
	for _, b := range slices.Backward(br.Batches) {
		hasReceipts := named[b.Fingerprint] || br.batchReceipts[b.Fingerprint].FromVersion(version).Saved()
		countsForItsEntries := b.Count > 0 && (hasReceipts || mayBeMissed && b.Passed())
		follows := func(child *Batch) bool { return child.Follows(&b.SignedHeader) }
		leadsToEntries := b.Count == 0 && b.Passed() && (mayBeMissed || slices.ContainsFunc(children[b.Fingerprint], follows))
		if countsForItsEntries || leadsToEntries {
			confirmed[b.Index] = append(confirmed[b.Index], b)
			children[b.Prev] = append(children[b.Prev], b)
		}
	}
	return confirmed
}

func compareHashes(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) }

// appendBatchReceipts appends the receipts that were found for br's batches, in the order of their fingerprints.
func (br *Branch) appendBatchReceipts(b []byte) []byte {
	b = codec.Uvarint(b, len(br.batchReceipts))
	for _, fingerprint := range slices.SortedFunc(maps.Keys(br.batchReceipts), compareHashes) {
		b = append(b, fingerprint[:]...)
		b = chain.AppendReceipts(b, br.batchReceipts[fingerprint].goodSet())
	}
	return b
}

// readBatchReceipts decodes those, and checks each set again.
func (p *Prover) readBatchReceipts(r *codec.Reader, br *Branch) error {
	var previous chain.Hash
	for i := range r.Count(maxBatches, len(chain.Hash{})+disperse.Quorum) {
		var fingerprint chain.Hash
		r.Fill(fingerprint[:])
		set := chain.ReadReceipts(r)
		if r.Err() != nil || i > 0 && compareHashes(previous, fingerprint) >= 0 {
			return codec.ErrMalformed
		}
		if !p.addBatchReceipts(br, fingerprint, set) {
			return errBatchReceipts
		}
		previous = fingerprint
	}
	return nil
}
