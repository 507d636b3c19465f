package cluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"os/exec"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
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

// Publish hands the folder's cluster file to all ten servers.
func (c *Cluster) Publish(ctx context.Context) error {
	publish := exec.CommandContext(ctx, c.Programs.Shardwitness(), "publish", "--cluster", c.File(), "--identity", c.Investigator())
	if said, err := publish.CombinedOutput(); err != nil {
		return fmt.Errorf("publishing the cluster file: %w\n%s", err, said)
	}
	return nil
}

// RevokeStrangers makes the cluster file large, by revoking keys that nobody has. It is otherwise like Allow.
func (c *Cluster) RevokeStrangers(count int) error {
	a, err := authority.Open(c.Authority())
	if err != nil || count == 0 {
		return err
	}
	keys := make([]trust.Key, count)
	for i := range keys {
		rand.Read(keys[i][:])
	}
	c.Trust, err = a.Revoke(keys...)
	if err != nil {
		return err
	}
	return durable.WriteFile(durable.OS, c.File(), c.Trust.Marshal())
}
