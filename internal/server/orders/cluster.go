package orders

import (
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Cluster returns the cluster file that is in force.
func (k *Keeper) Cluster() *trust.Cluster { return k.policy.Load().known.Own }

// Known returns that file, and those of other branches that the server has been shown (R34).
func (k *Keeper) Known() trust.Known { return k.policy.Load().known }

// readClusterFiles chooses between the given file and the folder's copy, so that an old file cannot undo a revocation.
func (k *Keeper) readClusterFiles(given *trust.Cluster) {
	kept, _ := k.clusterFile.Read()          // a new folder has none
	keptBranches, _ := k.branchesFile.Read() // most servers have none
	known := withKeptBranches(trust.Resume(given, kept), keptBranches)
	k.policy.Store(&policy{known: known})
	k.clusterFile.Expect(known.Own.Marshal)
	if known.Own.Supersedes(given) {
		k.log.Warn("using a newer cluster file than the one given", "given", given.Version, "newer", known.Own.Version)
	}
	if len(known.Others) > 0 {
		k.branchesFile.Expect(branches(known.Others).marshal)
	}
	for _, other := range known.Others {
		identity.WarnOfOtherBranch(k.log, other, known.Own)
	}
}

// Adopt takes in a signed cluster file. It comes into force only if it supersedes the one that is (R34).
// The copy is written first, so that a crash does not undo a revocation that was in force.
func (k *Keeper) Adopt(cluster *trust.Cluster) {
	k.adopting.Lock()
	defer k.adopting.Unlock()
	if k.Known().Includes(cluster.Digest()) {
		return
	}
	defer k.notePurgesOfWhatIsHeld()
	previous := k.Cluster()
	known := k.Known().With(cluster)
	if known.Own == previous {
		k.warnIfUnsaved(k.branchesFile.Write(branches(known.Others).marshal))
		k.policy.Store(&policy{known: known, holds: k.Holds()})
		identity.WarnOfOtherBranch(k.log, cluster, previous)
		return
	}
	k.warnIfUnsaved(k.clusterFile.Write(cluster.Marshal))
	// The file may release a hold whose place a quiet one takes, which only a peer has so far.
	k.server.Repairer.OutdatePeersFiles()
	k.policy.Store(&policy{known: known, holds: k.Holds()})
	k.carryOutPurges(k.purgesUnder(previous), cluster)
	k.log.Info("new cluster file", "version", cluster.Version)
	k.server.AfterNewCluster(cluster)
}

// KeepClusterFile fails unless the file that is in force would outlast a crash. A full server obeys a file that
// it cannot write, since a purge is how it gets room. But nobody may then be told that it has a hold or a revocation.
func (k *Keeper) KeepClusterFile() error {
	k.adopting.Lock()
	defer k.adopting.Unlock()
	return k.clusterFile.Restore()
}

// branches are the cluster files that the server has refused. It keeps them, since their revocations count
// too (R34), and no peer would show them again. Those that a join has included are passed over at the next start.
type branches []*trust.Cluster

func (others branches) marshal() (file []byte) {
	for _, other := range others {
		file = codec.Bytes(file, other.Marshal())
	}
	return file
}

// withKeptBranches adds the signed files among the kept branches. None of
// them comes into force: they were refused once, and the copy that showed why may be lost.
func withKeptBranches(known trust.Known, kept []byte) trust.Known {
	r := codec.NewReader(kept)
	for r.Len() > 0 && r.Err() == nil {
		other, err := known.Parse(r.Bytes(len(kept)))
		if err == nil {
			known.Others = append(known.Others, other)
		}
	}
	return known
}
