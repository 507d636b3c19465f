package gather

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A Gatherer is what all jobs of one run have in common: the fetcher, the memory, and
// what has been learned of the servers. It is safe for concurrent use.
type Gatherer struct {
	client   Client
	patience time.Duration
	fetcher  *fetch.Fetcher
	memory   *memory
	standing *standing

	learning [disperse.Servers]chan struct{} // each holds a token while its server is asked for its cluster file

	mu     sync.Mutex
	asking int // jobs that are under way, and not waiting for memory
}

// New returns a Gatherer, which must be closed. Patience is how long it waits for a
// server whose answer is needed.
func New(client Client, patience time.Duration) *Gatherer {
	g := &Gatherer{
		client:   client,
		patience: patience,
		fetcher:  fetch.New(client, fetch.Config{Patience: patience, Renewals: lingerRenewals}),
		memory:   newMemory(),
		standing: &standing{allowance: hostsToDoubt * patience},
	}
	for server := range g.learning {
		g.learning[server] = make(chan struct{}, 1)
	}
	return g
}

// Close hangs up on the answers that are on their way.
func (g *Gatherer) Close() { g.fetcher.Close() }

// Checker returns what remembers the signatures of the statements that were gathered.
func (g *Gatherer) Checker() *chain.StatementChecker { return g.fetcher.Checker() }

// Forgive has every server waited for again, however much time it has wasted so far.
func (g *Gatherer) Forgive() { g.standing.forgive() }

// countAsking notes that jobs have begun or ceased to ask. A part waits for company only
// as long as there are others who could provide it, so one host alone never waits.
func (g *Gatherer) countAsking(change int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.asking += change
	g.fetcher.SetLinger(lingerAmong(g.asking))
}

func lingerAmong(jobs int) time.Duration {
	others := time.Duration(max(jobs-1, 0))
	return min(others*lingerForEachJob, longestLinger)
}

// grace is the least by which one honest server's answer may trail another's.
func (g *Gatherer) grace() time.Duration { return hedgeAfter + 2*g.fetcher.Linger() }
