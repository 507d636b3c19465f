package rebuild

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file finds what dates an exhibited epoch (R42). A rebuild reads the epoch after its last entry
// anyway, to prove its edge. An epoch that gets no sequel is dated only by the servers' words.

// An undatedEpoch waits for the next epoch of its life.
type undatedEpoch struct {
	epoch   *exhibit.Epoch
	headers map[chain.Hash]chain.Header // by fingerprint: all that are signed after its first exhibited batch
}

func newUndatedEpoch(epoch *exhibit.Epoch, branch *proof.Branch, first *proof.Batch) *undatedEpoch {
	u := &undatedEpoch{epoch: epoch, headers: map[chain.Hash]chain.Header{}}
	for _, b := range branch.Batches {
		if b.Index > first.Index {
			u.headers[b.Fingerprint] = b.Header
		}
	}
	return u
}

// sequelUpTo returns nil if next has no saved checkpoint, or if a header on the way to that is missing.
func (u *undatedEpoch) sequelUpTo(next *proof.SignedEpoch) *exhibit.Sequel {
	branch := next.AgreedBranch()
	if branch == nil || !branch.Receipts.Saved() {
		return nil
	}
	s := &exhibit.Sequel{Checkpoint: branch.Checkpoint, Receipts: branch.Receipts.Saving()}
	for at := s.Checkpoint.PrevBatch; at != u.epoch.Batches[0].Fingerprint; {
		header, isKnown := u.headers[at]
		if !isKnown {
			return nil
		}
		s.Headers = append(s.Headers, header)
		at = header.Prev
	}
	slices.Reverse(s.Headers)
	return s
}

// dropPartialSequels leaves out each sequel that misses one of its epoch's batches, which a verifier would refuse.
func dropPartialSequels(epochs []*exhibit.Epoch) {
	for _, epoch := range epochs {
		if epoch.Sequel != nil && !epoch.Sequel.LeadsOnFrom(epoch.Batches) {
			epoch.Sequel = nil
		}
	}
}
