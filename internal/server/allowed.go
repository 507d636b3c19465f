package server

import (
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/spare"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file sends a peer what it has asked for no faster than its link can spare (R17).

// valves has one for each peer.
type valves [disperse.Servers]*spare.Valve

func newValves() (all valves) {
	for peer := range all {
		all[peer] = spare.NewValve()
	}
	return all
}

// valve returns the one that all of a peer's connections share, or nil if the caller is no peer.
func (r *response) valve() *spare.Valve {
	peer := r.server.Cluster().IndexOf(r.to.key)
	if !r.to.isPeer() || peer < 0 {
		return nil
	}
	return r.server.valves[peer]
}

// allow takes a peer's grant.
func (r *response) allow(q *wire.Allow) error {
	valve := r.valve()
	if valve == nil {
		return errPeersOnly
	}
	r.isPressing = true
	valve.Grant(float64(q.BytesPerSecond), q.For)
	return r.send(&wire.Allowed{SentAt: r.server.uptime()}, 0)
}

// keepToGrant paces the rest of the answer, if it is for a peer.
func (r *response) keepToGrant() {
	valve := r.valve()
	if valve == nil {
		return
	}
	r.to.conn.SetPace(func(wanted int) (int, error) {
		defer r.to.extendWriteDeadline()
		return valve.TakePiece(r.to.meter.Context(), wanted)
	})
}
