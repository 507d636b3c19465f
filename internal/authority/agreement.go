package authority

import "github.com/shardwitness/shardwitness/internal/protocol/trust"

// SwitchToAgreement signs the cluster file from which on servers agree before they store (R37).
// Nothing switches it off again.
func (a *Authority) SwitchToAgreement() (*trust.Cluster, error) {
	return a.amendForBreach(func(c *trust.Cluster) error {
		if c.Agreement {
			return errUnchanged
		}
		c.SwitchToAgreement()
		return nil
	})
}
