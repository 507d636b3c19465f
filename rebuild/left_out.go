package rebuild

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// LeftOutUpTo says how far back the lists of Hosts, SomeHosts and HostNames have been complete. Servers stop listing a life
// some time after all of it has expired (R33), and this is the latest date up to which such a life may have recorded.
// It is zero if no life was left out, or no list was made yet. A rebuild that names the host still shows its cut.
func (v *Investigator) LeftOutUpTo() time.Time { return v.gatherer().LeftOutUpTo() }

// isAmongLeftOut reports whether a purge is as old as the expired lives that the lists leave out. An order stays
// in the cluster file for ever, but from then on it adds no life to a list: whoever reads that far back is told of those.
func (v *Investigator) isAmongLeftOut(order trust.Purge) bool {
	return !order.Ordered.After(v.LeftOutUpTo())
}
