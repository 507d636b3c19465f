// Package expiry has the rule by which servers agree on what may be deleted (R14).
//
// A server that finds a stream's leading epochs old enough first closes them: it promises,
// for ever, to give no receipt below the last of them. It deletes them only once six peers
// have promised the same.
package expiry

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Closings has, for each server, the epoch of one stream below which it says that it
// has closed. That is zero for a server that has not said so.
type Closings [disperse.Servers]uint32

// HighestFloor returns the highest epoch below which seven servers have closed.
//
// Any seven receipts and those seven servers have an honest server in common. It gave its
// receipt before it closed, so it then held the record, and found it old enough. So nothing
// below this epoch that is saved is young, and nothing more can be saved there.
//
// One server's own view is not enough. A thief can give it an epoch with a high number
// while the host is silent, and the host's next epochs are then saved by the others.
func (c Closings) HighestFloor() uint32 {
	slices.Sort(c[:])
	return c[disperse.Servers-disperse.Quorum]
}
