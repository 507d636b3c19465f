package authority

import (
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A lifeCounter numbers the lives that one set of requests begins.
type lifeCounter struct {
	cluster *trust.Cluster
	terms   Terms
	last    map[string]uint32 // the highest number that each host is known to have had
}

// newLifeCounter also goes by the cluster file, which can be had back from the
// servers and so may remember lives that a restored register does not.
func newLifeCounter(c *trust.Cluster, records []Record, terms Terms) *lifeCounter {
	last := map[string]uint32{}
	for _, r := range records {
		last[r.Name] = max(last[r.Name], r.Life)
	}
	for _, order := range c.Revocations {
		for _, life := range order.Lives {
			last[life.Host] = max(last[life.Host], life.Life)
		}
	}
	for _, order := range c.Purges {
		last[order.Host] = max(last[order.Host], order.Life)
	}
	return &lifeCounter{cluster: c, terms: terms, last: last}
}

// next returns the record of the life that a host's new keys begin. A set has one such request for a host.
func (l *lifeCounter) next(r identity.Request) (Record, error) {
	last := l.last[r.Name]
	timesRevoked := l.cluster.TimesRevoked(r.Name)
	isKnown := last > 0 || timesRevoked > 0
	switch {
	case isKnown && !trust.MatchesAny(l.terms.NewLives, r.Name):
		return Record{}, fmt.Errorf("%s was enrolled before, and this request has other keys: if you know why, add --new-life %s", r.Name, r.Name)
	case last >= trust.MaxLives:
		return Record{}, fmt.Errorf("%s has had all the %d lives that a host may have: give the machine another name", r.Name, trust.MaxLives)
	}
	return Record{Request: r, Life: last + 1, TimesRevoked: timesRevoked}, nil
}

// A HostRevocation says which lives RevokeHosts stops.
type HostRevocation struct {
	Hosts []string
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
	return a.amend(func(c *trust.Cluster) error {
		records, err := a.readRegister()
		if err != nil {
			return err
		}
		registered := map[string][]uint32{}
		for _, r := range records {
			if r.Role == identity.Host && (what.Life == 0 || r.Life == what.Life) {
				registered[r.Name] = append(registered[r.Name], r.Life)
			}
		}

		order := trust.Revocation{ID: rand.Text(), Since: c.Version}
		for _, host := range hosts {
			numbers := registered[host]
			if len(numbers) == 0 && !what.Forgotten {
				return fmt.Errorf("%w. If this authority has forgotten it, add --forgotten", a.notInRegister(identity.Host, host, what.Life))
			}
			if what.Life == 0 {
				order.Hosts = append(order.Hosts, host)
			} else {
				numbers = []uint32{what.Life}
			}
			order.Lives = append(order.Lives, unrevokedLives(c, host, numbers)...)
		}
		if len(order.Hosts) == 0 && len(order.Lives) == 0 {
			return errUnchanged
		}
		c.Revocations = append(c.Revocations, order)
		return nil
	})
}

// unrevokedLives returns, in order, those of a host's lives whose numbers c leaves open.
func unrevokedLives(c *trust.Cluster, host string, numbers []uint32) []trust.LifeName {
	var lives []trust.LifeName
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		life := trust.LifeName{Host: host, Life: number}
		if !c.IsLifeRevoked(life) {
			lives = append(lives, life)
		}
	}
	return lives
}
