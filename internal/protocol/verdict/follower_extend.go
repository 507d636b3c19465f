package verdict

import (
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// This file lets a follower go on without a rebuild, for as long as a life is one unbroken chain (R55).

// An anchor is the epoch at whose checkpoint a follower begins without a rebuild.
type anchor struct {
	epoch uint32
	// end was held by the servers when the follower began. What follows it is new, whatever time it claims.
	end chain.Position
}

// Anchor lets Extend tell what a rebuild of the parameters' window would, if one epoch is enough to begin with.
// That is the mark's, or the first if the window has no start, or else that of the end which the servers claim.
func (f *Follower) Anchor(params Parameters, end chain.Position) {
	f.anchor = anchor{epoch: max(f.mark.Epoch, 1), end: end}
	if params.timeWindow().HasSince {
		f.anchor.epoch = end.Epoch
	}
	options := Options{Follower: f, SkipWitnessed: true}
	f.tip = newLifeFold(&params, options, &outcome{findings: newFindings()}, params.OnlyLife, attestation{})
}

// mayBeginWith reports whether nothing before an agreed checkpoint is to be told, or has a say in what follows.
func (l *lifeFold) mayBeginWith(br *proof.Branch) bool {
	c := br.Checkpoint
	switch {
	case c.Epoch == 1:
		return l.place.isParentOfCheckpoint(c) && c.FirstSeq == 1
	case c.ReceiptVersion() < l.params.Cluster.Version:
		return false // only earlier epochs show whether retired keys still count (R21)
	case !l.params.timeWindow().HasSince:
		return c.FirstSeq <= l.window.From
	}
	// A thief can backdate a checkpoint, and cannot have servers sign for it earlier (R23).
	witnessedAt, isSaved := br.Receipts.WitnessedTime()
	return c.Time < l.window.Since && isSaved && recording.Anchors(witnessedAt, l.window.Since)
}

// leaveWindow follows each extension. Once the first place is found, the fold goes on without a start in time.
func (f *Follower) leaveWindow() {
	if l := f.tip; l.window.Since != math.MinInt64 && l.edges.entered {
		f.keepTip(l)
	}
}

// A Tip says where a life goes on.
type Tip struct {
	chain.Position            // of the next checkpoint or batch, unless the host has crashed
	Checkpoint     chain.Hash // of that batch's epoch
}

// Tip returns where Extend can go on. If it cannot, only a rebuild can.
func (f *Follower) Tip() (_ Tip, canExtend bool) {
	if f.tip == nil || f.hole != nil {
		return Tip{}, false
	}
	p := &f.tip.place
	if p.isAtStart() {
		return Tip{Position: chain.Position{Epoch: f.anchor.epoch}}, true
	}
	if p.end != chain.More {
		return Tip{Position: chain.Position{Epoch: p.position.Epoch + 1}}, true
	}
	return Tip{Position: chain.Position{Epoch: p.position.Epoch, Index: p.position.Index + 1}, Checkpoint: p.checkpoint}, true
}

// Extend takes a reading of the tip's epoch from the tip on, and folds in what continues the chain without a break.
//
// That needs no statement, and no seven servers. A marked record that opens was agreed, and has no saved rival (R21).
// It names the place as its parent, so nothing lies between. Four servers serve it, so its enrollment counts (R51).
// All else is left for a rebuild.
func (f *Follower) Extend(e *proof.SignedEpoch) error {
	l := f.tip
	tip, _ := f.Tip()
	agreed := e.AgreedBranch()
	if agreed == nil || e.Epoch != tip.Epoch {
		return nil
	}
	if !l.isContinuedBy(agreed, tip) {
		f.tip = nil
		return nil
	}
	next := l.place
	if tip.Index == 0 {
		next = place{position: tip.Position, tips: []chain.Hash{agreed.Hash}, next: agreed.Checkpoint.FirstSeq}
	}
	br := *agreed
	br.Batches = unbrokenChain(next, agreed.Batches)
	piece := *e
	piece.Branches = []*proof.Branch{&br}
	var err error
	if tip.Index == 0 {
		err = l.take(&piece)
	} else if len(br.Batches) > 0 {
		err = l.takeMore(&piece, &br)
	}
	if err != nil {
		return err
	}
	f.leaveWindow()
	return nil
}

func (l *lifeFold) isContinuedBy(br *proof.Branch, tip Tip) bool {
	if tip.Index > 0 {
		return br.Hash == tip.Checkpoint
	}
	if l.place.isAtStart() {
		return l.mayBeginWith(br)
	}
	c := br.Checkpoint
	return l.place.isParentOfCheckpoint(c) && c.FirstSeq == l.place.next && c.Enrollment.Digest() == l.record.enrollment.Digest()
}

// unbrokenChain returns the sound batches that follow a place one by one, each as the only one that opens at its index.
func unbrokenChain(at place, batches []*proof.Batch) (unbroken []*proof.Batch) {
	opened := slices.DeleteFunc(slices.Clone(batches), func(b *proof.Batch) bool { return !b.Opens() })
	for len(opened) > 0 && at.end == chain.More {
		b := opened[0]
		if len(firstRivals(opened)) > 1 || !b.Sound || !at.isParentOfBatch(b) || b.FirstSeq != at.next {
			break
		}
		unbroken = append(unbroken, b)
		at = place{position: chain.Position{Index: b.Index}, tips: []chain.Hash{b.Fingerprint}, next: b.NextSeq(), end: b.Contents.End}
		opened = opened[1:]
	}
	return unbroken
}

// takeMore is take for further batches of the epoch that has the place. They may bring the receipts of its checkpoint.
func (l *lifeFold) takeMore(e *proof.SignedEpoch, br *proof.Branch) error {
	for _, rejection := range e.Rejected {
		l.reportRejected(rejection)
	}
	if l.record.lastReceipts != nil {
		br.Receipts = l.record.lastReceipts
	} else {
		dropRetiredKeys(e, l.version)
		l.record.lastReceipts = br.Receipts
		l.reportIfAhead(e, br)
	}
	return l.takeBatches(e, br)
}
