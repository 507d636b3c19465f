package authority

import (
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// CheckPurge says why Purge would refuse an order, if it would. It signs nothing.
func (a *Authority) CheckPurge(order trust.Purge) error {
	c, err := a.Cluster()
	if err != nil {
		return err
	}
	return a.checkPurge(c, order)
}

// Purge orders the servers to drop a revoked life from an epoch on (R27). A life
// that is purged already can be purged from an earlier epoch, and never from a later one.
func (a *Authority) Purge(order trust.Purge) (*trust.Cluster, error) {
	return a.amend(func(c *trust.Cluster) error {
		if err := a.checkPurge(c, order); err != nil {
			return err
		}
		earlier, found := c.PurgeOf(order.Host, order.Life)
		switch {
		case !found:
			c.Purges = append(c.Purges, order)
		case earlier.FromEpoch == order.FromEpoch:
			return errUnchanged
		default:
			c.Purges[slices.Index(c.Purges, earlier)] = order
		}
		return nil
	})
}

func (a *Authority) checkPurge(c *trust.Cluster, order trust.Purge) error {
	if err := order.Check(); err != nil {
		return err
	}
	keys, err := a.Find(identity.Host, order.Host, order.Life)
	if err != nil {
		return err
	}
	// A life that may still write would be given receipts for what the servers drop.
	if !c.IsRevoked(keys[0]) {
		return fmt.Errorf("life %d of %s is not revoked, and only a revoked life can be purged: run 'shardwitness revoke' first", order.Life, order.Host)
	}

	// The hold's period makes no difference. A hold keeps all that comes after it
	// too (R14), and a purge takes the end of a life.
	for _, hold := range c.Holds {
		if hold.Covers(order.Host) {
			return fmt.Errorf("the legal hold %s covers %s, so nothing of it can be purged until that is released", hold.Name, order.Host)
		}
	}

	earlier, found := c.PurgeOf(order.Host, order.Life)
	if found && earlier.FromEpoch < order.FromEpoch {
		return fmt.Errorf("life %d of %s is purged from epoch %d on already, and that cannot be taken back", order.Life, order.Host, earlier.FromEpoch)
	}
	return nil
}
