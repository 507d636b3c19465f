package orders

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// purgesUnder returns the purges of a cluster file, with those suspended that a quiet hold keeps waiting.
func (k *Keeper) purgesUnder(cluster *trust.Cluster) []trust.Purge {
	return k.Holds().Suspend(cluster.Purges)
}

// PurgesAtStart returns what the store is opened with: the purges in force, and the lives that it may not erase yet.
func (k *Keeper) PurgesAtStart() (inForce *trust.Cluster, unerased map[chain.Stream]bool) {
	purges := k.purgesUnder(k.Cluster())
	return &trust.Cluster{Purges: purges}, k.reviewErasablePurges(purges)
}

// carryOutPurges is for a new cluster file or sealed hold, and is given the purges from before that (R27).
// Offers need no check of their own, since a purge revokes its life's number.
func (k *Keeper) carryOutPurges(before []trust.Purge, cluster *trust.Cluster) {
	purges := k.purgesUnder(cluster)
	if slices.Equal(before, purges) {
		return
	}

	k.server.BeforePurging(cluster)
	k.server.Repairer.OutdatePeersFiles()
	k.server.Store.SetUnerasedPurges(k.reviewErasablePurges(purges))
	k.server.Store.SetPolicy(&trust.Cluster{Purges: purges})

	for _, order := range purges {
		if slices.Contains(before, order) || order.FromEpoch == trust.Suspended {
			continue
		}
		k.log.Warn("purging by order of the authority", "host", order.Host, "life", order.Life, "from_epoch", order.FromEpoch)
		k.server.Ledger.ForgetPurged(chain.Stream{Host: order.Host, Life: order.Life}, order.FromEpoch)
	}
}

// HasPurgedWhatIsHeld reports whether the server has obeyed a purge that a legal hold of another branch forbids (R34).
// Its peers on that branch keep those epochs, so it lacks something saved, although no comparison shows that.
func (k *Keeper) HasPurgedWhatIsHeld() bool { return k.hasPurgedWhatIsHeld.Load() }

// notePurgesOfWhatIsHeld must follow carryOutPurges after a join, since that has the server compare anew.
func (k *Keeper) notePurgesOfWhatIsHeld() {
	known := k.Known()
	k.hasPurgedWhatIsHeld.Store(slices.ContainsFunc(known.Others, known.Own.PurgesWhatIsHeldBy))
}
