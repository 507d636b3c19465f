package watch

import (
	"context"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file gives a trail to every life that four servers list, whether or not it speaks for its host (R39).
//
// A trail begins where the life ended when the watcher began, by the servers' dates. That may be long before
// the watcher first sees the life. Four servers must have had that end by then, so an honest one had.

// A beginning is the search for the place at which a trail begins.
type beginning struct {
	stream chain.Stream
	old    chain.Position // the furthest that is known to have come before the watcher began
	later  uint32         // the lowest epoch that is known not to have ended by then
}

func (b *beginning) isFound() bool { return b.later <= b.old.Epoch+1 }

// probe returns the epoch to ask about. Nearly all lives begin near their end, so it looks there first.
func (b *beginning) probe(step uint32) uint32 {
	return b.later - min(step, (b.later-b.old.Epoch)/2)
}

// beginTrails also forgets the lives that no server lists.
func (w *Watcher) beginTrails(ctx context.Context) error {
	maps.DeleteFunc(w.trails, func(stream chain.Stream, _ *trail) bool {
		return !slices.ContainsFunc(w.lists, func(l list) bool { return l.headOf(stream).end.life != 0 })
	})
	beginnings := map[chain.Stream]*beginning{}
	// A life that four list is in one of any lists but three.
	for _, l := range w.lists[:len(w.lists)-disperse.Liars] {
		for stream := range l.lives() {
			if w.trails[stream] != nil || beginnings[stream] != nil {
				continue
			}
			if last := w.lastEpochOf(stream); last != 0 {
				oldPart := func(l list) chain.Position { return w.oldPartOf(l.headOf(stream)) }
				beginnings[stream] = &beginning{stream: stream, old: fourthHighest(w.lists, oldPart, chain.Position.Compare), later: last}
			}
		}
	}
	for some := range slices.Chunk(slices.Collect(maps.Values(beginnings)), 8*partsAtOnce) {
		if err := w.findBeginnings(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

// oldPartOf returns how much of a life one server's head shows to be older than the watcher, or zero.
func (w *Watcher) oldPartOf(claim head) chain.Position {
	since := w.since.UnixMicro()
	// The host's date counts only while no time has passed in which it could have backdated a start.
	wasOpen := w.isFirstLook && claim.opened < since
	switch {
	case claim.received < since-census.DefaultSilence.Microseconds():
		return claim.end.Position
	case claim.received < since, wasOpen:
		return chain.Position{Epoch: claim.end.Epoch} // a trouble of the last minute is still worth an alert
	}
	return chain.Position{}
}

// findBeginnings keeps the trails that it has begun, even if a later question fails.
func (w *Watcher) findBeginnings(ctx context.Context, beginnings []*beginning) error {
	for step := uint32(1); ; step = min(2*step, 1<<30) {
		var left []*beginning
		var probes []epochOfALife
		for _, b := range beginnings {
			if b.isFound() {
				w.trails[b.stream] = newTrail(b.stream, b.old)
			} else {
				left, probes = append(left, b), append(probes, epochOfALife{b.stream, b.probe(step)})
			}
		}
		if len(left) == 0 {
			return nil
		}
		answers, err := askServers(ctx, func(ctx context.Context, server int) ([]head, error) {
			return w.askEarlierHeads(ctx, server, probes)
		})
		if err != nil {
			return err
		}
		for place, b := range left {
			endIfOld := func(heads []head) chain.Position {
				if heads[place].end.Epoch != probes[place].epoch || heads[place].received >= w.since.UnixMicro() {
					return chain.Position{}
				}
				return heads[place].end.Position
			}
			if end := fourthHighest(answers, endIfOld, chain.Position.Compare); end.Epoch != 0 {
				b.old = end
			} else {
				b.later = probes[place].epoch
			}
		}
		beginnings = left
	}
}
