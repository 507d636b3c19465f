package conflict

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file says where a server has to look for a part's rivals in other epochs.
//
// Numbers never go back within one chain. So if the nearest epoch on one side has no
// rival, no epoch that is in one unbroken chain with it has. But repair may have brought
// in a thief's epoch between the part and its rival, so other stretches need a look.

// EarlierSuspect returns the highest epoch below cleared that may hold a rival to a
// part. Cleared is an epoch before the part's own, in which there is none.
func EarlierSuspect(stretches []chain.Stretch, cleared uint32, part Part) (epoch uint32, found bool) {
	for _, stretch := range slices.Backward(stretches) {
		if isOneChainWith(stretch, cleared) || stretch.Epochs.First >= cleared {
			continue
		}
		if stretch.NextSeq > part.NextSeq {
			return min(stretch.Epochs.Last, cleared-1), true
		}
	}
	return 0, false
}

// LaterSuspect returns the lowest epoch above cleared that may hold a rival to a part.
// Cleared is an epoch after the part's own, in which there is none.
func LaterSuspect(stretches []chain.Stretch, cleared uint32, part Part) (epoch uint32, found bool) {
	for _, stretch := range stretches {
		if isOneChainWith(stretch, cleared) || stretch.Epochs.Last <= cleared {
			continue
		}
		if stretch.FirstSeq < part.NextSeq {
			return max(stretch.Epochs.First, cleared+1), true
		}
	}
	return 0, false
}

func isOneChainWith(stretch chain.Stretch, epoch uint32) bool {
	return stretch.Whole && stretch.Epochs.Has(epoch)
}
