package server

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/lives"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has the registrars' notices of retirement, and what statements say of retired lives (R50). Unlike an
// order, a notice does not spread: each server that has one has checked its date against its own clock.

// openNotices goes on without a file that cannot be read, as it would with a new disk.
func (s *Server) openNotices() {
	var err error
	s.notices, err = lives.Open(s.fs, filepath.Join(s.config.Data, "retirement-notices"))
	if err != nil {
		s.log.Warn("cannot read the notices of retirement", "error", err)
	}
}

// isStanding reports whether a signed notice is neither void, nor overtaken by an order or a cut.
func (s *Server) isStanding(notice *trust.Retirement) bool {
	life, cluster := chain.RetiredStream(notice), s.Cluster()
	order := s.orders.Retirements().Of(notice.LifeName())
	isOvertaken := order != nil && order.Epoch >= notice.Epoch || s.orders.IsCutWhole(life)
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
	for _, order := range s.orders.Retirements().OfHost(statement.Host) {
		i, isHeld := slices.BinarySearchFunc(statement.Lives, order.Life, byNumber)
		if !isHeld {
			statement.Lives = slices.Insert(statement.Lives, i, chain.Life{Life: order.Life})
		}
		statement.Lives[i].Order = &order
	}
	return nil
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
