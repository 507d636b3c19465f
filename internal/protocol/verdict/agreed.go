package verdict

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file is R21: a marked record that opens is judged as if its rivals that do not open had not been shown.
//
// Such a record is agreed, so none of its rivals was saved (see proof.Agreed). With at most three faults no two
// marked rivals both open. So this leaves every marked record that opens without a contest, whatever liars show and
// whoever is away. An unmarked record, and one that does not open, rules nothing out: see unmarked_rivals.go.

// withoutRuledOut returns e without the records that do not open and have an agreed rival, and reports those.
// It leaves e as it is, since the evidence has them all.
func (l *lifeFold) withoutRuledOut(e *proof.SignedEpoch) *proof.SignedEpoch {
	own := e.AgreedBranch()
	rule := ruling{epoch: e, own: own, earlierBelow: l.agreedBelow}
	if own != nil {
		l.agreedBelow = max(l.agreedBelow, numbersOpenedBelow(own))
	}
	if len(l.signedEnds) == 0 && !slices.ContainsFunc(e.Branches, hasUnopened) {
		return e // the usual case
	}
	if own != nil {
		rule.agreed = proof.AgreedIn(own)
	}
	l.dropRuledOutEnds(&rule)

	kept := *e
	kept.Branches = nil
	for _, br := range e.Branches {
		if rule.rulesOutCheckpoint(br) {
			l.reportPoint(RejectedShare, br.Checkpoint.FirstSeq, sayRuledOut)
			continue
		}
		rest := *br
		rest.Batches = nil
		for _, b := range br.Batches {
			if rule.rulesOutBatch(br, b) {
				l.reportRange(RejectedShare, b.FirstSeq, b.NextSeq(), sayRuledOut)
				continue
			}
			rest.Batches = append(rest.Batches, b)
		}
		kept.Branches = append(kept.Branches, &rest)
	}
	return &kept
}

func (l *lifeFold) dropRuledOutEnds(rule *ruling) {
	var kept []signedEnd
	for _, end := range l.signedEnds {
		if rule.rulesOutEnd(&end, l.agreedBelow) {
			l.reportPoint(RejectedShare, end.checkpoint.FirstSeq, sayRuledOut)
			continue
		}
		kept = append(kept, end)
	}
	l.signedEnds = kept
}

func hasUnopened(br *proof.Branch) bool {
	isUnopened := func(b *proof.Batch) bool { return !b.Opens() }
	return br.Lack != proof.None || slices.ContainsFunc(br.Batches, isUnopened)
}

// numbersOpenedBelow returns the number after all that a branch's checkpoint and its opened batches have used.
func numbersOpenedBelow(br *proof.Branch) uint64 {
	below := br.Checkpoint.FirstSeq
	for _, b := range br.Batches {
		if b.Opens() {
			below = max(below, b.NextSeq())
		}
	}
	return below
}

// A ruling has all that is agreed, and that one epoch's records can be rivals of.
type ruling struct {
	epoch        *proof.SignedEpoch
	own          *proof.Branch // nil unless the epoch has an agreed checkpoint
	agreed       *proof.Agreed // likewise
	earlierBelow uint64        // agreed records of earlier epochs have used the numbers below this one
}

func (r *ruling) rulesOutCheckpoint(br *proof.Branch) bool {
	if br.Lack == proof.None {
		return false
	}
	c := br.Checkpoint
	return r.own != nil || c.FirstSeq < r.earlierBelow || r.epoch.TakesNextAgreedNumbers(c, c.FirstSeq)
}

func (r *ruling) rulesOutBatch(br *proof.Branch, b *proof.Batch) bool {
	if b.Opens() {
		return false
	}
	hasRivalInEpoch := r.own != nil && r.agreed.HasRivalOf(&b.SignedHeader)
	return hasRivalInEpoch || b.FirstSeq < r.earlierBelow || r.epoch.TakesNextAgreedNumbers(br.Checkpoint, b.NextSeq())
}

// rulesOutEnd reports whether a signed end is of a chain that has an agreed rival. What it calls saved is
// then a thief's word. The numbers below agreedBelow are those of agreed records, up to this epoch's last.
func (r *ruling) rulesOutEnd(end *signedEnd, agreedBelow uint64) bool {
	if end.checkpoint.Epoch > r.epoch.Epoch {
		return end.checkpoint.FirstSeq < agreedBelow
	}
	if end.checkpoint.Epoch < r.epoch.Epoch || r.own == nil {
		return false
	}
	hasRival := func(h chain.SignedHeader) bool { return r.agreed.HasRivalOf(&h) }
	return end.hash != r.own.Hash || slices.ContainsFunc(end.headers, hasRival)
}
