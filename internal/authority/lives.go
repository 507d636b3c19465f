package authority

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A lifeCounter numbers the lives that one set of requests begins.
type lifeCounter struct {
	cluster *trust.Cluster
	terms   Terms
	last    map[string]uint32 // for each known host, the highest number that it is known to have had
}

// newLifeCounter also goes by the cluster file, which can be had back from the
// servers and so may remember lives that a restored register does not.
func newLifeCounter(c *trust.Cluster, records []Record, terms Terms) *lifeCounter {
	last := map[string]uint32{}
	for _, r := range records {
		if r.Role == identity.Host {
			last[r.Name] = max(last[r.Name], r.Life)
		}
	}
	for _, order := range c.Revocations {
		for _, life := range order.Lives {
			last[life.Host] = max(last[life.Host], life.Life)
		}
		for _, host := range order.Hosts {
			last[host] = max(last[host], order.ThroughLife)
		}
	}
	for _, order := range c.Purges {
		last[order.Host] = max(last[order.Host], order.Life)
	}
	return &lifeCounter{cluster: c, terms: terms, last: last}
}

// next returns the record of the life that a host's new keys begin. A set has one such request for a host.
func (l *lifeCounter) next(r identity.Request) (Record, error) {
	last, isKnown := l.last[r.Name]
	switch {
	case l.cluster.IsDelegated(r.Name):
		return Record{}, errDelegated(r.Name)
	case isKnown && !trust.MatchesAny(l.terms.NewLives, r.Name):
		return Record{}, fmt.Errorf("%s was enrolled before, and this request has other keys: if you know why, add --new-life %s", r.Name, r.Name)
	case last >= trust.MaxLives:
		return Record{}, fmt.Errorf("%s has had all the %d lives that a host may have: give the machine another name", r.Name, trust.MaxLives)
	}
	return Record{
		Request:       r,
		Life:          last + 1,
		TimesRevoked:  l.cluster.TimesRevoked(r.Name),
		OrdersDigest:  l.cluster.OrdersDigest(r.Name),
		NeededVersion: l.cluster.NeededVersion(r.Name),
		IsAgreed:      l.cluster.Agreement,
	}, nil
}

// errDelegated holds even once the registrar has ended, since only the servers know which numbers it has used (R49).
func errDelegated(host string) error {
	return fmt.Errorf("%s was delegated to a registrar, so only a registrar can enroll it: see 'shardwitness registrar'", host)
}

// A HostRevocation says which lives RevokeHosts stops.
type HostRevocation struct {
	Hosts []string // names, or trust.EveryHost alone
	// Life picks one life of each host. Zero means all so far, also those that the
	// register has forgotten.
	Life uint32
	// Forgotten admits names and lives that are not in the register.
	Forgotten bool
}

// RevokeHosts stops lives from writing. Revoking a whole host always makes a new
// order, since the register cannot show that nothing was enrolled since the last.
func (a *Authority) RevokeHosts(what HostRevocation) (*trust.Cluster, error) {
	hosts := slices.Compact(slices.Sorted(slices.Values(what.Hosts)))
	if slices.Contains(hosts, trust.EveryHost) {
		if len(hosts) > 1 || what.Life != 0 {
			return nil, fmt.Errorf("%q stands for every life of every host, so it takes no other name and no --life", trust.EveryHost)
		}
		return a.amendForBreach(a.revokeEveryHost)
	}

	c, err := a.amendRoutinely(func(c *trust.Cluster) error {
		records, err := a.readRegister()
		if err != nil {
			return err
		}
		lastLives := map[string]uint32{}
		for _, r := range records {
			if r.Role == identity.Host && (what.Life == 0 || r.Life == what.Life) {
				lastLives[r.Name] = max(lastLives[r.Name], r.Life)
			}
		}
		for _, host := range hosts {
			if lastLives[host] == 0 && !what.Forgotten && !c.IsDelegated(host) {
				return fmt.Errorf("%w. If this authority has forgotten it, add --forgotten", a.notInRegister(identity.Host, host, what.Life))
			}
		}
		if what.Life == 0 {
			return addOrders(c, ordersForHosts(hosts, lastLives)...)
		}
		return addOrders(c, ordersForLives(c, hosts, what.Life)...)
	})
	if errors.Is(err, errNoRoom) {
		return nil, fmt.Errorf("%w. Revoke a stolen host by its key, which 'shardwitness show %s' lists, or all hosts as '%s', which also makes room", err, a.dir, trust.EveryHost)
	}
	return c, err
}

func addOrders(c *trust.Cluster, orders ...trust.Revocation) error {
	if len(orders) == 0 {
		return errUnchanged
	}
	for _, order := range orders {
		order.ID = rand.Text()
		order.Since = c.Version
		c.Revocations = append(c.Revocations, order)
	}
	return nil
}

// ordersForHosts names each host once, however many lives it has had: those that have had equally many share an order.
func ordersForHosts(hosts []string, lastLives map[string]uint32) []trust.Revocation {
	byLastLife := map[uint32][]string{}
	for _, host := range hosts {
		byLastLife[lastLives[host]] = append(byLastLife[lastLives[host]], host)
	}
	var orders []trust.Revocation
	for _, last := range slices.Sorted(maps.Keys(byLastLife)) {
		orders = append(orders, trust.Revocation{Hosts: byLastLife[last], ThroughLife: last})
	}
	return orders
}

// ordersForLives returns an order for those of the hosts' lives with one number that c leaves open, if there are any.
func ordersForLives(c *trust.Cluster, hosts []string, number uint32) []trust.Revocation {
	var lives []trust.LifeName
	for _, host := range hosts {
		life := trust.LifeName{Host: host, Life: number}
		if !c.IsLifeRevoked(life) {
			lives = append(lives, life)
		}
	}
	if len(lives) == 0 {
		return nil
	}
	return []trust.Revocation{{Lives: lives}}
}
