package trust

import "slices"

// Agreement is switched on once (R37). No file that lacks the switch supersedes one that has it, and
// a join has it if either branch does. A release that knows no agreement refuses a file that has it.

// SwitchToAgreement turns agreement on in a successor that is not yet signed.
//
// The file counts as one that changes keys, so a host that does not have it counts no receipt (R30).
// So a receipt shows whether it is from before the switch.
func (c *Cluster) SwitchToAgreement() {
	c.Agreement = true
	c.KeysFrom = Digest{}
}

// Agreement reports whether any known file has agreement on. A server goes by this and not by its own
// file, which may come from an authority that was restored from a backup and has forgotten the switch.
func (k Known) Agreement() bool {
	hasIt := func(c *Cluster) bool { return c.Agreement }
	return hasIt(k.Own) || slices.ContainsFunc(k.Others, hasIt)
}
