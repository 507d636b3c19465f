package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/lives"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file takes retirements in, and passes them on (R50). Anyone may bring an order, but the life may have refuted
// it since: see retirements_refuted.go. A notice does not spread: each server that has one has checked its date against its own clock.

// ordersPatience is how long a peer may take to list its orders, with the checks of their signatures.
const ordersPatience = 2 * time.Minute

// The files in the data folder.
const (
	ordersFile  = "retirement-orders"
	noticesFile = "retirement-notices"
	stopsFile   = "stop-orders"
)

// openRetirements goes on without a file that cannot be read, as it would with a new disk.
func (s *Server) openRetirements() {
	var ordersErr, noticesErr, stopsErr error
	s.orders, ordersErr = lives.Open(s.fs, filepath.Join(s.config.Data, ordersFile))
	s.notices, noticesErr = lives.Open(s.fs, filepath.Join(s.config.Data, noticesFile))
	s.stops, stopsErr = lives.Open(s.fs, filepath.Join(s.config.Data, stopsFile))
	if err := errors.Join(ordersErr, noticesErr, stopsErr); err != nil {
		s.log.Warn("cannot read the retirements: the peers have the orders", "error", err)
	}
	// An earlier release has kept no copies.
	if err := s.stops.Update(s.orders.List().All, isStop); err != nil {
		s.log.Warn("cannot write "+stopsFile, "error", err)
	}
	s.dropOrdersOfCutLives()
}

func (s *Server) isCutWhole(life chain.Stream) bool {
	return s.store.Cut(life).FirstKept() == trust.WholeLife
}

// isRefused reports whether a life can save nothing more here.
func (s *Server) isRefused(e *trust.Enrollment, cluster *trust.Cluster) bool {
	return e.IsRevoked(cluster) || s.orders.List().Of(e.LifeName()) != nil
}

// needsOrder is false once the life is cut whole. The cut then refuses all that the order would, for ever.
func (s *Server) needsOrder(order *trust.Retirement) bool {
	return !s.isCutWhole(chain.RetiredStream(order))
}

// isStanding reports whether a signed notice is neither void, nor overtaken by an order or a cut.
func (s *Server) isStanding(notice *trust.Retirement) bool {
	life, cluster := chain.RetiredStream(notice), s.Cluster()
	order := s.orders.List().Of(notice.LifeName())
	isOvertaken := order != nil && order.Epoch >= notice.Epoch || s.isCutWhole(life)
	isItsRegistrar := func(r trust.Registrar) bool { return r.ID() == notice.Registrar && !r.IsRevoked(cluster) }
	return !isOvertaken && s.store.Last(life) <= notice.Epoch && slices.ContainsFunc(cluster.Registrars, isItsRegistrar)
}

// noticeOf returns a life's standing notice, or nil.
func (s *Server) noticeOf(life chain.Stream) *trust.Retirement {
	notice := s.notices.List().Of(trust.LifeName(life))
	if notice == nil || !s.isStanding(notice) {
		return nil
	}
	return notice
}

// nameEnrollments adds to a statement whose each life is, and how it has ended.
func (s *Server) nameEnrollments(statement *chain.Statement) error {
	statement.NamesEnrollments = s.Cluster().HasRegistrars()
	if !statement.NamesEnrollments {
		return nil
	}
	for i := range statement.Lives {
		life := &statement.Lives[i]
		id := chain.Stream{Host: statement.Host, Life: life.Life}
		holders, err := s.holdersOf(id)
		if err != nil {
			return err
		}
		if len(holders) == 1 {
			life.Enrollment = holders[0]
		}
		life.Notice = s.noticeOf(id)
	}
	byNumber := func(life chain.Life, number uint32) int { return cmp.Compare(life.Life, number) }
	for _, order := range s.orders.List().OfHost(statement.Host) {
		i, isHeld := slices.BinarySearchFunc(statement.Lives, order.Life, byNumber)
		if !isHeld {
			statement.Lives = slices.Insert(statement.Lives, i, chain.Life{Life: order.Life})
		}
		statement.Lives[i].Order = &order
	}
	return nil
}

