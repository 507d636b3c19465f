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
	return s.store.StreamsWithout(func(whole *trust.Cut) bool { return whole.Date.Before(oldest) })
}
