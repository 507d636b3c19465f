package server

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// longestListed bounds how long a life stays in the lists of the fleet once all of it has expired.
const longestListed = 90 * 24 * time.Hour

// listedStreams returns the lives for a list of the whole fleet. It leaves out those that expired whole a retention ago,
// or the list would grow for ever (R33). The clock decides only that: the cut is kept, and is in each statement about its host.
//
// It also returns the newest cut of those that it leaves out and that the caller may see, or nil.
func (r *response) listedStreams() (listed []chain.Stream, lastLeftOut *trust.Cut) {
	s := r.server
	retention := s.Cluster().Retention()
	oldest := s.config.Now().Add(-retention - min(retention, longestListed))
	listed = s.store.StreamsWithout(func(whole *trust.Cut) bool {
		isLeftOut := whole.Date.Before(oldest) && !s.keepsSomeOf(chain.StreamOf(whole))
		isNewer := lastLeftOut == nil || whole.Date.After(lastLeftOut.Date)
		if isLeftOut && isNewer && r.to.maySee(whole.Host) {
			lastLeftOut = whole
		}
		return isLeftOut
	})
	return listed, lastLeftOut
}

// endList ends a list of heads. A cut after its Mark tells the reader how far back the list has every life.
func (r *response) endList(mark *wire.Mark, lastLeftOut *trust.Cut) error {
	if err := r.send(mark, 0); err != nil || lastLeftOut == nil {
		return err
	}
	return r.send(&wire.Cut{Cut: *lastLeftOut}, 0)
}

// keepsSomeOf is for a life that is cut whole. A quiet hold can suspend the cuts of lives that were erased long ago, so that alone is not enough.
func (s *Server) keepsSomeOf(life chain.Stream) bool {
	if !s.store.KeepsBelowCut(life) {
		return false
	}
	stretches, err := s.store.Stretches(life)
	return err != nil || len(stretches) > 0
}