// errUnsavedOrders is returned once the orders are in force all the same.
var errUnsavedOrders = errors.New("the orders are obeyed, but cannot be kept on the disk")

// takeOrders puts into force those that outrank the server's own. It takes none if one of those is forged.
// If it leaves out one that may be refuted it takes the others, and returns errMayBeRefuted.
func (s *Server) takeOrders(peer int, orders []trust.Retirement, charge func(budget.Work) error) error {
	own := s.orders.List()
	var leftOut error
	var higher []trust.Retirement
	for _, order := range orders {
		if !order.IsOrder() {
			return refusef(wire.CodeInvalid, "the retirement of %s is a notice, and not an order", order.LifeName())
		}
		isHigher := order.Outranks(own.Of(order.LifeName())) && s.needsOrder(&order)
		isNewStop := isStop(&order) && order.Outranks(s.stops.List().Of(order.LifeName()))
		if !isHigher && !isNewStop {
			continue
		}
		isUnrefuted := s.isUnrefuted(&order)
		if !isUnrefuted && s.unobeyed.isRepeated(peer, &order) {
			continue
		}
		if err := charge(price.Signature); err != nil {
			return err
		}
		if err := order.Verify(s.Cluster()); err != nil {
			return refusef(wire.CodeInvalid, "%v", err)
		}
		if isUnrefuted || s.unobeyed.confirm(peer, &order) {
			higher = append(higher, order)
		} else {
			leftOut = fmt.Errorf("%s: %w", order.LifeName(), errMayBeRefuted)
		}
	}
	if len(higher) == 0 && s.orders.IsSaved() && s.stops.IsSaved() {
		return leftOut
	}
	if err := charge(price.KeptCut * budget.Work(len(own.All))); err != nil {
		return err
	}
	// The ledger comes first, so that nothing gets a receipt once a statement can show the order.
	for _, order := range higher {
		s.ledger.Stop(chain.RetiredStream(&order))
	}
	err := s.orders.Update(higher, s.needsOrder)
	s.unobeyed.forget(higher)
	s.hangUpOnStoppedHosts()
	err = errors.Join(err, s.stops.Update(higher, isStop))
	if err != nil {
		return errors.Join(errUnsavedOrders, err)
	}
	return leftOut
}

func (s *Server) hangUpOnStoppedHosts() {
	orders := s.orders.List()
	for _, c := range s.connections.all() {
		if c.isHost() && orders.Of(c.enrollment.LifeName()) != nil {
			c.conn.Close()
		}
	}
}

// dropOrdersOfCutLives is for after new cuts. If the disk refuses, the orders only stay there for longer.
func (s *Server) dropOrdersOfCutLives() {
	if err := s.orders.Update(nil, s.needsOrder); err != nil {
		s.log.Warn("cannot write the orders of retirement", "error", err)
	}
}

// followLives is called when a peer's list has been read, and that counts only if this succeeds.
// So a new disk has the orders of six peers before it votes. The peer's cuts are taken afterwards,
// and so cover whichever orders it has dropped. Lacking is the lives of which the peer has more.
func (s *Server) followLives(ctx context.Context, peer int, lacking iter.Seq[chain.Stream]) error {
	if !s.peers.Cluster().HasRegistrars() {
		return nil // the peer may be of a release that knows no orders
	}
	unstored := map[chain.Stream]bool{}
	for life := range lacking {
		if s.store.Last(life) == 0 {
			unstored[life] = true
		}
	}
	s.listed.Note(peer, unstored)

	ctx, cancel := context.WithTimeout(ctx, ordersPatience)
	defer cancel()
	// A peer cannot repeat the work: a true order is new only once, and the first forged one ends its answer.
	isFree := func(budget.Work) error { return ctx.Err() }
	take := func(orders []trust.Retirement) error {
		err := s.takeOrders(peer, orders, isFree)
		if errors.Is(err, errUnsavedOrders) || errors.Is(err, errMayBeRefuted) {
			return nil // the peers show them again
		}
		return err
	}
	question := &wire.AskRetirements{OnlyOrders: true, Unless: s.orders.List().Digest}
	if err := s.peers.ListRetirements(ctx, peer, question, take); err != nil {
		return err
	}
	return s.followStops(ctx, peer, take)
}

