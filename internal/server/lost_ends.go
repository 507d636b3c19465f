package server

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// The end of a life stays awaited after the operator has accepted its loss, since no later epoch shows the gap (R43).
// That doubt is about one life. It must not spoil a list of the fleet, or keep the life from expiring.

// hasAcceptedAll reports whether the operator has given up all that is awaited of a life from an epoch on.
func (s *Server) hasAcceptedAll(id chain.Stream, from uint32) (bool, error) {
	awaited, err := s.store.FirstUnaccepted(id, from)
	return awaited == nil && err == nil, err
}

// listLostEnd lists the highest epoch that is left of a life, after a Mark which says that more is lost.
func (r *response) listLostEnd(id chain.Stream) error {
	s := r.server
	epoch, err := s.store.Before(id, min(s.store.Last(id), r.shown(id, chain.Everything).Last)+1)
	if err != nil {
		return err
	}
	outline, err := s.shownOutline(id, epoch)
	if err != nil {
		return err
	}
	if err := r.send(&wire.Mark{State: chain.Starting, ClusterDigest: s.Cluster().Digest()}, 0); err != nil {
		return err
	}
	return r.sendOutline(id, outline)
}

// canJudgeCuts is canJudge for expiry, to which a lost end is no obstacle: its indexes say how old it is.
func (q *inquiry) canJudgeCuts(id chain.Stream) (bool, error) {
	canJudge, err := q.canJudge(id)
	if canJudge || err != nil || q.server.unlessUnread(q.server.repairer.State()) != chain.Ready {
		return canJudge, err
	}
	return q.server.hasAcceptedAll(id, 0)
}

// walkLostEnd takes a walk on from a life's last held epoch, and reports whether anything is lost from there on.
func (q *inquiry) walkLostEnd(id chain.Stream, walk *expiry.Walk, lastHeld uint32) (isLost bool, err error) {
	files := q.server.store
	err = files.EachAwaited(id, files.Shown(id, chain.Range{First: lastHeld, Last: chain.Everything.Last}), func(awaited *store.Awaited) error {
		isLost = true
		walk.Step(awaited.AsHeld())
		return q.charge(price.LookUp)
	})
	return isLost, err
}
