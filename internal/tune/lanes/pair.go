package lanes

import "sync/atomic"

var usesPairs atomic.Bool

// UsePairs has this process compress two messages at once in this package's own assembly, if the
// processor has the instructions. That makes a share cheaper for a server (journal/cheap-gains.md).
//
// Only a server's process calls it. Hosts and readers keep to crypto/sha256, so no proof rests on the
// assembly, and a server whose sums were wrong would refuse their tickets.
func UsePairs() { usesPairs.Store(canPair) }
