package proof

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

var errSuccessor = errors.New("a checkpoint's successor does not follow it, or was not saved")

// A successor is a saved checkpoint of the very next epoch, which names a branch as
// the one before it.
//
// It shows that no batch of that branch which takes its numbers was saved before the checkpoint
// was signed: an honest server refuses whichever of the two comes second (R9), and any two sets of
// seven receipts have an honest server in common. Only the nearest epoch is certain to
// have been compared, so a checkpoint further on shows nothing.
//
// Such a batch may have been saved afterwards, since a thief can count a receipt from a disk that has
// been replaced (R36). Only the host's receipts file tells whose a successor is: the one that it descends from is the heir.
//
// An awaited heir is the one kind without receipts. Servers that are away could still supply them, and until then it proves nothing.
type successor struct {
	checkpoint *chain.Checkpoint
	receipts   []chain.Receipt
	role       role
}

// A role says what the receipts file makes of a successor.
type role uint8

const (
	notHeir role = iota
	savedHeir
	awaitedHeir
)

// Heir returns the checkpoint after br from which the host's receipts file descends, if that matters.
// The batch that it names as the last of br was saved, and so were all before that one.
func (br *Branch) Heir() *chain.Checkpoint {
	if br.successor == nil || br.successor.role != savedHeir {
		return nil
	}
	return br.successor.checkpoint
}

// NameHeir takes the checkpoint of the next epoch from which the host's receipts file descends. It counts
// only with receipts of its own, since the file may be a thief's, who can make up where he descends from.
//
// He can also save a checkpoint, even a marked one, that descends from an unmarked rival. So an unmarked
// branch has an heir only if the investigator trusts the file.
func (e *SignedEpoch) NameHeir(heir *Branch, isTrusted bool) {
	for _, br := range e.Branches {
		mayHaveHeir := isTrusted || br.Checkpoint.Marked
		if mayHaveHeir && br.isFollowedBy(heir.Checkpoint) && heir.Receipts.Saved() {
			br.successor = &successor{checkpoint: heir.Checkpoint, receipts: heir.Receipts.goodSet(), role: savedHeir}
		}
	}
}

// AwaitHeir is NameHeir for a checkpoint whose receipts may yet come. It takes the place of no successor that starts as low.
func (e *SignedEpoch) AwaitHeir(heir *Branch) {
	for _, br := range e.Branches {
		if br.Heir() == nil && br.isLowestRunInto(heir) {
			br.successor = &successor{checkpoint: heir.Checkpoint, role: awaitedHeir}
		}
	}
}

// RunsIntoAwaitedHeir reports whether b will be overruled if the receipts that are awaited come.
// The batch must have opened. If it is marked it is then agreed, and no such receipts exist.
func (br *Branch) RunsIntoAwaitedHeir(b *Batch) bool {
	hasAwaitedHeir := br.successor != nil && br.successor.role == awaitedHeir
	return hasAwaitedHeir && !br.Checkpoint.Marked && takesNumbersOf(b, br.successor.checkpoint)
}

// HasRivals reports whether e has two checkpoints, two batches at one position, or a batch
// that runs into next, which may be nil. With an honest host it has none.
func (e *SignedEpoch) HasRivals(next *SignedEpoch) bool {
	if len(e.Branches) > 1 || next != nil && e.RunsInto(next) {
		return true
	}
	return slices.ContainsFunc(e.Branches, (*Branch).hasRivalBatches)
}

func (br *Branch) hasRivalBatches() bool {
	for i := 1; i < len(br.Batches); i++ {
		if br.Batches[i].Index == br.Batches[i-1].Index {
			return true
		}
	}
	return false
}

// RunsIntoSuccessor reports whether b takes numbers from br's successor. It then cannot win by coming first (R21).
//
// After a crash an epoch has no close, so a copy of the host's memory can add to it at
// any time. Without this rule, that would displace all that the host has saved since.
//
// An unmarked successor counts for nothing against a batch that is agreed, since its receipts must be stale.
func (br *Branch) RunsIntoSuccessor(b *Batch) bool {
	if br.successor == nil || br.successor.role == awaitedHeir {
		return false
	}
	next := br.successor.checkpoint
	isAgreedAgainstIt := br.Checkpoint.Marked && b.Opens() && !next.Marked
	return takesNumbersOf(b, next) && !isAgreedAgainstIt
}

// StartOfFork returns the first number of a fork whose lowest batch is b. A successor that b runs
// into is one more branch of it, and may start lower: a thief chooses which of his batches are shown.
func (br *Branch) StartOfFork(b *Batch) uint64 {
	if br.RunsIntoSuccessor(b) {
		return min(b.FirstSeq, br.successor.checkpoint.FirstSeq)
	}
	return b.FirstSeq
}

