package rebuild

import "time"

// LeftOutUpTo says how far back the lists of Hosts, SomeHosts and HostNames have been complete. Servers stop listing a life
// some time after all of it has expired (R33), and this is the latest date up to which such a life may have recorded.
// It is zero if no life was left out, or no list was made yet. A rebuild that names the host still shows its cut.
func (v *Investigator) LeftOutUpTo() time.Time { return v.gatherer().LeftOutUpTo() }