// takeOrders answers whoever publishes orders.
func (r *response) takeOrders(m *wire.Retirements) error {
	if !r.server.Cluster().HasRegistrars() {
		return refusef(wire.CodeLater, "orders of retirement need a cluster file that lists a registrar: publish that")
	}
	err := r.server.takeOrders(noPeer, m.List, r.charge)
	if errors.Is(err, errMayBeRefuted) {
		return refusef(wire.CodeLater, "%v", err)
	}
	return err
}

// takeNotices answers a registrar.
func (r *response) takeNotices(m *wire.Notices) error {
	s := r.server
	var kept []trust.Retirement
	for _, notice := range m.List {
		if err := r.checkMaySee(notice.Host); err != nil {
			return err
		}
		if err := r.charge(price.Checkpoint); err != nil {
			return err
		}
		if err := s.checkNotice(&notice); err != nil {
			return refusef(wire.CodeInvalid, "%v", err)
		}
		holders, err := s.holdersOf(chain.RetiredStream(&notice.Retirement))
		if err != nil {
			return err
		}
		if slices.Contains(holders, notice.Enrollment) {
			kept = append(kept, notice.Retirement)
		}
	}
	if err := r.charge(price.KeptCut * budget.Work(len(s.notices.List().All))); err != nil {
		return err
	}
	return s.notices.Update(kept, s.isStanding)
}

// checkNotice checks all that does not depend on what the server stores.
func (s *Server) checkNotice(notice *wire.Notice) error {
	cluster, now := s.Cluster(), s.config.Now()
	registrar, err := notice.Issuer(cluster)
	if err != nil {
		return err
	}
	if registrar == nil {
		return errors.New("an order is not a notice")
	}
	if err := registrar.InForce(cluster, now); err != nil {
		return err
	}
	if now.Sub(notice.Date).Abs() > trust.NoticeSlack {
		return errors.New("the notice's date is over two minutes from this server's clock: set the clock that is wrong")
	}
	last, err := chain.ParseCheckpoint(notice.Shown)
	if err != nil {
		return err
	}
	expected := chain.RetirementAt(last, notice.Date)
	expected.Registrar, expected.Signature = notice.Registrar, notice.Signature
	if expected != notice.Retirement {
		return errors.New("the notice does not name the checkpoint that came with it")
	}
	return last.Verify(cluster, nil)
}

// retirements lists those that the caller may see.
func (r *response) retirements(q *wire.AskRetirements) error {
	if r.to.isHost() {
		return errNotForHost
	}
	// They come from memory, and a peer that is starting cannot vote without them.
	r.isPressing = r.to.isPeer()

	s := r.server
	orders := s.orders.List()
	if orders.Digest == q.Unless {
		return nil
	}
	if err := r.holdMemory(price.CutsMemory); err != nil {
		return err
	}
	var notices []trust.Retirement
	if !q.OnlyOrders {
		notices = s.notices.List().All
	}
	r.unpaid += price.KeptCut * budget.Work(len(orders.All)+len(notices))
	var part wire.Retirements
	for next := range lives.Merged(orders.All, notices) {
		if r.to.maySee(next.Host) && (next.IsOrder() || s.isStanding(next)) {
			part.List = append(part.List, *next)
		}
		if len(part.List) < wire.MaxRetirements {
			continue
		}
		if err := r.send(&part, 0); err != nil {
			return err
		}
		part.List = part.List[:0]
	}
	if len(part.List) == 0 {
		return nil
	}
	return r.send(&part, 0)
}
