package lanes

import "sync/atomic"

// A way says what compresses the blocks.
type way int32

const (
	inTurns way = iota // crypto/sha256
	inPairs            // two states in the processor's SHA unit
)

var chosenWay atomic.Int32

// UseAssembly has this process compress two messages at once in this package's own assembly, if the
// processor has the instructions. That makes a share cheaper for a server (journal/cheap-gains.md, journal/intake-cost.md).
//
// Only servers and relays call it. Hosts and readers keep to crypto/sha256, so no proof rests on the
// assembly: if its sums were wrong, the hosts' tickets would be refused.
func UseAssembly() { chosenWay.Store(int32(bestWay())) }
