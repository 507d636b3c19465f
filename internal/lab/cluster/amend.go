package cluster

import (
	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/trust"
)

// Allow sets allowances in a new version of the cluster file. Servers and
// emitters that start afterwards read it. Those that are running get it only
// from 'shardwitness publish'. No other call may be under way.
func (c *Cluster) Allow(allowances ...trust.Allowance) error {
	a, err := authority.Open(c.Authority())
	if err != nil {
		return err
	}
	for _, allowance := range allowances {
		c.Trust, err = a.Allow(allowance)
		if err != nil {
			return err
		}
	}
	return durable.WriteFile(durable.OS, c.File(), c.Trust.Marshal())
}
