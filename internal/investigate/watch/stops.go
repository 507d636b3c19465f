package watch

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file decides whether a host has stopped (R39).
//
// A saved stop may be on only one honest server of the seven that answer, so no vote can find
// it. But it is signed, and one server that shows it is enough (R18). The same goes for a start.

// A signedEnd is the furthest that a host was shown to have signed.
type signedEnd struct {
	place
	nextSeq uint64
	isStop  bool
	endsRun bool
}

// hasLostEnd reports whether the last of h is lost, so that nothing shows whether it has stopped.
func (h *host) hasLostEnd() bool { return h.exists() && h.lostAfter == h.end }

// isStopped goes by a signature, unless four servers claim more.
func (h *host) isStopped() bool {
	if h.hasLostEnd() {
		return false
	}
	if h.signed.compare(h.end) >= 0 {
		return h.signed.endsRun
	}
	return h.plainStop == h.end
}

// isPaused reports whether the last that h has signed is a stop that may be that for a freeze. It may also be the last
// stop of an earlier release, and a host that runs on shows that at once. So it does not count as running.
func (h *host) isPaused() bool {
	return h.signed.compare(h.end) >= 0 && h.signed.isStop && !h.signed.endsRun
}

// needsProof reports whether one server's claim, if it is true, may change whether h has stopped.
func (h *host) needsProof(claim head) bool {
	isNews := claim.end.life == h.end.life && claim.end.compare(h.end) >= 0 && claim.end.compare(h.signed.place) > 0
	if !isNews || h.isRetired() {
		return false
	}
	if h.isStopped() || h.isPaused() {
		return claim.end != h.end
	}
	return claim.endsInStop
}

// proveStops has each server show the ends that need proof. What is not shown is asked for at the next look.
func (w *Watcher) proveStops(ctx context.Context, lists []list) {
	claims := map[int]map[chain.Stream]chain.Position{}
	for _, l := range lists {
		claims[l.server] = map[chain.Stream]chain.Position{}
		for name, claim := range l.heads {
			if h := w.hosts[name]; h != nil && h.needsProof(claim) {
				claims[l.server][claim.stream(name)] = claim.end.Position
			}
		}
	}

	var mu sync.Mutex // for the hosts
	askServers(ctx, func(ctx context.Context, server int) (struct{}, error) {
		streams := slices.Collect(maps.Keys(claims[server]))
		for some := range slices.Chunk(streams, stopsAtOnce) {
			ends, err := w.gatherer.ShowEnds(ctx, server, some, claims[server])
			mu.Lock()
			for _, end := range ends {
				w.hosts[end.Host].takeSigned(end)
			}
			mu.Unlock()
			if err != nil {
				break // so a liar's inventions cost little
			}
		}
		return struct{}{}, nil
	})
}

func (h *host) takeSigned(end gather.LastSigned) {
	at := place{h.end.life, end.Position}
	if at.compare(h.signed.place) > 0 {
		h.signed = signedEnd{place: at, nextSeq: end.NextSeq, isStop: end.IsStop, endsRun: end.EndsRun}
	}
}
