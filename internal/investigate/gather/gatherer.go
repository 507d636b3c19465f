package gather

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A Gatherer is what all jobs of one run have in common: the fetcher, the memory, and
// what has been learned of the servers. It is safe for concurrent use.
type Gatherer struct {
	// HearsAll has the last three servers waited for as patiently as the first seven. It is for images, of
	// which any number may be old. Set it before the first use. See journal/images.md.
	HearsAll bool
	// DoubtDenial is nil for running servers. Seven of those that deny a registrar's life show that it was never saved, but seven
	// images may just be older than it. It is told of such a life, and of its holders, and the answer is then incomplete.
	DoubtDenial func(chain.Stream, disperse.Set)

	client   Client
	patience time.Duration
	fetcher  *fetch.Fetcher
	memory   *memory
	standing *standing
	entrance *entrance
	waiting  *waitingTime

	pauses       *pauseWatch
	stopWatching context.CancelFunc
	wasUsable    [disperse.Servers]atomic.Bool // has given a statement that counts, for any host

	endsStanding *standing // has only the waits for signed ends
	heads        headLists
	heardOut     heardOutServers
	holds        knownHolds

	learning [disperse.Servers]chan struct{} // each holds a token while its server is asked for its cluster file

	// The run's first chunks each take a place in scouts. The others wait until one of those has ended.
	scouts      chan struct{}
	scouted     context.Context
	endScouting context.CancelFunc

	mu     sync.Mutex
	asking int // jobs that are under way, and not waiting for memory
	queued int // jobs that are waiting for memory

	leftOutUpTo time.Time // see LeftOutUpTo; under mu

	agreementAwaitedAt time.Time // see beginWaitForAgreement; under mu
}

// New returns a Gatherer, which must be closed. Patience is how long it waits for a
// server whose answer is needed.
func New(client Client, patience time.Duration) *Gatherer {
	fetching := fetch.Config{Patience: patience, Renewals: lingerRenewals, LargePart: largePart, LargeAtOnce: largeAtOnce}
	waiting := &waitingTime{patience: patience}
	fetching.IsOutOfTime = waiting.isSpent
	fetching.SharedRate = sharesWorthASecond
	g := &Gatherer{
		waiting:  waiting,
		client:   client,
		patience: patience,
		fetcher:  fetch.New(client, fetching),
		memory:   newMemory(),
		standing: &standing{patience: patience},
	}
	waiting.isLinkBusy = g.fetcher.IsLinkBusy
	lifetime, stop := context.WithCancel(context.Background())
	g.pauses = watchPauses(lifetime)
	g.stopWatching = stop
	g.endsStanding = &standing{patience: patience / endsPatienceRatio}
	g.entrance = newEntrance(g.jobsInLine)
	g.scouts = make(chan struct{}, firstChunks)
	g.scouted, g.endScouting = context.WithCancel(context.Background())
	for server := range g.learning {
		g.learning[server] = make(chan struct{}, 1)
	}
	return g
}

// Close hangs up on the answers that are on their way.
func (g *Gatherer) Close() {
	g.stopWatching()
	g.fetcher.Close()
}

// Checker returns what remembers the signatures of the statements that were gathered.
func (g *Gatherer) Checker() *chain.StatementChecker { return g.fetcher.Checker() }

// Forgive has every server waited for again, however much time it has wasted so far. The one exception
// is the next gathering of a host for which seven servers have spoken and this one was heard out in vain.
func (g *Gatherer) Forgive() {
	g.waiting.forgive()
	g.standing.forgive()
	g.endsStanding.forgive()
	g.heads.forget()
	g.heardOut.beginSecondTry()
}

// GivenUpOn returns the servers that have cost the run so much time that it no longer waits for them.
func (g *Gatherer) GivenUpOn() disperse.Set {
	return quorum.WhomToDoubt(g.standing.record().cost, g.patience, 0)
}

// awaitScouts holds a chunk back until the run knows which servers are good, unless it is one of
// those that find out. Until then each chunk asks seven, which takes nearly twice the link and the memory.
func (g *Gatherer) awaitScouts(ctx context.Context) error {
	select {
	case g.scouts <- struct{}{}:
	case <-g.scouted.Done():
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// countJobs notes that jobs have begun or ceased to ask, or to wait for memory. A part waits
// for company only as long as there are others who could provide it, so one host alone never waits.
func (g *Gatherer) countJobs(asking, queued int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.asking += asking
	g.queued += queued
	g.fetcher.SetLinger(lingerAmong(g.asking))
}

func (g *Gatherer) runsOneJob() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.asking+g.queued == 1
}

func (g *Gatherer) jobsInLine() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.queued
}

// costOfWaiting returns how much longer the run takes because one job has waited for a server.
//
// That is nothing if the job would otherwise have stood in line for memory. If not, it is
// one of the jobs that ask, and the run has lost its part of their time.
func (g *Gatherer) costOfWaiting(waited time.Duration, job *account) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.queued > 0 && !job.isOpen.Load() {
		return 0
	}
	return waited / time.Duration(max(g.asking, 1))
}

func lingerAmong(jobs int) time.Duration {
	others := time.Duration(max(jobs-1, 0))
	return min(others*lingerForEachJob, longestLinger)
}

// grace is the least by which one honest server's answer may trail another's.
func (g *Gatherer) grace() time.Duration { return hedgeAfter + 2*g.fetcher.Linger() }
