package catchup

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A Level finds the latest time before which the server holds all that was saved.
//
// A view shows that only if it has no unsettled stream. On a slow disk, some stream that is being written
// to may be unsettled in every view. So a Level goes by the stream: it keeps the time for which each was
// last settled, and takes the earliest. What was once held stays so, since a round loses nothing.
//
// The time zero stands for none.
type Level struct {
	round uint64
	at    time.Duration
	// settledAt has the streams that were unsettled in the last view. All others were settled for comparedAt.
	settledAt  map[chain.Stream]time.Duration
	comparedAt time.Duration
}

// Review takes in a view that the tracker has just made, and returns the time.
func (l *Level) Review(t *Tracker, v *View) time.Duration {
	if l.round != t.round {
		*l = Level{round: t.round}
	}
	namesAllDoubts := v.State == chain.Ready && t.listers().Len() >= Witnesses && !v.MayLackAwaited
	if !namesAllDoubts {
		return l.at
	}

	earliest := v.ComparedAt
	settledAt := make(map[chain.Stream]time.Duration, len(v.unsettledStreams))
	for _, stream := range v.unsettledStreams {
		at, wasUnsettled := l.settledAt[stream]
		if !wasUnsettled {
			at = l.comparedAt
		}
		if lag := t.lags[stream]; lag != nil {
			at = max(at, lag.settledAt)
		}
		settledAt[stream] = at
		earliest = min(earliest, at)
	}
	l.settledAt, l.comparedAt = settledAt, v.ComparedAt
	l.at = max(l.at, earliest)
	return l.at
}

// noteIfSettled records that a pass has brought all that was saved before its lists, even if newer lists show more.
func (t *Tracker) noteIfSettled(l *lag, pass *Pass) {
	if isSettled(pass.doubts[:], unheard(t.listersOf(pass)), chain.Everything.Last) {
		l.settledAt = max(l.settledAt, pass.listedAt)
	}
}

// oldestListAt returns when the oldest of the lists that count was asked for.
func (t *Tracker) oldestListAt() time.Duration {
	oldest := t.now
	for peer := range t.listers().All() {
		oldest = min(oldest, t.peers[peer].askedAt)
	}
	return oldest
}
