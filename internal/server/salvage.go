package server

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file opens the key shares of checkpoints that an investigator has found in a spool (R13).
//
// The invariant is that it opens none that a fetch would withhold, had the epoch been saved: it takes
// the same grant, leaves the same trace, and brings back nothing that the authority has had deleted.
// It stores nothing, so a revoked life still saves nothing more.

var errSalvageTooEarly = refusef(wire.CodeLater, "this server is starting, and may lack a cut: ask again")

var errSalvageSince = refusef(wire.CodeDenied, "a grant for a period opens no spool, since no server has dated that")

// salvage answers for each checkpoint in turn. One that the host has not signed ends the answer.
func (r *response) salvage(q *wire.AskSalvage) error {
	s := r.server
	if err := s.checkMayAskForKeyShares(r.to); err != nil {
		return err
	}
	if r.to.grant.HasPeriod() {
		return errSalvageSince
	}
	if s.repairer.State() == chain.Starting {
		return errSalvageTooEarly
	}
	for _, shown := range q.Checkpoints {
		if err := r.charge(price.Checkpoint); err != nil {
			return err
		}
		checkpoint, err := chain.ParseCheckpoint(shown)
		if err == nil {
			err = checkpoint.Verify(s.Cluster(), nil)
		}
		if err != nil {
			return refusef(wire.CodeInvalid, "%v", err)
		}
		answer, err := r.salvageOne(checkpoint)
		if err != nil {
			return err
		}
		if err := r.send(answer, 0); err != nil {
			return err
		}
	}
	return nil
}

func (r *response) salvageOne(c *chain.Checkpoint) (*wire.Salvaged, error) {
	s := r.server
	if err := r.checkMaySee(c.Enrollment.Host); err != nil {
		return nil, err
	}
	if err := s.checkMayOpen(r.to); err != nil {
		return nil, err
	}
	if reason := s.reasonToWithhold(r.to.grant, c); reason != wire.NotWithheld {
		return &wire.Salvaged{Withheld: reason}, nil
	}
	share, _, err := s.unwrap(c)
	if err != nil {
		return &wire.Salvaged{Withheld: wire.WithheldAsShut}, nil
	}
	if err := s.traceRead(r.to, &wire.Fetch{Stream: c.Stream(), Epochs: chain.Only(c.Epoch)}); err != nil {
		return nil, err
	}
	s.counters.keySharesOpened.Add(1)
	return &wire.Salvaged{KeyShare: share}, nil
}

// reasonToWithhold goes by the time that the host has signed, since the server has no date of its own for the epoch.
func (s *Server) reasonToWithhold(grant *trust.Grant, c *chain.Checkpoint) wire.Withholding {
	cut := s.store.Cut(c.Stream())
	// A registrar's thief can put a deleted epoch's key shares under a new enrollment with the same number (R49).
	anyEnrollment := c.Enrollment.IsRegistrars()
	purges := func(order trust.Purge) bool {
		namesIt := order.Enrollment == c.Enrollment.Digest() || anyEnrollment && order.LifeName() == c.Enrollment.LifeName()
		return namesIt && order.FromEpoch <= c.Epoch
	}
	switch {
	case c.Epoch < cut.FirstKept() && (anyEnrollment || cut.Names(&c.Enrollment)):
		return wire.WithheldAsCut
	case slices.ContainsFunc(s.Known().Purges(), purges):
		return wire.WithheldAsPurged
	case !grant.CoversEpochReceived(c.Time):
		return wire.WithheldAsLate
	}
	return wire.NotWithheld
}
