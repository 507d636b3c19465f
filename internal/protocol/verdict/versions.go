package verdict

import (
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

// raiseVersion takes the version that an accepted checkpoint names. The host's last
// receipts come from its disk, where the thief was, so they are held to it too.
func (l *lifeFold) raiseVersion(version uint32) {
	if version <= l.version {
		return
	}
	l.version = version
	l.lastSaved = slices.DeleteFunc(l.lastSaved, func(saved *chain.LastSaved) bool {
		if saved.Checkpoint.ClusterVersion >= version {
			return false
		}
		_, stillSaved := chain.Saved(l.params.Cluster, version, saved.Header.Fingerprint, saved.Receipts)
		return !stillSaved
	})
}
