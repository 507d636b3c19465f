package gather

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// vet returns the statements that are to say where to look in this life. It checks the
// costly claims that only liars may be making, and sets aside the statements whose claims
// are not borne out by what the host signed.
//
// A statement is set aside for this life and this question only. Its server may be
// honest: a thief's unsigned headers can mislead it about a window.
func (l *life) vet(ctx context.Context, p *panel, uncheckedStart int) (view, error) {
	var invented disperse.Set // name the life, and have nothing of it to show
	var mistaken disperse.Set // are wrong about the window
	spans := probedEpochs{}
	for {
		v, err := p.quorum(ctx, invented|mistaken)
		if err != nil {
			return v, err
		}
		v, failed, err := l.checkExistence(ctx, p, v, invented|mistaken)
		if err != nil {
			return v, err
		}
		if failed != 0 {
			invented |= failed
			continue
		}
		failed, err = l.checkWindow(ctx, &v, p.question.Window, uncheckedStart, spans)
		if err != nil {
			return v, err
		}
		if failed != 0 {
			mistaken |= failed
			continue
		}
		if v.usable.Len() >= disperse.Quorum {
			return v, nil
		}
		return l.reinstate(p, invented, mistaken), nil
	}
}

// checkExistence returns the servers that name a life which may be their invention, and
// that cannot back their statements. Those are all caught or doubted, so it is safe to
// do without them (see whomToDoubt).
//
// Liars choose how long their examination takes. Honest statements are usually still on
// their way, and once seven deny the life, its examination no longer matters. So
// checkExistence watches for those too, and returns the statements to go on with.
func (l *life) checkExistence(ctx context.Context, p *panel, v view, setAside disperse.Set) (_ view, failed disperse.Set, err error) {
	number := l.stream.Life
	holders := v.holders(number)
	if !v.needed(holders) || backed(holders&^l.roster.caughtServers()) {
		return v, 0, nil
	}
	if holders&^l.roster.doubted() == 0 {
		return v, holders, nil
	}
	for server := range holders.All() {
		l.examine(v.answers[server]) // all at once
	}

	for server := range holders.All() {
		for examined := false; !examined && !l.roster.caughtServers().Has(server); {
			changed := p.changed.next()
			latest := p.view(setAside)
			if !latest.needed(latest.holders(number)) {
				return latest, 0, nil
			}
			select {
			case <-v.answers[server].examined:
				examined = true
			case <-changed:
			case <-ctx.Done():
				return v, 0, context.Cause(ctx)
			}
		}
		failed |= only(server) & l.roster.caughtServers()
	}
	return v, failed, nil
}

// probedEpochs sums up what the host signed in the epochs that were read to check a
// claim. It has nil for those in which nothing signed was found.
type probedEpochs map[uint32]*chain.Span

// checkWindow returns the first server whose landmarks are not as it says.
func (l *life) checkWindow(ctx context.Context, v *view, window chain.Window, uncheckedStart int, spans probedEpochs) (failed disperse.Set, err error) {
	if window == chain.Whole {
		return 0, nil // everything is read anyway, and epochs that do not exist cost next to nothing
	}
	for _, mark := range v.landmarks(l.stream.Life, uncheckedStart) {
		began := time.Now()
		_, probed := spans[mark.epoch]
		possible := 1 <= mark.epoch && mark.epoch <= seal.MaxEpoch
		if !probed && possible && !l.roster.doubted().Has(mark.server) {
			spans[mark.epoch], err = l.probe(ctx, mark.epoch)
			if err != nil {
				return 0, err
			}
		}
		if span := spans[mark.epoch]; span == nil || !mark.test(window, span) {
			l.waste(only(mark.server), began)
			return only(mark.server), nil
		}
	}
	return 0, nil
}

// probe reads one epoch without passing it on. It returns nil if nothing in it is signed.
func (l *life) probe(ctx context.Context, epoch uint32) (span *chain.Span, err error) {
	err = l.sweep(ctx, chain.Only(epoch), chain.MaxEpochBatches, func(it item) error {
		if it.signed() {
			span = new(it.Span())
		}
		return nil
	})
	return span, err
}

// reinstate is for when fewer than seven statements are left. It takes back those that
// were mistaken about the window, the cheapest first, and so follows their claims after all.
//
// Nothing tells three liars from three honest servers that a thief has misled, so this is a
// trade. A short detour is made in any case, since it gives a complete answer. A long one
// would let liars have a whole life read for an hour of it. Doing without three statements
// instead leaves the answer incomplete, and loses no entry: one of its four holders is left.
func (l *life) reinstate(p *panel, invented, mistaken disperse.Set) view {
	number := l.stream.Life
	for mistaken != 0 {
		v := p.view(invented | mistaken)
		var detours [disperse.Servers]int
		for server := range mistaken.All() {
			wider := p.view(invented | mistaken&^only(server))
			detours[server] = v.detour(number, &wider)
		}
		cheapest := slices.MinFunc(slices.Collect(mistaken.All()), func(a, b int) int { return detours[a] - detours[b] })

		affordable := l.detoured+detours[cheapest] <= maxDetour
		dispensable := (invented | mistaken).Len() <= disperse.Liars
		if dispensable && !affordable {
			break
		}
		l.detoured += detours[cheapest]
		mistaken &^= only(cheapest)
	}
	return p.view(invented | mistaken)
}
