package hostile

import (
	"github.com/shardwitness/shardwitness/internal/server/spare"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has the front keep to a peer's grant in the real server's place (R17).
// The front passes on whole frames, so it would turn an even answer into bursts.

func (s *session) valve() *spare.Valve {
	valve, _ := s.front.valves.LoadOrStore(s.caller.Key, spare.NewValve())
	return valve.(*spare.Valve)
}

// takeGrant returns the grant to give the real server.
func (s *session) takeGrant(grant *wire.Allow) *wire.Allow {
	s.valve().Grant(float64(grant.BytesPerSecond), grant.For)
	return &wire.Allow{BytesPerSecond: wire.MaxAllowedRate, For: wire.LongestAllowed}
}

func (s *session) keepToGrant() {
	valve := s.valve()
	s.conn.SetPace(func(wanted int) (int, error) { return valve.TakePiece(s.ctx, wanted) })
}
