package authority

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Delegation is what a registrar may do (R49).
type Delegation struct {
	Hosts     []string // patterns
	Until     time.Time
	LivesADay uint32
}

// Delegate lists a registrar in the cluster file, and returns its grant, which opens no entries.
// A registrar that is listed already gets the new end and rate, and keeps its patterns beside the new ones.
func (a *Authority) Delegate(r identity.Request, d Delegation) (*trust.Cluster, *trust.Grant, error) {
	if err := checkRequest(r, identity.Investigator); err != nil {
		return nil, nil, err
	}
	c, err := a.amendForBreach(func(c *trust.Cluster) error {
		if err := a.checkMayBeRegistrar(c, r); err != nil {
			return err
		}
		return listRegistrar(c, r, d)
	})
	if err != nil {
		return nil, nil, err
	}
	listed := c.RegistrarOf(r.Link)
	grant, err := a.GrantNarrowly(r, listed.Hosts, listed.Until, trust.Narrowing{NoEntries: true})
	return c, grant, err
}

// checkMayBeRegistrar makes the checks of the grant beforehand, since a registrar's entry cannot be taken back.
func (a *Authority) checkMayBeRegistrar(c *trust.Cluster, r identity.Request) error {
	if slices.Contains(c.RevokedHolders, r.Name) {
		return fmt.Errorf("the name %s is revoked for good: make new keys under another name", r.Name)
	}
	if _, isRelay := c.RelayOf(r.Link); isRelay || serverThatHad(c, r.Link) >= 0 || r.Link == c.Authority {
		return fmt.Errorf("the key of %s is another machine's: every machine makes its own keys", r.Name)
	}
	records, err := a.readRegister()
	if err != nil {
		return err
	}
	_, err = newAdmission(c, records, identity.Investigator, Terms{}, nil).admit(r)
	return err
}

func listRegistrar(c *trust.Cluster, r identity.Request, d Delegation) error {
	if c.RegistrarOf(r.Link) == nil {
		c.Registrars = append(c.Registrars, trust.Registrar{Name: r.Name, Key: r.Link})
	}
	entry := c.RegistrarOf(r.Link)
	entry.Hosts = slices.Clone(entry.Hosts)
	for _, pattern := range d.Hosts {
		if !slices.Contains(entry.Hosts, pattern) {
			entry.Hosts = append(entry.Hosts, pattern)
			entry.Since = c.Version
		}
	}
	until := wholeSeconds(d.Until)
	if entry.Since != c.Version && entry.Until.Equal(until) && entry.LivesADay == d.LivesADay {
		return errUnchanged
	}
	entry.Until, entry.LivesADay = until, d.LivesADay
	return nil
}

// RevokeRegistrars revokes every key that is listed under some names. New keys may then take the same name.
func (a *Authority) RevokeRegistrars(names ...string) (*trust.Cluster, error) {
	return a.amendForBreach(func(c *trust.Cluster) error {
		if err := a.checkKnowsListedKeys(c); err != nil {
			return err
		}
		for _, name := range names {
			if !slices.ContainsFunc(c.Registrars, func(r trust.Registrar) bool { return r.Name == name }) {
				return fmt.Errorf("there is no registrar %s: 'shardwitness show %s' lists them", name, a.ClusterPath())
			}
		}
		before := len(c.Revoked)
		for _, r := range c.Registrars {
			if slices.Contains(names, r.Name) && !c.IsRevoked(r.Key) {
				c.Revoked = append(c.Revoked, r.Key)
			}
		}
		if len(c.Revoked) == before {
			return errUnchanged
		}
		return nil
	})
}

// Stop signs orders that close the numbers of some lives. They take no room in the cluster file.
func (a *Authority) Stop(lives []trust.LifeName, now time.Time) ([]trust.Retirement, error) {
	var orders []trust.Retirement
	for _, life := range lives {
		orders = append(orders, trust.Retirement{Host: life.Host, Life: life.Life, Date: wholeSeconds(now)})
	}
	if err := a.checkLivesMayExist(lives); err != nil {
		return nil, err
	}
	return a.SignOrders(orders)
}

// checkLivesMayExist refuses a life that is neither in the register, nor one that a registrar may have begun.
func (a *Authority) checkLivesMayExist(lives []trust.LifeName) error {
	c, err := a.Cluster()
	if err != nil {
		return err
	}
	for _, life := range lives {
		if c.IsDelegated(life.Host) {
			continue
		}
		if _, err := a.findRecords(identity.Host, life.Host, life.Life); err != nil {
			return fmt.Errorf("%w. No registrar covers that name. If this authority has forgotten the life, use 'shardwitness revoke host --forgotten'", err)
		}
	}
	return nil
}

// SignOrders signs orders of retirement (R50). The authority keeps no note of them, so a restore can undo none.
func (a *Authority) SignOrders(orders []trust.Retirement) ([]trust.Retirement, error) {
	c, err := a.Cluster()
	if err != nil {
		return nil, err
	}
	if len(orders) > 0 && !c.HasRegistrars() {
		return nil, errors.New("servers take orders only once the cluster file lists a registrar: until then, use 'shardwitness revoke host'")
	}
	orders = slices.Clone(orders)
	for i := range orders {
		if err := orders[i].Sign(c, a.key); err != nil {
			return nil, err
		}
	}
	return orders, nil
}
