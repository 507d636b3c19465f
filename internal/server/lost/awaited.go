package lost

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// What a missing object had is not called lost, since only the operator knows whether its disk will come back (R43).
// But it is listed with the losses once repair has brought all that it can, and leaves the margin alone once it is accepted.

// reviewAwaited does that from time to time. After a failure, it begins again the next time.
func (s *Search) reviewAwaited(ctx context.Context) {
	began := time.Now()
	if !s.config.MayAwait() {
		s.nextAwaitedAt = began.Add(awaitedRest)
		if len(s.awaited) > 0 {
			s.listAwaited(nil)
		}
		return
	}
	if began.Before(s.nextAwaitedAt) || !s.config.Repairer.IsLevel() {
		return
	}
	defer func() { s.nextAwaitedAt = time.Now().Add(awaitedRest + awaitedRestFactor*time.Since(began)) }()

	accepted := s.readAccepted()
	var all []Hole
	for _, stream := range s.config.Store.Streams("") {
		holes, err := s.applyAccepted(stream, accepted)
		if err != nil || ctx.Err() != nil {
			return
		}
		all = append(all, holes...)
	}
	s.listAwaited(all)
}

func (s *Search) listAwaited(holes []Hole) {
	s.awaited = holes
	s.list(s.findings.Load().Lost)
}

// applyAccepted returns the runs of entries that are still awaited.
func (s *Search) applyAccepted(stream chain.Stream, accepted acceptedHoles) (holes []Hole, err error) {
	s.config.PayForLookUp(stream)
	err = s.config.Store.EachAwaited(stream, chain.Everything, func(awaited *store.Awaited) error {
		hole := holeOf(stream, awaited)
		last := len(holes) - 1
		switch {
		case accepted.covers(hole):
			s.config.Store.AcceptLoss(awaited)
		case last >= 0 && (hole.First <= holes[last].Last+1 || len(holes) == maxHoles):
			holes[last].First, holes[last].Last = min(holes[last].First, hole.First), max(holes[last].Last, hole.Last)
		default:
			holes = append(holes, hole)
		}
		return nil
	})
	return holes, err
}

// holeOf is empty for an epoch without entries, and its Last is then below its First. So accepting it gives up no entry that is held.
func holeOf(stream chain.Stream, awaited *store.Awaited) Hole {
	first, next := awaited.Numbers()
	return Hole{Stream: stream, First: first, Last: max(next, 1) - 1}
}
