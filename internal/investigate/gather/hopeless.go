package gather

import (
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file ends the wait for seven answers once they are out of reach.
//
// With three servers down, it takes all three liars to make up the seven. Once one of them has had its time
// and failed, the result is incomplete whatever the other two say. Each would otherwise be heard out
// in turn, for a statement, for a listing, for an epoch that it has boasted of, and for an invented life.

// isWaitHopeless reports whether a step may go on without the servers that are unheard in it.
// Those in spent have used up their time, in this step or before.
//
// Nothing is lost by that. Seven answers would take one from a server that is down or spent, or the host is
// incomplete already. And no more than three are left out beside those that are down, so of four holders
// that are up, one has been heard. The others are then asked for each share that is missing, like any doubted server.
func isWaitHopeless(unheard, down, spent disperse.Set, isIncomplete bool) bool {
	withinReach := disperse.Everyone &^ down &^ (spent & unheard)
	hasHadItsTime := spent&(unheard|down) != 0
	areOutOfReach := hasHadItsTime && !quorum.HeardEnough(withinReach.Len())
	comeTooLate := isIncomplete && spent != 0
	return (areOutOfReach || comeTooLate) && quorum.MayDoWithout(unheard&^down)
}

// notWorthWaitingFor returns the doubted servers, and all that are unheard in a step if to wait for them is hopeless.
//
// A server is down only once it has had all its tries for a statement, or all its time. A holder
// that has merely lost a connection would otherwise be a fourth that is left out.
func (w *statementWatcher) notWorthWaitingFor(unheard disperse.Set) disperse.Set {
	doubted := w.health.doubted()
	spent := doubted
	var down disperse.Set
	for server := range w.answers {
		wasSlow := w.wasSlow[server].Load()
		if wasSlow {
			spent = spent.With(server)
		}
		a := w.answers[server].Load()
		if a != nil && a.statement == nil && (wasSlow || a.tries >= maxTries) {
			down = down.With(server)
		}
	}
	if isWaitHopeless(unheard, down, spent, w.hasFallenShort.Load()) {
		return doubted | unheard
	}
	return doubted
}
