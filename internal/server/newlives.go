package server

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file says which lives a registrar may begin (R49).
//
// The invariant is that a registrar's life is stored only if four honest servers have each found the
// registrar in force and within its rate, and the number to be the host's next. Seven must vote, and
// a server skips those checks only for a life that it stores or that four peers list, which is agreed already.
//
// A new life is put off, and never denied. It may be new only to servers that have
// missed it, and with three liars one of those would be enough to stop its host.

// checkMayWrite is for a checkpoint's enrollment. No batch comes here. It precedes the checkpoint's
// opening, which gives its stream memory for good. A forged enrollment learns nothing of other hosts by it.
func (s *Server) checkMayWrite(e *trust.Enrollment) error {
	refusal := s.checkLife(e)
	if refusal == nil {
		return nil
	}
	if err := e.Verify(s.Cluster()); err != nil {
		return refusalOfEnrollment(err)
	}
	return refusal
}

func (s *Server) checkLife(e *trust.Enrollment) error {
	life := chain.Stream(e.LifeName())
	mayHaveToObey := s.orders.MayHaveToRetire(life) // first, since an order is forgotten there once it is in force
	if s.orders.Retirements().Of(e.LifeName()) != nil {
		return ledger.ErrStopped
	}
	if mayHaveToObey {
		return refusef(wire.CodeLater, "this server cannot tell yet whether life %d of %s is retired", e.Life, e.Host)
	}
	if !e.IsRegistrars() || s.store.IsKnownToHold(life, e.Digest()) {
		return nil
	}
	holders, err := s.holdersOf(life)
	switch {
	case err != nil:
		return err
	case slices.Contains(holders, e.Digest()):
		return nil
	case len(holders) > 0:
		return refusef(wire.CodeDenied, "life %d of %s belongs to other keys: run 'shardwitness setup host --new-keys', and have the registrar reinstall the host", e.Life, e.Host)
	case s.listed.ByFour(life):
		return nil
	}
	return s.admitNewLife(e)
}

// checkMayConnect is checkMayWrite for a handshake, which has verified the enrollment. A registrar's thief can make any number of
// keys, and each that connects has an account (R26). So a new life counts towards the rate from then.
func (s *Server) checkMayConnect(e *trust.Enrollment) error {
	// Its order was dropped when it was cut whole.
	if s.Cluster().HasRegistrars() && s.orders.IsCutWhole(chain.Stream(e.LifeName())) {
		return ledger.ErrStopped
	}
	return s.checkLife(e)
}

// holdersOf returns the enrollments whose records a stream has, or else the one that its cut names.
func (s *Server) holdersOf(life chain.Stream) ([]trust.Digest, error) {
	if cut := s.store.Cut(life); cut != nil {
		return []trust.Digest{cut.Enrollment}, nil
	}
	// The store remembers each stream that it is asked about, and a thief can name any number.
	if !slices.Contains(s.store.Streams(life.Host), life) {
		return nil, nil
	}
	return s.store.Enrollments(life)
}

func (s *Server) admitNewLife(e *trust.Enrollment) error {
	if s.repairer.State() == chain.Starting {
		return refusef(wire.CodeLater, "this server is starting, and cannot tell yet which lives are new")
	}
	cluster, now := s.Cluster(), s.config.Now()
	registrar, err := e.Issuer(cluster)
	if err != nil {
		return refusalOfEnrollment(err)
	}
	if err := registrar.InForce(cluster, now); err != nil {
		return wire.CannotBegin(e.LifeName(), err)
	}
	if !s.isNextNumber(e.LifeName()) {
		return refusef(wire.CodeLater, "%d is not the number of the next life of %s, as far as this server knows", e.Life, e.Host)
	}
	if !s.quota.Admit(registrar, e.Digest(), now) {
		return refusef(wire.CodeLater, "the registrar %s has begun its %d lives within a day: wait, or have the authority raise --lives-a-day", registrar.Name, registrar.LivesADay)
	}
	return nil
}

// isNextNumber reports whether the number before a life's is used, and no later life is stored.
// A thief can then neither use up a host's numbers at once, nor leave a hole that keeps windows open.
func (s *Server) isNextNumber(life trust.LifeName) bool {
	stored := s.store.Streams(life.Host)
	if len(stored) > 0 && stored[len(stored)-1].Life > life.Life {
		return false
	}
	before := trust.LifeName{Host: life.Host, Life: life.Life - 1}
	hasBegun := slices.Contains(stored, chain.Stream(before)) || s.listed.ByFour(chain.Stream(before))
	isClosed := s.orders.Retirements().Of(before) != nil || s.Cluster().IsLifeRevoked(before)
	return before.Life == 0 || hasBegun || isClosed
}

// refusalOfEnrollment is for one that does not verify. The registrar may be in a file that has yet to reach this server.
func refusalOfEnrollment(err error) *wire.Error {
	if errors.Is(err, trust.ErrUnknownRegistrar) {
		return refusef(wire.CodeLater, "%v", err)
	}
	return refusef(wire.CodeDenied, "%v", err)
}

func (r *response) votedFor(q *wire.AskVotedFor) error {
	if err := r.checkMaySee(q.Host); err != nil {
		return err
	}
	return r.send(&wire.VotedFor{Enrollment: r.server.ledger.VotedFor(q.Stream)}, 0)
}
