package lost

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file says what a server knows while its repair fails. A pass waits for repair, and so finds nothing then.
//
// That peers claim something and withhold it shows no lack, since it may never have been saved.
// A hole that the stream's own later records prove saved does, whatever the peers say.

// CannotFetch reports whether repair has failed, and has left a hole that the host has called saved.
func (s *Search) CannotFetch() bool {
	return s.cannotFetch.Load() && s.config.Repairer.Status().Unrepaired > 0
}

// reviewUnfetched looks for one such hole, first where it has found the last.
func (s *Search) reviewUnfetched(ctx context.Context) {
	if s.config.Repairer.Status().Unrepaired == 0 {
		s.cannotFetch.Store(false)
		return
	}
	began := time.Now()
	if began.Before(s.nextUnfetchedAt) {
		return
	}
	streams := slices.Collect(s.config.Repairer.UnsettledStreams())
	if last := slices.Index(streams, s.unfetched); last > 0 {
		streams[0], streams[last] = streams[last], streams[0]
	}
	found := slices.IndexFunc(streams, func(stream chain.Stream) bool { return ctx.Err() == nil && s.hasProvenHole(stream) })
	if found >= 0 {
		s.unfetched = streams[found]
	}
	s.cannotFetch.Store(found >= 0)
	s.nextUnfetchedAt = time.Now().Add(unfetchedRest + unfetchedRestFactor*time.Since(began))
}

// hasProvenHole passes over the losses that the operator has accepted. What cannot be read proves nothing.
func (s *Search) hasProvenHole(stream chain.Stream) bool {
	stretches, err := s.config.Store.Stretches(stream)
	cut := s.config.Store.Cut(stream) // this comes second, or what a new cut has taken would be a hole
	if err != nil || isOneChain(stretches, cut.FirstKept()) {
		return false
	}
	holes, _, err := s.provenHoles(stream, stretches, cut)
	return err == nil && len(s.withoutAccepted(holes)) > 0
}
