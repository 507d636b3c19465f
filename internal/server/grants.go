package server

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// mayOpen checks that a caller may have a key share at this moment (R13, R28).
func (s *Server) mayOpen(v *visit) error {
	if v.grant == nil {
		return refuse(wire.CodeDenied, "key shares are only for the holder of a grant")
	}
	if err := s.news.await(v.tab.ctx); err != nil {
		return err
	}
	return v.inForce(s.Cluster(), s.config.Now())
}

// openKeyShare returns this server's key share of a stored checkpoint, or nil if
// there is none to give. An error ends the answer.
//
// The caller decides how slowly an answer is read, and the answer takes in epochs
// that arrive meanwhile. So the grant is checked here, for each key share, and not
// only when the question is asked.
func (s *Server) openKeyShare(v *visit, granted chain.Stream, stored store.Block) (*disperse.Secret, error) {
	if err := s.mayOpen(v); err != nil {
		return nil, err
	}
	if !v.grant.CoversEpochReceived(stored.Received) {
		return nil, nil
	}

	// Go by the host inside the checkpoint, so that no fault of the store can leak
	// another host's key.
	checkpoint, err := chain.ParseCheckpoint(stored.Bytes)
	if err != nil || checkpoint.Stream() != granted {
		return nil, nil
	}
	share, _, err := s.unwrap(checkpoint)
	if err != nil {
		return nil, nil
	}
	s.counters.keyShares.Add(1)
	return &share, nil
}

// checkCarrier checks that the host whose key opened the connection may still
// write. Without that, a thief could keep a revoked host's connection busy with
// the offers of others. Its enrollment may also have ended, or the revocation may
// have come while it was being admitted, so hanging up in review is not enough.
func (in *intake) checkCarrier() error {
	mayEnd := !in.visit.enrollment.NotAfter.IsZero()
	if in.carrierChecked == in.cluster.Version && !mayEnd {
		return nil
	}
	in.carrierChecked = in.cluster.Version
	return in.visit.inForce(in.cluster, in.wall)
}
