package batching

import (
	"sync"
	"sync/atomic"
	"time"
)

// An intruder can silence an emitter with SIGSTOP, or by freezing its cgroup, and let
// it go on later. The stream would show a host that had nothing to say. So an emitter
// that finds that it has not run for a while seals a clean stop, dated when it last
// ran, and opens a new epoch. A rebuild reports that as any other stop (R25).

// A freeze is a time in which the process did not run.
type freeze struct {
	number int       // it is the emitter's first, second, and so on
	began  time.Time // by the hosts' clock
}

// A freezeDetector is told again and again that the process is running.
type freezeDetector struct {
	last atomic.Pointer[freeze] // nil before the first

	mu      sync.Mutex
	started bool
	awakeAt time.Duration // the emitter's uptime when it was last told
}

// awake says that the process runs at an uptime, and at the time now by the hosts'
// clock. Only the uptime decides, so a step of that clock is no freeze.
func (d *freezeDetector) awake(uptime time.Duration, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	asleep := uptime - d.awakeAt
	if d.started && asleep > frozenAfter {
		next := &freeze{number: 1, began: now.Add(-asleep)}
		if last := d.last.Load(); last != nil {
			next.number = last.number + 1
		}
		d.last.Store(next)
	}
	d.started = true
	d.awakeAt = max(d.awakeAt, uptime)
}

// watchForFreezes keeps the detector informed, and has idle hosts seal each freeze.
func (e *Emitter) watchForFreezes() {
	var handled *freeze
	for ; e.running.Err() == nil; sleep(e.running, awakeEvery) {
		e.freezes.awake(e.uptime(), e.config.Now())
		last := e.freezes.last.Load()
		if last == handled {
			continue
		}
		handled = last
		e.log.Warn("the emitter has not run for a while, and seals that as a stop", "since", last.began)
		// Not on this goroutine: turning many hosts takes long enough to look like another freeze.
		e.tasks.Go(func() {
			for _, h := range e.hosts {
				h.turnIfDue()
			}
		})
	}
}

// unsealedFreeze returns a freeze that h's stream does not show yet, or nil. The caller holds h.mu.
func (h *Host) unsealedFreeze(now time.Time) *freeze {
	// On waking, an entry can get here before the detector's own goroutine has run.
	if now.Sub(h.sealedAt).Abs() > frozenAfter {
		h.e.checkForFreeze(now)
	}
	last := h.e.freezes.last.Load()
	if last == nil || last.number == h.sealedFreezes {
		return nil
	}
	return last
}

// checkForFreeze informs the detector out of turn. It does not start it, because
// nothing keeps it informed while an emitter opens, which can take long.
func (e *Emitter) checkForFreeze(now time.Time) {
	e.freezes.mu.Lock()
	started := e.freezes.started
	e.freezes.mu.Unlock()
	if started {
		e.freezes.awake(e.uptime(), now)
	}
}

// sealFreeze returns the time at which h's stream stops for f. If h has missed an
// earlier freeze too, the stop covers both. The caller holds h.mu.
func (h *Host) sealFreeze(f *freeze) time.Time {
	missedAnother := f.number > h.sealedFreezes+1
	h.sealedFreezes = f.number
	if missedAnother || h.sealedAt.After(f.began) {
		return h.sealedAt
	}
	return f.began
}

// mustTurn reports whether the open epoch may take no more entries. The caller holds h.mu.
func (h *Host) mustTurn(now time.Time) bool {
	return !now.Before(h.epoch.ends) || h.unsealedFreeze(now) != nil
}
