package gather

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A stragglerWatch follows a wait for answers that only make up the seven, and charges the
// run's standing with the time that the run loses by it.
//
// Liars can answer truly, each time just before the patience ends. For one host that costs
// little, and so one host never leads to doubt in this way. For a fleet it would cost hours.
// Nothing tells them from honest servers that are slow, so only what the waiting really costs
// is counted: see Gatherer.costOfWaiting.
type stragglerWatch struct {
	gatherer *Gatherer
	health   *serverHealth
	account  *account
	began    time.Time // when the servers were asked

	overdue disperse.Set
	since   time.Time // from when they have not been charged yet
}

// watch is told how long the answers took that are in, and whose are not. It returns when
// to call it again, or nil if only another answer can change anything.
//
// The measure is the fourth answer, which liars can neither hasten nor delay past the honest ones.
func (w *stragglerWatch) watch(took []time.Duration, pending disperse.Set) <-chan time.Time {
	w.end()
	if len(took) < disperse.Needed || !quorum.MayDoWithout(pending) {
		return nil
	}
	slices.Sort(took)
	due := w.began.Add(3*took[disperse.Needed-1] + farAway)
	if timeLeft := time.Until(due); timeLeft > 0 {
		return time.After(timeLeft)
	}
	w.overdue = pending
	w.since = time.Now()
	return time.After(w.gatherer.patience / looksInPatience)
}

// end charges what is outstanding.
func (w *stragglerWatch) end() {
	if w.overdue == 0 {
		return
	}
	delay := w.gatherer.costOfWaiting(time.Since(w.since), w.account)
	w.health.standing.chargeDelay(&w.health.charge, w.overdue, delay)
	w.overdue = 0
}
