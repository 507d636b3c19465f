package server

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file decides when a server erases what a cut or a purge hides (R33).
//
// A legal hold may have reached only peers that are away. The invariant is that a server erases nothing until it has
// every hold that an honest peer had when the order came. Either all nine peers have shown theirs since then,
// or the authority has named all of its own since then, in a clearance. No clock has a say.

// unerasedOrders are orders that the server has obeyed, and has not erased for.
type unerasedOrders struct {
	cuts   []*trust.Cut
	purges []trust.Purge
}

func (s *Server) unerasedOrders() unerasedOrders {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	waitsForNothing := func(order trust.Purge) bool { return order.FromEpoch == trust.Suspended || s.erasablePurges[order] }
	return unerasedOrders{cuts: s.store.UnerasedCuts(), purges: slices.DeleteFunc(s.purgesUnder(s.Cluster()), waitsForNothing)}
}

// withoutHeld leaves out the orders that may take what is on hold. Those wait for the release, whoever is heard.
func (s *Server) withoutHeld(orders unerasedOrders) (unheld unerasedOrders) {
	known := s.Known()
	files := known.All()
	for _, cut := range orders.cuts {
		if !s.mayTakeWhatIsHeld(cut, files) {
			unheld.cuts = append(unheld.cuts, cut)
		}
	}
	for _, order := range orders.purges {
		alone := &trust.Cluster{Purges: []trust.Purge{order}}
		if !slices.ContainsFunc(known.Others, alone.PurgesWhatIsHeldBy) {
			unheld.purges = append(unheld.purges, order)
		}
	}
	return unheld
}

// eraseIfAllAreHeard looks at the orders first, since the peers are asked anew before each order is obeyed.
func (s *Server) eraseIfAllAreHeard() {
	orders := s.unerasedOrders()
	if len(orders.cuts)+len(orders.purges) > 0 && s.repairer.HasAllPeersFiles() {
		s.erase(orders)
	}
}

// erase is for orders against which the server now has all holds.
func (s *Server) erase(orders unerasedOrders) {
	orders = s.withoutHeld(orders)
	s.store.AllowErasing(orders.cuts)
	if len(orders.purges) == 0 {
		return
	}
	s.adopting.Lock()
	defer s.adopting.Unlock()
	for _, order := range orders.purges {
		s.erasablePurges[order] = true
	}
	s.store.SetUnerasedPurges(s.reviewErasablePurges(s.purgesUnder(s.Cluster())))
	for _, order := range orders.purges {
		s.ledger.ForgetPurged(chain.Stream{Host: order.Host, Life: order.Life}, order.FromEpoch)
	}
}

// reviewErasablePurges forgets those that are no longer in force, and returns the lives of all other purges.
// The caller holds s.adopting.
func (s *Server) reviewErasablePurges(inForce []trust.Purge) (unerased map[chain.Stream]bool) {
	erasable, unerased := map[trust.Purge]bool{}, map[chain.Stream]bool{}
	for _, order := range inForce {
		if s.erasablePurges[order] {
			erasable[order] = true
		} else {
			unerased[chain.Stream{Host: order.Host, Life: order.Life}] = true
		}
	}
	s.erasablePurges = erasable
	return unerased
}

// waitFor names orders that were listed before the call. It names all cuts together, and those only rise.
// So a name that is still the same stands for no cut that has come since it was given out.
func (s *Server) waitFor(orders unerasedOrders) (wait expiry.Wait) {
	if len(orders.cuts) > 0 {
		wait.Cuts = s.secretName(s.store.Cuts().Digest[:])
	}
	var purges []byte
	for _, order := range orders.purges {
		purges = codec.U32(append(purges, order.Enrollment[:]...), order.FromEpoch)
		purges = expiry.AppendDate(purges, order.Ordered)
	}
	if len(purges) > 0 {
		wait.Purges = s.secretName(purges)
	}
	return wait
}

// secretName is the same after a restart, and only this server can work it out.
func (s *Server) secretName(of []byte) trust.Digest {
	mac := hmac.New(sha256.New, s.key.Seed())
	mac.Write([]byte("shardwitness/2 wait\x00"))
	mac.Write(of)
	return trust.Digest(mac.Sum(nil))
}

// wait answers whoever takes the servers' answers to the authority.
func (r *response) wait(*wire.AskWait) error {
	orders, err := r.ordersToClear()
	if err != nil {
		return err
	}
	return r.send(&wire.Wait{Wait: r.server.waitFor(orders)}, 0)
}

// takeClearance passes over a wait that is not the server's present one, so it is safe to repeat.
func (r *response) takeClearance(m *wire.Clearance) error {
	s := r.server
	orders, err := r.ordersToClear()
	if err != nil {
		return err
	}
	if err := r.charge(price.Signature); err != nil {
		return err
	}
	if err := m.Verify(s.Cluster()); err != nil {
		return refusef(wire.CodeInvalid, "%v", err)
	}
	if !m.NamesOnly(s.Known(), s.sealedHolds()) {
		return refusef(wire.CodeInvalid, "this server lacks the authority's cluster file, or one of its sealed holds: publish those first")
	}
	own, cleared := s.waitFor(orders), m.Waits[s.index]
	if own.Cuts != cleared.Cuts {
		orders.cuts = nil
	}
	if own.Purges != cleared.Purges {
		orders.purges = nil
	}
	s.erase(orders)
	return nil
}

func (r *response) ordersToClear() (unerasedOrders, error) {
	if err := r.checkMayKnowOfHolds(); err != nil {
		return unerasedOrders{}, err
	}
	if err := r.charge(price.KeptCut * budget.Work(r.server.store.StreamCount())); err != nil {
		return unerasedOrders{}, err
	}
	r.server.eraseIfAllAreHeard() // or an order that has just come would seem to need a clearance
	return r.server.withoutHeld(r.server.unerasedOrders()), nil
}
