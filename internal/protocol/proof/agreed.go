package proof

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// This file finds what an epoch shows to be agreed (R21).
//
// A record opens only if four servers serve it, and one of four is honest. An honest server stores a marked
// record only once that is agreed (R37), and no rival of an agreed record is ever saved (R9). So a marked
// record that opens rules out its rivals. A mark on something that does not open shows nothing, since a
// thief marks what he likes, and one liar can show it.

var errNextAgreed = errors.New("what is given as the next agreed checkpoint is not marked, or is not of the next epoch")

// Opens reports whether b was decrypted, whether or not its contents were kept.
func (b *Batch) Opens() bool { return b.Lack == None || b.Shut }

// AgreedBranch returns the marked checkpoint of e that opens, or nil. If two open, more than
// three servers have failed and nothing can be taken for agreed, so it returns nil too.
func (e *SignedEpoch) AgreedBranch() (agreed *Branch) {
	for _, br := range e.Branches {
		if !br.Checkpoint.Marked || br.Lack != None {
			continue
		}
		if agreed != nil {
			return nil
		}
		agreed = br
	}
	return agreed
}

// Agreed has the records that one epoch shows to be agreed, in a form in which rivals can be looked up.
type Agreed struct {
	checkpoint chain.Hash
	batches    []agreedBatch // by index
}

type agreedBatch struct {
	index       uint32
	fingerprint chain.Hash
	usedBelow   uint64 // the highest end among it and those before it
	usedFrom    uint64 // the lowest start among it and those after it
}

// AgreedIn returns the records of a branch that AgreedBranch has returned.
func AgreedIn(br *Branch) *Agreed {
	a := &Agreed{checkpoint: br.Hash}
	var usedBelow uint64
	for _, b := range br.Batches {
		if b.Opens() {
			usedBelow = max(usedBelow, b.NextSeq())
			a.batches = append(a.batches, agreedBatch{index: b.Index, fingerprint: b.Fingerprint, usedBelow: usedBelow, usedFrom: b.FirstSeq})
		}
	}
	usedFrom := uint64(math.MaxUint64)
	for i := range slices.Backward(a.batches) {
		usedFrom = min(usedFrom, a.batches[i].usedFrom)
		a.batches[i].usedFrom = usedFrom
	}
	return a
}

// HasRivalOf reports whether a header of the same epoch is a rival of something agreed (R9).
func (a *Agreed) HasRivalOf(h *chain.SignedHeader) bool {
	if h.Checkpoint != a.checkpoint {
		return true
	}
	byIndex := func(b agreedBatch, index uint32) int { return cmp.Compare(b.index, index) }
	at, _ := slices.BinarySearchFunc(a.batches, h.Index, byIndex)
	after, _ := slices.BinarySearchFunc(a.batches, h.Index+1, byIndex)

	isAnother := func(b agreedBatch) bool { return b.fingerprint != h.Fingerprint }
	sharesPosition := slices.ContainsFunc(a.batches[at:after], isAnother)
	reusesEarlierNumbers := at > 0 && h.FirstSeq < a.batches[at-1].usedBelow
	takesLaterNumbers := after < len(a.batches) && h.NextSeq() > a.batches[after].usedFrom
	return sharesPosition || reusesEarlierNumbers || takesLaterNumbers
}

// TakesNextAgreedNumbers reports whether a record under a checkpoint of e, which ends before
// some number, runs into an agreed checkpoint of the very next epoch.
//
// A checkpoint further on rules nothing out. A server compares an offer with the nearest epochs that it
// holds, and those may be a thief's unmarked ones, which start at any number (see package conflict).
func (e *SignedEpoch) TakesNextAgreedNumbers(c *chain.Checkpoint, nextSeq uint64) bool {
	next := e.nextAgreed
	return next != nil && nextSeq > next.FirstSeq && c.Enrollment.Digest() == next.Enrollment.Digest()
}

// noteNextAgreed keeps the agreed checkpoint of the next epoch, if something of e that does not open runs into it.
// With an honest host nothing does.
func (e *SignedEpoch) noteNextAgreed(next *SignedEpoch) {
	agreed := next.AgreedBranch()
	if agreed == nil || next.Epoch != e.Epoch+1 {
		return
	}
	first := agreed.Checkpoint.FirstSeq
	runsInto := func(b *Batch) bool { return !b.Opens() && b.NextSeq() > first }
	for _, br := range e.Branches {
		startsBeyond := br.Lack != None && br.Checkpoint.FirstSeq > first
		if startsBeyond || slices.ContainsFunc(br.Batches, runsInto) {
			e.nextAgreed = agreed.Checkpoint
		}
	}
}

// appendNextAgreed appends nothing in the usual case, so that the evidence of unmarked epochs stays as it was.
func (e *SignedEpoch) appendNextAgreed(b []byte) []byte {
	if e.nextAgreed == nil {
		return b
	}
	return codec.Bytes(b, e.nextAgreed.Append(nil))
}

// readNextAgreed reads what is left of an epoch's record. That the checkpoint has opened is the
// investigator's word, who could as well have left out what it rules out.
func (p *Prover) readNextAgreed(r *codec.Reader, e *SignedEpoch) error {
	if r.Len() == 0 {
		return nil
	}
	checkpoint, err := chain.ParseCheckpoint(r.Bytes(chain.MaxCheckpoint))
	if err != nil {
		return err
	}
	if !checkpoint.Marked || checkpoint.Epoch != e.Epoch+1 {
		return errNextAgreed
	}
	if !p.verify(checkpoint) {
		return chain.ErrCheckpointSignature
	}
	e.nextAgreed = checkpoint
	return nil
}
