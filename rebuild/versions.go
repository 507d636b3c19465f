package rebuild

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
)

// A receipt counts under any key that its server has had since the version of the
// cluster file that the checkpoint names (R3). But a thief on the host chooses that
// version. By naming the first, they could use every key that was ever stolen and
// retired to make a rival look saved, or to date an epoch as they like.
//
// So the version never goes back within a life (R21): receipts are judged by the
// highest that an accepted checkpoint has named. A thief cannot reach behind the
// last checkpoint that the honest host signed. An honest host loses nothing, since
// it counts only receipts under the keys of the newest version that it knows.

// dropRetiredKeys has the receipts of d's checkpoints judged by the life's version.
func (l *life) dropRetiredKeys(d *judge.Dossier) {
	for _, br := range d.Branches {
		br.Witness = br.Witness.FromVersion(l.version)
	}
}

// raiseVersion takes the version that an accepted checkpoint names. The host's last
// receipts come from its disk, where the thief was, so they are held to it too.
func (l *life) raiseVersion(version uint32) {
	if version <= l.version {
		return
	}
	l.version = version
	l.lastSaved = slices.DeleteFunc(l.lastSaved, func(saved *chain.LastSaved) bool {
		if saved.Checkpoint.ClusterVersion >= version {
			return false
		}
		_, stillSaved := chain.Saved(l.cluster, version, saved.Header.Fingerprint, saved.Receipts)
		return !stillSaved
	})
}
