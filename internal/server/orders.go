package server

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/lives"
	"github.com/shardwitness/shardwitness/internal/server/orders"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/repair"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file answers those who publish the authority's orders, and those who ask for them. Package orders has the rules.

func (r *response) publisher() orders.Source { return orders.Publisher(r.charge) }

// takeClusterFile takes a file from anyone, since the authority's signature vouches for it.
func (r *response) takeClusterFile(m *wire.ClusterFile) error {
	s := r.server
	cluster, err := s.Known().Parse(m.File)
	switch {
	case errors.Is(err, trust.ErrOtherCluster):
		return refusef(wire.CodeDenied, "that is the file of another cluster")
	case err == nil:
		if cluster.Supersedes(s.Cluster()) {
			r.to.knownVersion.Store(cluster.Version)
		}
		s.orders.Adopt(cluster)
	case !errors.Is(err, trust.ErrNotNewer):
		return refusef(wire.CodeInvalid, "%v", err)
	}
	inForce := s.Cluster()
	if !inForce.Includes(sha256.Sum256(m.File)) {
		return refusef(wire.CodeInvalid, "that file is of another branch than version %d, which is in force here", inForce.Version)
	}
	if err := s.orders.KeepClusterFile(); err != nil {
		return refusef(wire.CodeLater, "obeys version %d, but a crash would undo that, since it cannot be kept on the disk: make room, and publish again", inForce.Version)
	}
	return nil
}

func (r *response) takeCuts(m *wire.Cuts) error {
	err := r.server.orders.TakeCuts(r.publisher(), m.Cuts)
	if errors.Is(err, repair.ErrContestedCut) {
		return refusef(wire.CodeInvalid, "%v", err)
	}
	if errors.Is(err, repair.ErrOutOfTouch) {
		return refusef(wire.CodeLater, "%v", err)
	}
	return err
}

func (r *response) takeRetirements(m *wire.Retirements) error {
	if !r.server.Cluster().HasRegistrars() {
		return refusef(wire.CodeLater, "orders of retirement need a cluster file that lists a registrar: publish that")
	}
	return r.server.orders.TakeRetirements(r.publisher(), m.List)
}

func (r *response) takeSealedHold(m *wire.SealedHold) error {
	if err := r.checkMayKnowOfHolds(); err != nil {
		return err
	}
	if err := r.charge(priceOfHold(&m.SealedHold)); err != nil {
		return err
	}
	return r.server.orders.TakeHold(r.publisher(), &m.SealedHold)
}

func (r *response) takeClearance(m *wire.Clearance) error {
	if err := r.checkMayKnowOfHolds(); err != nil {
		return err
	}
	return r.server.orders.TakeClearance(r.publisher(), &m.Clearance)
}

// wait answers whoever takes the servers' answers to the authority.
func (r *response) wait(*wire.AskWait) error {
	if err := r.checkMayKnowOfHolds(); err != nil {
		return err
	}
	wait, err := r.server.orders.Wait(r.publisher())
	if err != nil {
		return err
	}
	return r.send(&wire.Wait{Wait: wait}, 0)
}

func (r *response) checkMayKnowOfHolds() error {
	if !r.to.isPeer() && !r.to.isInvestigator() {
		return refusef(wire.CodeDenied, "only a server or the holder of a grant may ask that")
	}
	return nil
}

// cuts lists them for a peer, apart from the groups that it has.
func (r *response) cuts(q *wire.AskCuts) error {
	if !r.to.isPeer() {
		return errPeersOnly
	}
	own := r.server.store.Cuts()
	if !r.beginOrderList(own.Digest, q.Unless) {
		return nil
	}
	return sendInParts(r, own.Without(q.Except), wire.MaxCuts, func(some []trust.Cut) wire.Message { return &wire.Cuts{Cuts: some} })
}

// sealedHolds lists them for a peer, or for whoever takes the servers' answers to the authority.
func (r *response) sealedHolds(q *wire.AskSealedHolds) error {
	if err := r.checkMayKnowOfHolds(); err != nil {
		return err
	}
	own := r.server.orders.Holds()
	if !r.beginOrderList(own.Digest(), q.Unless) {
		return nil
	}
	for _, hold := range own {
		if err := r.send(&wire.SealedHold{SealedHold: *hold}, priceOfHold(hold)); err != nil {
			return err
		}
	}
	return nil
}

// stops lists them for a peer, or those of one host for a registrar.
func (r *response) stops(q *wire.AskStops) error {
	own := r.server.orders.Stops()
	listed := own.All
	if q.Host != "" {
		if err := r.checkMaySee(q.Host); err != nil {
			return err
		}
		listed = own.OfHost(q.Host)
	} else if !r.to.isPeer() {
		return errPeersOnly
	}
	if !r.beginOrderList(own.Digest, q.Unless) {
		return nil
	}
	return r.sendRetirements(listed, nil)
}

// retirements lists the orders in force, and the notices.
func (r *response) retirements(q *wire.AskRetirements) error {
	if r.to.isHost() {
		return errNotForHost
	}
	own := r.server.orders.Retirements()
	if !r.beginOrderList(own.Digest, q.Unless) {
		return nil
	}
	if q.OnlyOrders {
		return r.sendRetirements(own.All, nil)
	}
	return r.sendRetirements(own.All, r.server.notices.List().All)
}

// sendRetirements leaves out those that the caller may not see, and the notices that are void.
func (r *response) sendRetirements(orders, notices []trust.Retirement) error {
	var listed []*trust.Retirement
	for next := range lives.Merged(orders, notices) {
		if r.to.maySee(next.Host) && (next.IsOrder() || r.server.isStanding(next)) {
			listed = append(listed, next)
		} else {
			r.unpaid += price.KeptCut
		}
	}
	return sendInParts(r, listed, wire.MaxRetirements, func(some []trust.Retirement) wire.Message { return &wire.Retirements{List: some} })
}

// beginOrderList reports whether the caller needs a list, given the digests of this server's orders and of its own.
func (r *response) beginOrderList(own, theirs trust.Digest) (isNeeded bool) {
	// Orders come from memory, and a peer can neither vote nor obey a cut without them.
	r.isPressing = r.to.isPeer()
	return own != theirs
}

// sendInParts sends a list of cuts or of retirements, which are about equally long.
func sendInParts[Order any](r *response, listed []*Order, mostInPart int, pack func([]Order) wire.Message) error {
	if err := r.holdMemory(price.ListedOrderMemory * min(len(listed), mostInPart)); err != nil {
		return err
	}
	var part []Order
	for some := range slices.Chunk(listed, mostInPart) {
		part = part[:0]
		for _, order := range some {
			part = append(part, *order)
		}
		if err := r.send(pack(part), price.KeptCut*budget.Work(len(part))); err != nil {
			return err
		}
	}
	return nil
}

// priceOfHold goes by the length of its lists. A cut is about as long as 25 spared lives, or 6 orders.
func priceOfHold(hold *expiry.SealedHold) budget.Work {
	return price.KeptCut * budget.Work(1+len(hold.Spared)/25+(len(hold.Purges)+len(hold.Passed))/6)
}
