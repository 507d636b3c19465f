package budget

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A Pacer spreads all work but live writes evenly over time (R17). Its rate grows
// while there are processors to spare, and falls when there are none or commits
// are slow. Switching the work off and on instead lets it come back in bursts.
type Pacer struct {
	uptime func() time.Duration
	// overdraftRate is the most Work a second that hosts can have beyond their own
	// accounts. Spare processors are not for them: it is their attacks that get here.
	overdraftRate float64
	// The rate never falls below lowestRate for want of processors.
	lowestRate float64
	// startsSlowly is for repair, which nobody is waiting for: see adjustRate.
	startsSlowly bool

	mu       sync.Mutex
	rate     float64       // in Work a second
	adjusted time.Duration // when the rate last was
	slow     bool          // a commit was, since then

	lastLive time.Duration
	live     float64 // bytes in about the last liveMemory

	work       line // repair, and the questions of peers and investigators
	backfill   line // it is paid for afterwards and far ahead
	overdrafts line // of hosts and strangers

	passes           strangersLine // the checks of passes
	unpaidHandshakes strangersLine // those that no key has paid for
	allHandshakes    strangersLine
	unpaidWaiters    atomic.Int64 // connections; not guarded by mu

	// How many lives have sent backfill, in the second that is running and the one before.
	backfillSecond    int64
	backfillers       int
	backfillersBefore int
}

// A line is the time that work has been given.
type line struct {
	until time.Duration
	spent Work // since the rate was adjusted
}

// reserve adds work to the line, and returns how long it has to wait.
func (l *line) reserve(now time.Duration, work Work, rate float64) time.Duration {
	wait := l.until - now
	l.until = max(l.until, now) + timeFor(work, rate)
	l.spent += work
	return wait
}

func timeFor(work Work, rate float64) time.Duration {
	return time.Duration(float64(work) / rate * float64(time.Second))
}

func newPacer(cores int, uptime func() time.Duration) *Pacer {
	oneCoreIn := func(so Work) float64 { return float64(max(leastLine, Work(cores)*Second/so)) }
	return &Pacer{
		uptime:           uptime,
		overdraftRate:    oneCoreIn(coresPerOverdraftCore),
		lowestRate:       max(leastRate, float64(Work(cores)*Second/coresPerLeastCore)),
		rate:             float64(Second),
		lastLive:         -liveLull,
		passes:           strangersLine{rate: oneCoreIn(coresPerPassCore)},
		unpaidHandshakes: strangersLine{rate: oneCoreIn(coresPerUnpaidCore), ahead: handshakesAhead},
		allHandshakes:    strangersLine{rate: oneCoreIn(coresPerHandshakeCore)},
	}
}

// Observe takes a commit's live bytes, its wait, and the cores that are to spare.
func (p *Pacer) Observe(now time.Duration, live int, waited time.Duration, spare float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stillCounts := max(0, 1-float64(now-p.lastLive)/float64(liveMemory))
	p.live = p.live*stillCounts + float64(live)
	p.lastLive = now
	p.slow = p.slow || waited > slowCommit
	if now-p.adjusted >= paceEvery {
		p.adjustRate(now, spare)
	}
}

// adjustRate lowers the rate if a commit was slow, and otherwise raises it. It never
// leaves it above what is in use and to spare, or work could return in a burst after a
// quiet time. The caller holds p.mu.
//
// Spare processors say nothing of the disk. When a peer returns, all the others begin to read in the same
// moment, and saves would wait before any had stepped back. So under a heavy load, repair
// begins at leastRate, and gets more only as it uses what it has (journal/return-at-the-peak.md).
func (p *Pacer) adjustRate(now time.Duration, spare float64) {
	elapsed := now - p.adjusted
	used := float64(max(p.work.spent, p.backfill.spent)) / elapsed.Seconds()
	if p.slow {
		p.rate = min(p.rate, used) * slowDown
	} else {
		p.rate *= math.Pow(speedUp, float64(min(elapsed, time.Minute))/float64(paceEvery))
	}
	forProcessors := max(p.lowestRate, used+spare*float64(Second))
	if p.startsSlowly && p.live >= heavyLive {
		p.rate = max(leastRate, min(p.rate, forProcessors, used*speedUp))
	} else {
		p.rate = max(p.lowestRate, min(p.rate, forProcessors))
	}

	p.adjusted = now
	p.slow = false
	p.work.spent = 0
	p.backfill.spent = 0
}

// Pay waits for the time of some work. Those who share a turn go one after another,
// so a liar with many connections gets no more than anyone else. Much work takes
// several turns, so that it holds up nobody for long.
func (p *Pacer) Pay(ctx context.Context, turn *Turn, work Work) error {
	if err := turn.take(ctx); err != nil {
		return err
	}
	defer turn.end()
	for ; work > 0; work -= longestTurn {
		wait := p.reserve(p.uptime(), min(work, longestTurn))
		if err := turn.sleep(ctx, wait); err != nil {
			return err
		}
	}
	return nil
}

// reserve returns how long some work has to wait.
func (p *Pacer) reserve(now time.Duration, work Work) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now-p.lastLive >= liveLull {
		return 0
	}
	return p.work.reserve(now, work, p.rate)
}

// reserveOverdraft takes one turn towards what a caller owes.
func (p *Pacer) reserveOverdraft(class Class, owed Work) (paid Work, wait time.Duration) {
	now := p.uptime()
	if class == Peer || class.hasGrant() {
		paid = min(owed, longestTurn)
		return paid, p.reserve(now, paid)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	paid = min(owed, longestOverdraft)
	return paid, p.overdrafts.reserve(now, paid, p.overdraftRate)
}

// KeptDelay returns how long the answer to so many new bytes of backfill should wait.
// An emitter sends more only when it hears Kept, so holding that back wastes no work
// and delays no live offer.
func (p *Pacer) KeptDelay(now time.Duration, bytes int) time.Duration {
	if bytes == 0 {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.backfill.reserve(now, backfillTimes*Work(bytes), p.backfillRate(now))
	// A stolen host does not wait for Kept, and could run up hours for all to wait out.
	p.backfill.until = min(p.backfill.until, now+2*maxKeptDelay)
	return min(p.backfill.until-now, maxKeptDelay)
}

// backfillRate returns the Work a second that backfill may have. The caller holds p.mu.
func (p *Pacer) backfillRate(now time.Duration) float64 {
	least := float64(backfillTimes * minBackfill)
	if now-p.lastLive >= liveLull {
		return least
	}
	inProportion := backfillTimes * backfillOfLive * p.live / liveMemory.Seconds()
	return min(p.rate, max(least, inProportion))
}

// backfillShare returns how many bytes of backfill one life may bring in this second.
// There is no limit until the line is full. Then each life has an equal part, so the
// thief who filled it is refused, and the others are not. A life that asks for the
// first time in this second says so, to be counted.
func (p *Pacer) backfillShare(now time.Duration, firstTime bool) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if second := int64(now / time.Second); second > p.backfillSecond {
		p.backfillSecond = second
		p.backfillersBefore = p.backfillers
		p.backfillers = 0
	}
	if firstTime {
		p.backfillers++
	}
	if p.backfill.until-now < maxKeptDelay {
		return math.Inf(1)
	}
	lives := max(1, p.backfillers, p.backfillersBefore)
	return p.backfillRate(now) / backfillTimes / float64(lives)
}
