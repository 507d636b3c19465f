package server

import (
	"sync/atomic"
	"time"
)

const (
	// Backfill may be this many times the live bytes: a stall is then made up in a
	// third of its length, and the disk is not asked for all of it at once.
	backfillTimes  = 3
	minBackfill    = 16 << 20 // bytes a second
	maxKeptDelay   = time.Second
	paceMemory     = time.Second
	backfillLull   = 300 * time.Millisecond
	repairTurnTime = 20 * time.Millisecond
)

// A backfillPace spreads what emitters resend over time. An emitter sends more
// only when it hears Kept, so holding that back wastes no work and delays no
// live offer.
type backfillPace struct {
	last       time.Duration
	live       float64 // bytes in about the last paceMemory
	spentUntil time.Duration
	flowing    atomic.Int64 // uptime until which backfill is taken to be arriving
}

// delay takes a commit's bytes, and returns how long its Kept should wait.
func (p *backfillPace) delay(now time.Duration, live, backfill int) time.Duration {
	p.live = p.live*max(0, 1-float64(now-p.last)/float64(paceMemory)) + float64(live)
	if p.last = now; backfill == 0 {
		return 0
	}
	rate := max(minBackfill, backfillTimes*p.live/paceMemory.Seconds())
	p.spentUntil = min(max(p.spentUntil, now)+time.Duration(float64(backfill)/rate*float64(time.Second)), now+maxKeptDelay)
	p.flowing.Store(int64(p.spentUntil + backfillLull))
	return p.spentUntil - now
}

// arriving reports whether emitters are filling the holes, which costs a quarter
// of what repair would.
func (p *backfillPace) arriving() bool { return uptime() < time.Duration(p.flowing.Load()) }
