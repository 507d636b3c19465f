package expiry

import (
	"crypto/sha256"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is for a hold that takes the place of one of the other kind (R33). Sealed holds and cluster files
// travel apart, and no server may get the release of the old hold before it has the new one.

// AwaitFile makes a release depend on a cluster file. The digest stands where a hold has its purges, so earlier releases can read it.
func (h *SealedHold) AwaitFile(cluster *trust.Cluster) { h.Purges = []trust.Digest{cluster.Digest()} }

// AwaitsLaterFile reports whether h is a release that counts only with a cluster file which this one does not include.
func (h *SealedHold) AwaitsLaterFile(cluster *trust.Cluster) bool {
	return h.IsReleased && len(h.Purges) > 0 && !cluster.Includes(h.Purges[0])
}

// Precede notes that some version of the cluster file releases a hold, whose place h may take.
func (h *SealedHold) Precede(version uint32) { h.pass(nameOfVersion(version)) }

// PrecedesAny reports whether the servers need h before they go from one version of the cluster file to another.
func (h *SealedHold) PrecedesAny(from, to uint32) bool {
	for version := to; version > from; version-- {
		if h.passes(nameOfVersion(version)) {
			return true
		}
	}
	return false
}

func nameOfVersion(version uint32) trust.Digest {
	return sha256.Sum256(codec.U32([]byte("shardwitness/2 passed release\x00"), version))
}
