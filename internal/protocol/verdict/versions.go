package verdict

import (
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// A receipt counts under any key that its server has had since the version of the
// cluster file that the checkpoint names (R3). But a thief on the host chooses that
// version. By naming the first, they could use every key that was ever stolen and
// retired to make a rival look saved, or to date an epoch as they like.
//
// So the version never goes back within a life (R21): receipts are checked under the
// highest that an accepted checkpoint has named. A thief cannot reach behind the
// last checkpoint that the honest host signed. An honest host loses nothing, since
// it counts only receipts under the keys of the newest version that it knows.

// dropRetiredKeys has the receipts of an epoch's checkpoints checked under the life's version.
func dropRetiredKeys(e *proof.SignedEpoch, version uint32) {
	for _, br := range e.Branches {
		br.Receipts = br.Receipts.FromVersion(version)
	}
}

// takeFirstVersion takes the first epoch that is read of a life.
//
// A rebuild of a window may begin in the middle. It has then made sure that no earlier checkpoint
// retires a key which counts under this epoch's version. So that version stands for all of theirs,
// whether or not the epoch is accepted: a thief could have it rejected by a forged receipts file.
func (l *lifeFold) takeFirstVersion(e *proof.SignedEpoch) {
	hasLeftEdge := l.window.From > 0 || l.params.timeWindow().HasSince
	if !hasLeftEdge {
		return
	}
	lowest := uint32(math.MaxUint32)
	for _, br := range e.Branches {
		lowest = min(lowest, br.Checkpoint.ReceiptVersion())
	}
	l.raiseVersion(lowest)
}

// raiseVersion takes the version that an accepted checkpoint names. The host's last
// receipts come from its disk, where the thief was, so they are held to it too.
func (l *lifeFold) raiseVersion(version uint32) {
	if version <= l.version {
		return
	}
	l.version = version
	l.lastSaved = slices.DeleteFunc(l.lastSaved, func(saved *chain.LastSaved) bool {
		if saved.Checkpoint.ReceiptVersion() >= version {
			return false
		}
		return !saved.IsSavedFrom(l.params.Cluster, version)
	})
}
