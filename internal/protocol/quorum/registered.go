package quorum

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file says when a reader believes a registrar (R51). Its key is online, and its thief can
// sign anything, with any date. Four servers include an honest one, which has applied R49 and R50.

// Names has the servers whose statements name each enrollment. The zero value has none.
type Names struct{ namers map[trust.Digest]disperse.Set }

// Add takes a statement that has been checked.
func (n *Names) Add(s *chain.Statement) {
	if !s.NamesEnrollments {
		return
	}
	if n.namers == nil {
		n.namers = map[trust.Digest]disperse.Set{}
	}
	for _, life := range s.Lives {
		if life.Enrollment != (trust.Digest{}) {
			n.namers[life.Enrollment] = n.namers[life.Enrollment].With(int(s.Server))
		}
	}
}

// Admits reports whether what is sealed under a verified enrollment counts as its host's.
// What was saved is on four honest servers, so their statements are always enough.
func (n *Names) Admits(e *trust.Enrollment) bool {
	return !e.IsRegistrars() || Believed(n.Namers(e))
}

// Namers returns the servers that name e.
func (n *Names) Namers(e *trust.Enrollment) disperse.Set { return n.namers[e.Digest()] }

// AreDecided reports whether each enrollment is named by four servers, or denied by seven of the usable ones.
func (n *Names) AreDecided(usable disperse.Set) bool {
	for _, namers := range n.namers {
		if !Believed(namers) && !HeardEnough((usable &^ namers).Len()) {
			return false
		}
	}
	return true
}

// Retirements collects what the servers show of one life's retirement.
type Retirements struct {
	orders, notices [disperse.Servers]*trust.Retirement
}

// Add takes a server's order or notice, which need not be verified. It passes over nil.
func (s *Retirements) Add(server int, r *trust.Retirement) {
	switch {
	case r == nil:
	case r.IsOrder():
		s.orders[server] = r
	default:
		s.notices[server] = r
	}
}

// Believed returns the earliest retirement that is proven, of those that fit the life's end, and the name of
// its registrar. An order proves itself. Of the notices the fourth earliest counts, which liars cannot backdate.
func (s *Retirements) Believed(cluster *trust.Cluster, fits func(*trust.Retirement) bool) (believed *trust.Retirement, registrar string) {
	order, _ := nthEarliest(1, s.orders, cluster, fits)
	// A notice that is no earlier adds nothing to an order.
	notice, issuer := nthEarliest(disperse.Needed, s.notices, cluster, func(r *trust.Retirement) bool {
		return (order == nil || r.Date.Before(order.Date)) && fits(r)
	})
	if notice == nil {
		return order, ""
	}
	return notice, issuer.Name
}

// nthEarliest returns nil if fewer than n fit and are signed. It checks a run of equal ones only once.
func nthEarliest(n int, shown [disperse.Servers]*trust.Retirement, cluster *trust.Cluster, fits func(*trust.Retirement) bool) (*trust.Retirement, *trust.Registrar) {
	fitting := slices.DeleteFunc(shown[:], func(r *trust.Retirement) bool { return r == nil || !fits(r) })
	if len(fitting) < n {
		return nil, nil
	}
	slices.SortStableFunc(fitting, func(a, b *trust.Retirement) int { return a.Date.Compare(b.Date) })
	var issuer *trust.Registrar
	var err error
	for i, r := range fitting {
		if i == 0 || *r != *fitting[i-1] {
			issuer, err = r.Issuer(cluster)
		}
		if err != nil {
			continue
		}
		n--
		if n == 0 {
			return r, issuer
		}
	}
	return nil, nil
}
