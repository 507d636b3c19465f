package server

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// longestListed bounds how long a life stays in the lists of the fleet once all of it has expired.
const longestListed = 90 * 24 * time.Hour

// listedStreams returns the lives for a list of the whole fleet. It leaves out those that expired whole a retention ago,
// or the list would grow for ever (R33). The clock decides only that: the cut is kept, and is in each statement about its host.
func (s *Server) listedStreams() []chain.Stream {
	retention := s.Cluster().Retention()
	oldest := s.config.Now().Add(-retention - min(retention, longestListed))
	return s.store.StreamsWithout(func(whole *trust.Cut) bool { return whole.Date.Before(oldest) && !s.keepsSomeOf(chain.StreamOf(whole)) })
}

// keepsSomeOf is for a life that is cut whole. A quiet hold can suspend the cuts of lives that were erased long ago, so that alone is not enough.
func (s *Server) keepsSomeOf(life chain.Stream) bool {
	if !s.store.KeepsBelowCut(life) {
		return false
	}
	stretches, err := s.store.Stretches(life)
	return err != nil || len(stretches) > 0
}
