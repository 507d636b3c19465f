package server

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file keeps a copy of each order of 'stop' for good (R50). Among the orders in force, the weekly expiry puts one
// in its place that says where the life ended. A registrar must still be able to tell that host from a retired one.

func isStop(order *trust.Retirement) bool { return order.Epoch == 0 }

// followStops gives take those of a peer, unless it has the same as this server.
func (s *Server) followStops(ctx context.Context, peer int, take func([]trust.Retirement) error) error {
	return s.peers.ListRetirements(ctx, peer, &wire.AskStops{Unless: s.stops.List().Digest}, take)
}

// stops lists them for a peer, or those of one host for a registrar.
func (r *response) stops(q *wire.AskStops) error {
	kept := r.server.stops.List()
	listed := kept.All
	if q.Host != "" {
		if err := r.checkMaySee(q.Host); err != nil {
			return err
		}
		listed = kept.OfHost(q.Host)
	} else if !r.to.isPeer() {
		return errPeersOnly
	}
	// They come from memory, and a peer that is starting cannot vote without them.
	r.isPressing = r.to.isPeer()

	if kept.Digest == q.Unless {
		return nil
	}
	for some := range slices.Chunk(listed, wire.MaxRetirements) {
		if err := r.send(&wire.Retirements{List: some}, price.KeptCut*budget.Work(len(some))); err != nil {
			return err
		}
	}
	return nil
}
