package server

import (
	"math"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/gate"
)

// Work is counted in bytes: what it takes to read one from the disk and send it.
const (
	coreRate = 250 << 20 // about what one core gets through in a second
	// leastRate is never withheld, or a server at full load could not catch up.
	leastRate = coreRate / 8
	lookUp    = 16 << 10 // finding an epoch on the disk
	fetching  = 4 * lookUp
	// Checking and storing a byte that an emitter resends, or fetching, decoding and storing it.
	backfillTimes, repairTimes = 2, 6

	// slowCommit is the wait for a commit above which everything else steps back.
	slowCommit = 25 * time.Millisecond
	paceEvery  = 50 * time.Millisecond
	speedUp    = 1.2 // in each paceEvery
	slowDown   = 0.7
	// Without a live write for this long, nothing has to wait.
	liveLull = 300 * time.Millisecond
	// shortestWait saves sleeping for every small piece of work.
	shortestWait = 4 * time.Millisecond

	// Backfill may be this many times the live bytes: a stall is then made up in a
	// third of its length, and the disk is not asked for all of it at once.
	backfillOfLive = 3
	minBackfill    = 16 << 20 // bytes a second
	maxKeptDelay   = time.Second
	liveMemory     = time.Second
	backfillLull   = 300 * time.Millisecond
	repairTurnTime = 20 * time.Millisecond
)

// A pacer spreads all work but live writes evenly over time (R17). Its rate grows
// while there are processors to spare, and falls when there are none or commits
// are slow. Switching the work off and on instead lets it come back in bursts.
type pacer struct {
	stopwatch
	mu       sync.Mutex
	rate     float64
	adjusted time.Duration
	slow     bool // a commit was, since then

	lastLive time.Duration
	live     float64 // bytes in about the last liveMemory

	// Backfill is paid for afterwards and far ahead, so it has a line of its own.
	work, backfill line
}

// A line is the time that work has been given.
type line struct {
	until time.Duration
	spent int // since the rate was adjusted
}

func (l *line) extend(now time.Duration, cost int, rate float64) {
	l.until = max(l.until, now) + time.Duration(float64(cost)/rate*float64(time.Second))
	l.spent += cost
}

func newPacer(watch stopwatch) *pacer {
	return &pacer{stopwatch: watch, rate: coreRate, lastLive: -liveLull}
}

// observe takes a commit's live bytes, its wait, and the cores that are to spare.
func (p *pacer) observe(now time.Duration, live int, waited time.Duration, spare float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.live = p.live*max(0, 1-float64(now-p.lastLive)/float64(liveMemory)) + float64(live)
	p.lastLive, p.slow = now, p.slow || waited > slowCommit
	elapsed := now - p.adjusted
	if elapsed < paceEvery {
		return
	}
	used := float64(max(p.work.spent, p.backfill.spent)) / elapsed.Seconds()
	if p.slow {
		p.rate = min(p.rate, used) * slowDown
	} else {
		p.rate *= math.Pow(speedUp, float64(min(elapsed, time.Minute))/float64(paceEvery))
	}
	p.rate = max(leastRate, min(p.rate, used+spare*coreRate))
	p.adjusted, p.slow, p.work.spent, p.backfill.spent = now, false, 0, 0
}

// reserve returns how long work of this cost has to wait.
func (p *pacer) reserve(now time.Duration, cost int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now-p.lastLive >= liveLull {
		return 0
	}
	wait := p.work.until - now
	p.work.extend(now, cost, p.rate)
	return wait
}

// pay waits for the work's time. Those who share a turn go one after another, so
// a liar with many connections gets no more than anyone else.
func (p *pacer) pay(turn *gate.Lock, cost int) {
	turn.Lock()
	defer turn.Unlock()
	if wait := p.reserve(p.uptime(), cost); wait > shortestWait {
		time.Sleep(wait)
	}
}

// keptDelay returns how long the answer to so much backfill should wait. An emitter
// sends more only when it hears Kept, so holding that back wastes no work and
// delays no live offer.
func (p *pacer) keptDelay(now time.Duration, bytes int) time.Duration {
	if bytes == 0 {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	rate := float64(backfillTimes * minBackfill)
	if now-p.lastLive < liveLull {
		rate = min(p.rate, max(rate, backfillTimes*backfillOfLive*p.live/liveMemory.Seconds()))
	}
	p.backfill.extend(now, backfillTimes*bytes, rate)
	// Duplicates are never refused, so a stolen host could run up hours for all to wait out.
	p.backfill.until = min(p.backfill.until, now+2*maxKeptDelay)
	return min(p.backfill.until-now, maxKeptDelay)
}

// expectBackfill makes repair step back for emitters that are reconnecting. They
// resend only once their checkpoints are open again, which repair's reads would hold up.
func (p *pacer) expectBackfill(at time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.backfill.until = max(p.backfill.until, at)
}

// backfillAhead returns how far ahead backfill has been given time; it is negative
// once that is over.
func (p *pacer) backfillAhead() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.backfill.until == 0 {
		return -backfillLull
	}
	return p.backfill.until - p.uptime()
}
