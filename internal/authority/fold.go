package authority

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is how a full cluster file gets its room back (R2).
//
// An order for every host stops all that the earlier orders stop. So those can go, if each host's
// count of orders still rises: every life so far then counts too few, and no life comes back.

// foldingSize is the size above which that is done. A smaller file keeps its orders, since a rebuild
// goes by their versions to close the windows after a revoked life (R22).
const foldingSize = trust.MaxClusterSize - 2*breachReserve

func (a *Authority) revokeEveryHost(c *trust.Cluster) error {
	if len(c.Marshal()) > foldingSize {
		// A lost register must not keep a breach from being answered.
		if records, err := a.readRegister(); err == nil {
			return foldOrders(c, records)
		}
	}
	return addOrders(c, orderForEveryHost())
}

func orderForEveryHost() trust.Revocation {
	return trust.Revocation{Hosts: []string{trust.EveryHost}}
}

// foldOrders replaces orders by as many for every host as make each host's count rise.
//
// An order stays if it names a host or a life that the register lacks. Nothing else
// keeps that life's number from being given out again.
func foldOrders(c *trust.Cluster, records []Record) error {
	lastLives := map[string]uint32{}
	known := map[trust.LifeName]bool{}
	for _, r := range records {
		if r.Role == identity.Host {
			known[trust.LifeName{Host: r.Name, Life: r.Life}] = true
			lastLives[r.Name] = max(lastLives[r.Name], r.Life)
		}
	}

	var kept []trust.Revocation
	dropped := map[string]uint32{}
	needed := uint32(1)
	for _, order := range c.Revocations {
		if !namesOnlyKnownLives(order, known, lastLives) {
			kept = append(kept, order)
			continue
		}
		for _, host := range order.Hosts {
			dropped[host]++
			needed = max(needed, dropped[host]+1)
		}
	}
	c.Revocations = kept

	// A life may count orders that a restore has lost, and have been revoked only by its number.
	for _, r := range records {
		if r.TimesRevoked < needed {
			continue
		}
		if times := c.TimesRevoked(r.Name); times <= r.TimesRevoked {
			needed = max(needed, r.TimesRevoked-times+1)
		}
	}
	return addOrders(c, slices.Repeat([]trust.Revocation{orderForEveryHost()}, int(needed))...)
}

// namesOnlyKnownLives is false for an order for every host, since no host has that name.
func namesOnlyKnownLives(order trust.Revocation, known map[trust.LifeName]bool, lastLives map[string]uint32) bool {
	for _, host := range order.Hosts {
		if lastLives[host] < max(order.ThroughLife, 1) {
			return false
		}
	}
	for _, life := range order.Lives {
		if !known[life] {
			return false
		}
	}
	return true
}
