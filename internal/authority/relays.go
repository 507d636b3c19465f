package authority

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A RelaySpec describes a relay in the same terms as a server. Its name is the one in its request.
type RelaySpec = ServerSpec

// AddRelays lists relays in the cluster file. One that is listed already, with the same
// key, gets the given address and site, and is no longer drained.
func (a *Authority) AddRelays(specs ...RelaySpec) (*trust.Cluster, error) {
	for _, s := range specs {
		if err := errors.Join(checkRequest(s.Request, identity.Relay), checkAddress(s.Address)); err != nil {
			return nil, fmt.Errorf("relay %s: %w", s.Request.Name, err)
		}
	}
	return a.amendRelays(func(c *trust.Cluster) error {
		for _, s := range specs {
			relay := trust.Relay{Name: s.Request.Name, Address: s.Address, Site: s.Site, Key: s.Request.Link}
			i, err := findRelay(c, relay.Name)
			switch {
			case err != nil:
				c.Relays = append(c.Relays, relay)
			case c.Relays[i].Key == relay.Key:
				c.Relays[i] = relay
			default:
				return fmt.Errorf("relay %s is listed with another key: revoke it first, or choose another name", relay.Name)
			}
		}
		return nil
	})
}

// DrainRelays tells hosts to stop using the named relays. Servers go on serving them.
func (a *Authority) DrainRelays(names ...string) (*trust.Cluster, error) {
	return a.amendRelays(func(c *trust.Cluster) error {
		for _, name := range names {
			i, err := findRelay(c, name)
			if err != nil {
				return err
			}
			c.Relays[i].Drained = true
		}
		return nil
	})
}

// RevokeRelays takes the named relays out of the cluster file, and revokes their keys.
// The revocation keeps a file that joins two branches from bringing them back (R34).
func (a *Authority) RevokeRelays(names ...string) (*trust.Cluster, error) {
	return a.amendForBreach(func(c *trust.Cluster) error {
		if err := a.checkKnowsListedKeys(c); err != nil {
			return err
		}
		for _, name := range names {
			i, err := findRelay(c, name)
			if err != nil {
				return err
			}
			c.Revoked = append(c.Revoked, c.Relays[i].Key)
			c.Relays = slices.Delete(c.Relays, i, i+1)
		}
		return nil
	})
}

// amendRelays signs a new version only if change has made a difference to the relays.
func (a *Authority) amendRelays(change func(next *trust.Cluster) error) (*trust.Cluster, error) {
	return a.amend(func(c *trust.Cluster) error {
		before := slices.Clone(c.Relays)
		if err := change(c); err != nil {
			return err
		}
		if slices.Equal(before, c.Relays) {
			return errUnchanged
		}
		return nil
	})
}

func findRelay(c *trust.Cluster, name string) (int, error) {
	i := slices.IndexFunc(c.Relays, func(r trust.Relay) bool { return r.Name == name })
	if i < 0 {
		return 0, fmt.Errorf("the cluster file lists no relay named %q", name)
	}
	return i, nil
}
