package server

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file tells whoever publishes an order whether it matches a life, and a host whether its
// number is taken. The authority knows neither a registrar's lives, nor those that a restore has made it forget.

// begun says which of some lives the server has anything of.
func (r *response) begun(q *wire.AskBegun) error {
	var answer wire.Begun
	for _, life := range q.Lives {
		if err := r.charge(price.LookUp); err != nil {
			return err
		}
		beginning, err := r.beginningOf(life)
		if err != nil {
			return err
		}
		answer.Lives = append(answer.Lives, beginning)
	}
	return r.send(&answer, 0)
}

func (r *response) beginningOf(life trust.LifeName) (wire.Beginning, error) {
	s := r.server
	if r.to.isHost() {
		if life != r.to.enrollment.LifeName() {
			return 0, errNotForHost
		}
		return s.beginningOfOwn(r.to.enrollment)
	}

	// An operator's grant covers no host. It learns this much only of names that the authority has signed an order for.
	isOrdered := s.Cluster().HasRevocationNaming(life.Host) || s.orders.Retirements().Of(life) != nil
	if err := r.checkMaySee(life.Host); err != nil && !isOrdered {
		return 0, err
	}
	isMeant := func(stream chain.Stream) bool { return life.Life == 0 || stream.Life == life.Life }
	if slices.ContainsFunc(s.store.Streams(life.Host), isMeant) {
		return wire.HasBegun, nil
	}
	return wire.NotBegun, nil
}

func (s *Server) beginningOfOwn(e *trust.Enrollment) (wire.Beginning, error) {
	holders, err := s.holdersOf(chain.Stream(e.LifeName()))
	switch {
	case err != nil || len(holders) == 0:
		return wire.NotBegun, err
	case slices.Contains(holders, e.Digest()):
		return wire.HasBegun, nil
	}
	return wire.BegunByOtherKeys, nil
}
