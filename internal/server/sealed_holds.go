package server

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file takes in what the servers get of quiet holds, and passes it on (R33). A sealed hold
// spreads as a cluster file does, but never to a host. It stops the cuts and purges whose signer may not have known of it.

const sealedHoldsFile = "sealed-holds"

// keptHolds changes under Server.adopting.
type keptHolds struct {
	inForce   atomic.Pointer[expiry.SealedHolds]
	isUnsaved atomic.Bool
}

func (s *Server) sealedHolds() expiry.SealedHolds { return *s.holds.inForce.Load() }

// openSealedHolds goes on without a file that cannot be read, as it would with a new disk.
func (s *Server) openSealedHolds() {
	var holds expiry.SealedHolds
	file, err := durable.ReadFile(s.fs, filepath.Join(s.config.Data, sealedHoldsFile))
	if err == nil {
		holds, err = expiry.ParseSealedHolds(s.Cluster(), file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.log.Warn("cannot read "+sealedHoldsFile+": the peers have them", "error", err)
	}
	s.holds.inForce.Store(&holds)
}

// adoptSealedHolds is given signed ones. They are in force even after an error, and each later call tries the disk again.
func (s *Server) adoptSealedHolds(signed ...*expiry.SealedHold) error {
	if len(signed) == 0 && !s.holds.isUnsaved.Load() {
		return nil
	}
	s.adopting.Lock()
	defer s.adopting.Unlock()
	holds := s.sealedHolds()
	for _, hold := range signed {
		if holds.Lacks(hold) && !hold.AwaitsLaterFile(s.Cluster()) {
			holds = holds.With(hold)
			s.holds.isUnsaved.Store(true)
		}
	}
	if !s.holds.isUnsaved.Load() {
		return nil
	}
	purgesBefore := s.purgesUnder(s.Cluster())
	s.holds.inForce.Store(&holds)
	s.carryOutPurges(purgesBefore, s.Cluster())

	if err := durable.WriteFile(s.fs, filepath.Join(s.config.Data, sealedHoldsFile), holds.Marshal()); err != nil {
		return fmt.Errorf("the sealed holds are obeyed, but cannot be kept on the disk: %w", err)
	}
	s.holds.isUnsaved.Store(false)
	return nil
}

// takeSealedHold answers whoever publishes one.
func (r *response) takeSealedHold(m *wire.SealedHold) error {
	if err := r.checkMayKnowOfHolds(); err != nil {
		return err
	}
	if err := r.charge(price.Signature + priceOfLists(&m.SealedHold)); err != nil {
		return err
	}
	if err := m.Verify(r.server.Cluster()); err != nil {
		return refusef(wire.CodeInvalid, "%v", err)
	}
	if m.AwaitsLaterFile(r.server.Cluster()) {
		return refusef(wire.CodeInvalid, "a quiet hold was released under a cluster file that this server lacks: publish the authority's newest")
	}
	return r.server.adoptSealedHolds(&m.SealedHold)
}

// sealedHolds lists them for a peer, or for whoever takes the servers' answers to the authority.
func (r *response) sealedHolds(q *wire.AskSealedHolds) error {
	if err := r.checkMayKnowOfHolds(); err != nil {
		return err
	}
	// They come from memory, and a peer takes no cut without them.
	r.isPressing = r.to.isPeer()

	holds := r.server.sealedHolds()
	if holds.Digest() == q.Unless {
		return nil
	}
	for _, hold := range holds {
		if err := r.send(&wire.SealedHold{SealedHold: *hold}, priceOfLists(hold)); err != nil {
			return err
		}
	}
	return nil
}

func (r *response) checkMayKnowOfHolds() error {
	if !r.to.isPeer() && !r.to.isInvestigator() {
		return refusef(wire.CodeDenied, "only a server or the holder of a grant may ask that")
	}
	return nil
}

// priceOfLists goes by their length. A cut is about as long as 25 spared lives, or 6 orders.
func priceOfLists(hold *expiry.SealedHold) budget.Work {
	return price.KeptCut * budget.Work(1+len(hold.Spared)/25+(len(hold.Purges)+len(hold.Passed))/6)
}
