package gather

import (
	"context"
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file waits out servers that go away during a run.
//
// A server is away if it has answered before, and now fails at once or says that it is starting. A step that
// falls short for want of such servers decides nothing. It waits until one is back, and then begins again.
// Servers that were down from the start are not waited for, so a run with too few of them ends promptly.

// looksAway reports whether a try that began at some moment has ended as it does during a restart.
func (g *Gatherer) looksAway(began time.Time, state chain.State, err error) bool {
	if err == nil {
		return state == chain.Starting
	}
	if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal && refusal.Code != wire.CodeLater {
		return false
	}
	wasWithdrawn := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
	isOurDoing := wasWithdrawn || errors.Is(err, errNoRoom) || errors.Is(err, errTooMuch)
	return !isOurDoing && g.failedAtOnce(began, err)
}

// mayReturn returns those of the servers that are away for which a step is to wait. It has wanted them since some moment.
//
// Four include an honest one, and are waited for while the run has time. Fewer may be liars who hang up, so
// a host waits only one patience for each. That is not held against them, since it could cost an honest one a later share.
func (a *asker) mayReturn(away disperse.Set, since time.Time) disperse.Set {
	if away == 0 || a.gatherer.waiting.isSpent() {
		return 0
	}
	if quorum.Believed(away) {
		return away
	}
	return away &^ a.health.noteAbsence(away, since) &^ a.health.heardOut
}

// An outage is what one step remembers of its waits for servers that were away.
type outage struct {
	statements *statementWatcher
	waits      int
	hadStarted disperse.Set // were past starting before the step's last try
}

// awaitReturn reports whether one of the servers that a try has missed is back, so that the step
// should begin again. Those in answered did not fail, but said that they were starting.
func (o *outage) awaitReturn(ctx context.Context, missed, answered disperse.Set) bool {
	// A server also says that of a single answer, if it cannot read an object. That may last for good.
	away := missed &^ (answered & o.hadStarted)
	asker := o.statements.asker
	o.waits++
	if o.waits > maxWaitsInStep {
		return false
	}
	for since := time.Now(); ; {
		awaited := asker.mayReturn(away, since)
		if awaited == 0 || sleep(ctx, returnPause) != nil {
			return false
		}
		if back := o.findStarted(ctx, awaited); back != 0 {
			o.hadStarted |= back
			return true
		}
	}
}

// findStarted returns those of some servers that promptly say that they are past starting.
func (o *outage) findStarted(ctx context.Context, servers disperse.Set) (started disperse.Set) {
	g := o.statements.asker.gatherer
	ctx, cancel := context.WithTimeout(ctx, g.patience/2)
	defer cancel()
	found := make(chan disperse.Set)
	for server := range servers.All() {
		go func() {
			statement, err := o.statements.receive(ctx, server)
			if err == nil && statement.State != chain.Starting {
				found <- only(server)
			} else {
				found <- 0
			}
		}()
	}
	for range servers.Len() {
		started |= <-found
	}
	return started
}

// awaySinceOtherHosts returns the servers that were of use for other hosts of the run, and are away for this one.
func (w *statementWatcher) awaySinceOtherHosts() (away disperse.Set) {
	if !w.asker.isAmongOthers {
		return 0
	}
	for server := range w.answers {
		a := w.answers[server].Load()
		if a != nil && a.looksAway && w.asker.gatherer.wasUsable[server].Load() {
			away = away.With(server)
		}
	}
	return away
}
