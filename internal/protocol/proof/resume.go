package proof

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file lets a reader take an epoch a few batches at a time, while its host is writing it.

// An Unlocked is a verified checkpoint with its secret. It spares a later assembly the signatures,
// the key shares, and the steps of the ratchets up to where the last one has ended.
type Unlocked struct {
	Checkpoint *chain.Checkpoint
	Hash       chain.Hash
	branch     openBranch
}

// Unlocked returns the checkpoint with some hash, for the batches from an index on, or nil if its secret has not come.
// What was given to AddCheckpoint must last as long as the result.
func (a *Assembly) Unlocked(hash chain.Hash, from uint32) *Unlocked {
	br := a.findBranch(hash)
	if br == nil || br.opener == nil {
		return nil
	}
	br.opener.ForgetBefore(max(from, 1))
	kept := openBranch{
		Branch:   Branch{Checkpoint: br.Checkpoint, Hash: br.Hash, Secret: br.Secret},
		encoded:  br.encoded,
		opener:   br.opener,
		unlocked: true,
	}
	return &Unlocked{Checkpoint: br.Checkpoint, Hash: br.Hash, branch: kept}
}

// AddUnlocked takes the place of the servers' checkpoints and key shares. It comes before anything else is added.
func (a *Assembly) AddUnlocked(u *Unlocked) { a.branches = append(a.branches, new(u.branch)) }

// HasOpened reports whether a checkpoint's secret has come, and a batch has been decoded at each of the assembly's
// indexes up to the given one, or up to the epoch's close. It says whether to ask for more, and proves nothing.
func (a *Assembly) HasOpened(last uint32) bool {
	isUnlocked := false
	for _, br := range a.branches {
		isUnlocked = isUnlocked || br.unlocked
	}
	for index := max(a.indexes.First, 1); index <= last; index++ {
		c := a.decodedAt(index)
		if c == nil {
			return false
		}
		if c.End != chain.More {
			break
		}
	}
	return isUnlocked
}

func (a *Assembly) decodedAt(index uint32) *candidate {
	if int(index) >= len(a.byIndex) {
		return nil
	}
	c := a.byIndex[index]
	for c != nil && !c.decoded {
		c = c.nextRival
	}
	return c
}

// Suppliers returns the servers that have offered a share of each batch that HasOpened goes by.
func (a *Assembly) Suppliers(last uint32) disperse.Set {
	suppliers := disperse.Everyone
	for index := max(a.indexes.First, 1); index <= last && a.decodedAt(index) != nil; index++ {
		suppliers &= a.decodedAt(index).offered
	}
	return suppliers
}