// Overrules reports whether b runs into br's successor, and is known not to have been saved.
//
// That is so if the successor is the host's own, if it is agreed and b is not, or if b fails the checks that
// a saved batch always passes. Otherwise the successor may be a thief's, with a stale receipt, and b the host's.
func (br *Branch) Overrules(b *Batch) bool {
	if !br.RunsIntoSuccessor(b) {
		return false
	}
	isAgreedAgainst := br.successor.checkpoint.Marked && !br.Checkpoint.Marked
	mayHaveBeenSaved := b.Passed() || b.Lack == Awaited
	return br.successor.role == savedHeir || isAgreedAgainst || !mayHaveBeenSaved
}

func takesNumbersOf(b *Batch, c *chain.Checkpoint) bool {
	return b.NextSeq() > c.FirstSeq
}

// isFollowedBy reports whether c comes right after br. A thief could name an older
// cluster file in it, to have its receipts count under keys that were stolen and retired.
func (br *Branch) isFollowedBy(c *chain.Checkpoint) bool {
	isNext := c.Epoch == br.Checkpoint.Epoch+1 && c.PrevCheckpoint == br.Hash
	return isNext && c.ReceiptVersion() >= br.Checkpoint.ReceiptVersion()
}

// RunsInto reports whether a batch of e takes numbers from a checkpoint of next that follows
// it. With an honest host none does. Otherwise next's receipts decide whose the numbers are.
func (e *SignedEpoch) RunsInto(next *SignedEpoch) bool {
	for _, br := range e.Branches {
		if slices.ContainsFunc(next.Branches, br.runsInto) {
			return true
		}
	}
	return false
}

func (br *Branch) runsInto(later *Branch) bool {
	overlaps := func(b *Batch) bool { return takesNumbersOf(b, later.Checkpoint) }
	return slices.ContainsFunc(br.Batches, overlaps) && br.isFollowedBy(later.Checkpoint)
}

// FindSuccessors gives e's checkpoints their successors in next, where those matter.
func (e *SignedEpoch) FindSuccessors(next *SignedEpoch) {
	e.noteContested(next)
	for _, br := range e.Branches {
		br.findSuccessor(next)
	}
}

// noteContested sets ContestedFrom. With an honest host no batch runs into anything, and no receipts are checked.
func (e *SignedEpoch) noteContested(next *SignedEpoch) {
	e.ContestedFrom = 0
	for _, later := range next.Branches {
		runsIntoIt := func(br *Branch) bool { return !br.Checkpoint.Marked && br.runsInto(later) }
		contests := later.Lack == None && slices.ContainsFunc(e.Branches, runsIntoIt) && !later.Receipts.Saved()
		startsLower := e.ContestedFrom == 0 || later.Checkpoint.FirstSeq < e.ContestedFrom
		if contests && startsLower {
			e.ContestedFrom = later.Checkpoint.FirstSeq
		}
	}
}

// findSuccessor looks in the next epoch for a successor that one of br's batches runs into. With an honest host
// there is none, and no receipts are checked. Any of several may be the host's, so it takes the one that starts lowest.
func (br *Branch) findSuccessor(next *SignedEpoch) {
	if br.Heir() != nil {
		return
	}
	for _, later := range next.Branches {
		if br.isLowestRunInto(later) && later.Receipts.Saved() {
			br.successor = &successor{checkpoint: later.Checkpoint, receipts: later.Receipts.goodSet()}
		}
	}
}

// isLowestRunInto reports whether a batch of br runs into later, and that starts below br's successor so far.
func (br *Branch) isLowestRunInto(later *Branch) bool {
	startsLower := br.successor == nil || later.Checkpoint.FirstSeq < br.successor.checkpoint.FirstSeq
	return startsLower && br.runsInto(later)
}

// append appends the encoding of s, which may be nil.
func (s *successor) append(b []byte) []byte {
	if s == nil {
		return codec.Bytes(b, "")
	}
	b = codec.Bytes(b, s.checkpoint.Append(nil))
	return append(chain.AppendReceipts(b, s.receipts), byte(s.role))
}

// readSuccessor decodes br's successor, if it has one, and proves it again.
func (p *Prover) readSuccessor(r *codec.Reader, br *Branch) (*successor, error) {
	encoded := r.Bytes(chain.MaxCheckpoint)
	if len(encoded) == 0 {
		return nil, nil
	}
	checkpoint, err := chain.ParseCheckpoint(encoded)
	if err != nil {
		return nil, err
	}
	if !p.verify(checkpoint) {
		return nil, chain.ErrCheckpointSignature
	}
	receipts := chain.ReadReceipts(r)
	role := role(r.U8(uint8(awaitedHeir)))
	_, saved := chain.Saved(p.Cluster, checkpoint.ReceiptVersion(), checkpoint.Hash(), receipts)
	lacksReceipts := !saved && role != awaitedHeir
	if lacksReceipts || !br.isFollowedBy(checkpoint) {
		return nil, errSuccessor
	}
	return &successor{checkpoint: checkpoint, receipts: receipts, role: role}, nil
}
