package gather

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// chooseStatements returns the statements that are to say where to look in this life. It
// checks the costly claims that only liars may be making, and sets aside the statements whose
// claims are not borne out by what the host signed.
//
// A statement is set aside for this life and this question only. Its server may be
// honest: a thief's unsigned headers can mislead it about a window.
func (l *lifeReader) chooseStatements(ctx context.Context, statements *statementWatcher, uncheckedStart int) (view, error) {
	var invented disperse.Set // name the life, and have nothing of it to show
	var mistaken disperse.Set // are wrong about the window
	spans := probedEpochs{}
	for {
		v, err := statements.awaitSeven(ctx, invented|mistaken)
		if err != nil {
			return v, err
		}
		v, failed, err := l.checkExistence(ctx, statements, v, invented|mistaken)
		if err != nil {
			return v, err
		}
		if failed != 0 {
			invented |= failed
			continue
		}
		failed, err = l.checkWindow(ctx, &v, statements.question.Window, uncheckedStart, spans)
		if err != nil {
			return v, err
		}
		if failed != 0 {
			mistaken |= failed
			continue
		}
		if v.isEnough() {
			return v, nil
		}
		return l.reinstate(statements, invented, mistaken), nil
	}
}

// checkExistence returns the servers that name a life which may be their invention, and
// that cannot back their statements. It is safe to do without those: see quorum.WhomToDoubt
// and isWaitHopeless.
//
// Liars choose how long their challenge takes. Honest statements are usually still on
// their way, and once seven deny the life, its challenge no longer matters. So
// checkExistence watches for those too, and returns the statements to go on with.
func (l *lifeReader) checkExistence(ctx context.Context, statements *statementWatcher, v view, setAside disperse.Set) (_ view, failed disperse.Set, err error) {
	number := l.stream.Life
	holders := v.holders(number)
	if !v.mustLook(holders) || quorum.Believed(holders&^l.health.caughtServers()) {
		return v, 0, nil
	}
	if holders&^l.health.doubted() == 0 {
		return v, holders, nil
	}
	look := time.NewTicker(l.gatherer.patience / looksInPatience)
	defer look.Stop()
	wait := l.gatherer.waiting.begin()
	defer wait.end()
	for server := range holders.All() {
		l.challenger.challenge(v.answers[server]) // all at once
	}

	for server := range holders.All() {
		ended := false
		for !ended && !l.health.caughtServers().Has(server) {
			changed := statements.changed.next()
			latest := statements.view(setAside)
			if !latest.mustLook(latest.holders(number)) {
				return latest, 0, nil
			}
			select {
			case <-v.answers[server].challengeEnded:
				ended = true
			case <-changed:
			case <-look.C:
				isWorthWaiting := !statements.notWorthWaitingFor(holders | disperse.Everyone&^latest.spoke).Has(server)
				if !isWorthWaiting && quorum.MayDoWithout(setAside|failed.With(server)) {
					return v, failed.With(server), nil
				}
			case <-ctx.Done():
				return v, 0, context.Cause(ctx)
			}
		}
		if l.health.caughtServers().Has(server) {
			failed = failed.With(server)
		}
	}
	return v, failed, nil
}

// probedEpochs sums up what the host signed in the epochs that were read to check a
// claim. It has nil for those in which nothing signed was found.
type probedEpochs map[uint32]*chain.Span

// checkWindow returns the first server whose epochs, at a spot check, are not as it says.
func (l *lifeReader) checkWindow(ctx context.Context, v *view, window chain.Window, uncheckedStart int, spans probedEpochs) (failed disperse.Set, err error) {
	if window == chain.Whole {
		return 0, nil // everything is read anyway, and epochs that do not exist cost next to nothing
	}
	for _, mark := range v.spotChecks(l.stream.Life, uncheckedStart) {
		began := time.Now()
		_, probed := spans[mark.epoch]
		possible := 1 <= mark.epoch && mark.epoch <= seal.MaxEpoch
		if !probed && possible && !l.health.doubted().Has(mark.server) {
			spans[mark.epoch], err = l.probe(ctx, mark.epoch)
			if err != nil {
				return 0, err
			}
		}
		if span := spans[mark.epoch]; span == nil || !mark.test(window, span) {
			l.challenger.waste(only(mark.server), began)
			return only(mark.server), nil
		}
	}
	return 0, nil
}

// probe reads one epoch without passing it on. It returns nil if nothing in it is signed.
func (l *lifeReader) probe(ctx context.Context, epoch uint32) (span *chain.Span, err error) {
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
func (l *lifeReader) reinstate(statements *statementWatcher, invented, mistaken disperse.Set) view {
	number := l.stream.Life
	for mistaken != 0 {
		v := statements.view(invented | mistaken)
		var detours [disperse.Servers]int
		for server := range mistaken.All() {
			wider := statements.view(invented | mistaken&^only(server))
			detours[server] = v.detour(number, &wider)
		}
		cheapest := slices.MinFunc(slices.Collect(mistaken.All()), func(a, b int) int { return detours[a] - detours[b] })

		affordable := l.detoured+detours[cheapest] <= maxDetour
		dispensable := quorum.MayDoWithout(invented | mistaken)
		if dispensable && !affordable {
			break
		}
		l.detoured += detours[cheapest]
		mistaken &^= only(cheapest)
	}
	return statements.view(invented | mistaken)
}
