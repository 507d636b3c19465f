package budget

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A Pacer spreads all work but live writes evenly over time (R17). Repair, replays, rebuilds and the
// peers' questions take turns in one line. Its rate goes only by what the server sees for itself: it grows
// while there are processors to spare, and falls when there are none or commits
// are slow. Switching the work off and on instead lets it come back in bursts.
type Pacer struct {
	uptime func() time.Duration
	// overdraftRate is the most Work a second that hosts can have beyond their own
	// accounts. Spare processors are not for them: it is their attacks that get here.
	overdraftRate float64
	// The rate never falls below lowestRate for want of processors.
	lowestRate float64

	mu       sync.Mutex
	rate     float64       // in Work a second
	forPeers float64       // the most of it that they may have: see adjustPeersPart
	adjusted time.Duration // when those last were
	slow     bool          // a commit was, since then

	lastLive time.Duration
	live     float64 // bytes in about the last liveMemory

	work       line
	peers      line // their part of that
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
		forPeers:         float64(Second),
		lastLive:         -liveLull,
		passes:           strangersLine{rate: oneCoreIn(coresPerPassCore)},
		unpaidHandshakes: strangersLine{rate: oneCoreIn(coresPerUnpaidCore), ahead: handshakesAhead},
		allHandshakes:    strangersLine{rate: oneCoreIn(coresPerHandshakeCore)},
	}
}

// observe takes a commit's live bytes, its wait, the cores that are to spare, and whether the relays say that offers queue.
func (p *Pacer) observe(now time.Duration, live int, waited time.Duration, spare float64, hasBacklog bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stillCounts := max(0, 1-float64(now-p.lastLive)/float64(liveMemory))
	p.live = p.live*stillCounts + float64(live)
	p.lastLive = now
	p.slow = p.slow || waited > slowCommit
	elapsed := now - p.adjusted
	if elapsed < paceEvery {
		return
	}
	p.adjustRate(elapsed, spare)
	p.adjustPeersPart(elapsed, hasBacklog)
	p.adjusted = now
	p.slow = false
	p.work.spent = 0
	p.peers.spent = 0
	p.backfill.spent = 0
}

// adjustRate lowers the rate if a commit was slow, and otherwise raises it. It never
// leaves it above what is in use and to spare, or work could return in a burst after a
// quiet time. The caller holds p.mu.
func (p *Pacer) adjustRate(elapsed time.Duration, spare float64) {
	used := float64(max(p.work.spent, p.backfill.spent)) / elapsed.Seconds()
	if p.slow {
		p.rate = min(p.rate, used) * slowDown
	} else {
		p.rate *= math.Pow(speedUp, float64(min(elapsed, time.Minute))/float64(paceEvery))
	}
	forProcessors := max(p.lowestRate, used+spare*float64(Second))
	least := p.lowestRate
	if p.live >= heavyLive {
		least = leastRate // a large machine's disk is no faster than a small one's
	}
	p.rate = max(least, min(p.rate, forProcessors))
}

// adjustPeersPart bounds what a server does for those that are behind, since saves may be waiting for it. The caller holds p.mu.
//
// Spare processors say nothing of the disk. When a peer returns, all the others begin to read in the same
// moment, and saves would wait before any had stepped back. So under a heavy load, peers
// begin at leastRate, and get more only as they use what they have (journal/return-at-the-peak.md).
//
// A backlog is the word of the relays, who may all be hostile (R29). It must not reach the rate, or they could slow a rebuild.
func (p *Pacer) adjustPeersPart(elapsed time.Duration, hasBacklog bool) {
	used := float64(p.peers.spent) / elapsed.Seconds()
	switch {
	case hasBacklog:
		p.forPeers = leastRate
	case p.live >= heavyLive:
		p.forPeers = max(leastRate, min(p.rate, p.forPeers*speedUp, used*speedUp))
	default:
		p.forPeers = p.rate
	}
}

// Pay waits for the time of some work. Those who share a turn go one after another,
// so a liar with many connections gets no more than anyone else. Much work takes
// several turns, so that it holds up nobody for long.
func (p *Pacer) Pay(ctx context.Context, turn *Turn, work Work) error {
	return p.pay(ctx, turn, work, false)
}

func (p *Pacer) pay(ctx context.Context, turn *Turn, work Work, isForPeer bool) error {
	if err := turn.take(ctx); err != nil {
		return err
	}
	defer turn.end()
	for ; work > 0; work -= longestTurn {
		wait := p.reserve(p.uptime(), min(work, longestTurn), isForPeer)
		if err := turn.sleep(ctx, wait); err != nil {
			return err
		}
	}
	return nil
}

// reserve returns how long some work has to wait.
func (p *Pacer) reserve(now time.Duration, work Work, isForPeer bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now-p.lastLive >= liveLull {
		return 0
	}
	wait := p.work.reserve(now, work, p.rate)
	if isForPeer {
		wait = max(wait, p.peers.reserve(now, work, p.forPeers))
	}
	return wait
}

// reserveOverdraft takes one turn towards what a caller owes.
func (p *Pacer) reserveOverdraft(class Class, owed Work) (paid Work, wait time.Duration) {
	now := p.uptime()
	if class == Peer || class.hasGrant() {
		paid = min(owed, longestTurn)
		return paid, p.reserve(now, paid, class == Peer)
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
