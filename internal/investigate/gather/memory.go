package gather

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// A memory is what the jobs of one run may hold between them.
//
// Each job first waits for a share of its own, in which it works ahead. The share suits the
// size of its host, so hundreds of small hosts run at once, and a few dozen large ones. That
// size is an estimate, so a job may stretch its share for as long as there is memory to spare.
//
// What liars or a thief do to one host's share leaves the other hosts alone. A chunk that does
// not fit is done again when its turn has come, with a loan, and with a larger one if that is not
// enough. An epoch that does not fit with the largest loan is read in slices. So lack of
// memory costs time and never an entry, and the total does not grow with the jobs.
//
// While it waits for its share, a job holds only its statements and a short page of outlines. It
// never waits for what is spare. It keeps its loan while it waits for a larger one, and the job
// with the largest waits for none. So jobs cannot wait for each other in a circle.
type memory struct {
	shares *semaphore.Weighted
	spare  *semaphore.Weighted
	lent   [len(loans)]chan struct{} // each holds a token for every job that has that loan

	// These are for account.inTurn.
	longTurn      chan struct{}
	awaitingLoans atomic.Int64

	// statements has each server's room for large statements, so that a liar uses up only its own.
	statements [disperse.Servers]*semaphore.Weighted

	// entrySize is the memory that hosts' entries have lately taken.
	entrySize atomic.Int64
}

func newMemory() *memory {
	m := &memory{
		shares:   semaphore.NewWeighted(sharesAmong),
		spare:    semaphore.NewWeighted(spareMemory),
		longTurn: make(chan struct{}, 1),
	}
	for step, loan := range loans {
		m.lent[step] = make(chan struct{}, loan.jobs)
	}
	for server := range m.statements {
		m.statements[server] = semaphore.NewWeighted(largeStatements)
	}
	m.entrySize.Store(firstEntryGuess)
	return m
}

// learn takes the size of entries that a chunk has found. No one host moves the average far.
// It may lose one of two samples that come at once, which does no harm.
func (m *memory) learn(entrySize int64) {
	before := m.entrySize.Load()
	m.entrySize.Store((3*before + min(entrySize, 2*before)) / 4)
}

const (
	noLoan      = -1
	largestLoan = len(loans) - 1
)

// An account is one job's memory: servers' answers, assemblies, and signed epochs that wait for their turn.
type account struct {
	memory *memory
	used   atomic.Int64
	isOpen atomic.Bool // it has its share

	// These are changed only by the goroutine that called Run.
	share     int64
	hasShared bool // its share is a part of memory.shares
	loan      int
	isSlow    bool // see inTurn

	mu        sync.Mutex
	stretched int64 // taken from memory.spare
	isClosed  bool
}

func (m *memory) newAccount() *account { return &account{memory: m, loan: noLoan} }

// openAlone gives the share of a job that has the process to itself.
func (a *account) openAlone() {
	a.share = shareAlone
	a.isOpen.Store(true)
}

// open waits for a share.
func (a *account) open(ctx context.Context, share int64) error {
	if err := a.memory.shares.Acquire(ctx, share); err != nil {
		return err
	}
	a.hasShared = true
	a.share = share
	a.isOpen.Store(true)
	return nil
}

// shareFor returns the share of one of so many jobs, given the weight of all its epochs and of the largest.
func shareFor(weight, largestWeight int64, among int) int64 {
	// An epoch is held until the next one has been proven.
	forLargeEpochs := min(memoryFor(largestWeight)+largestWeight, largestShare)
	wanted := min(memoryFor(weight), max(ampleShare, forLargeEpochs))
	evenShare := sharesAmong / int64(among)
	return max(wanted, evenShare, leastShare)
}

// close gives back the share, what it was stretched by, and the loan.
func (a *account) close() {
	a.repay()
	if a.hasShared {
		a.memory.shares.Release(a.share)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.memory.spare.Release(a.stretched)
	a.stretched = 0
	a.isClosed = true
}

// among returns how many jobs like this one can run at a time. It divides their other bounds.
func (a *account) among() int { return int(max(sharesAmong/a.share, 1)) }

// stretch reports whether the job may hold so much beyond its share, or its loan.
func (a *account) stretch(beyond int64) bool {
	if beyond <= 0 {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	more := beyond - a.stretched
	if more <= 0 {
		return true
	}
	if a.isClosed || beyond > mostStretched || !a.memory.spare.TryAcquire(more) {
		return false
	}
	a.stretched = beyond
	return true
}

// take books some bytes, unless that would bring the account over a limit that cannot be stretched.
func (a *account) take(size, limit int64) bool {
	used := a.used.Add(size)
	if !a.stretch(used - limit) {
		a.used.Add(-size)
		return false
	}
	return true
}

func (a *account) giveBack(size int64) { a.used.Add(-size) }

// limit returns how far the chunk whose turn has come may fill the account.
func (a *account) limit() int64 {
	switch a.loan {
	case noLoan:
		return a.share
	case largestLoan:
		return a.used.Load() + largestChunk // there must be room, however large the epochs before it were
	}
	return a.share + loans[a.loan].size
}

// borrow waits until the job has at least the given loan.
func (a *account) borrow(ctx context.Context, loan int) error {
	if loan <= a.loan {
		return nil
	}
	a.memory.awaitingLoans.Add(1)
	defer a.memory.awaitingLoans.Add(-1)
	select {
	case a.memory.lent[loan] <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	a.repay()
	a.loan = loan
	return nil
}

// loanFor returns the smallest loan that is likely to do for a chunk of the given weight.
func loanFor(weight int64) int {
	for step, loan := range loans[:largestLoan] {
		if memoryFor(weight) <= loan.size {
			return step
		}
	}
	return largestLoan
}

// memoryFor estimates the most that a chunk holds at one time: its shares from four servers or
// five, and its entries.
func memoryFor(weight int64) int64 { return weight * 9 / 4 }

// weightFor is the inverse of memoryFor.
func weightFor(memory int64) int64 { return memory * 4 / 9 }

func (a *account) repay() {
	if a.loan != noLoan {
		<-a.memory.lent[a.loan]
		a.loan = noLoan
	}
}

// repayIfPossible ends the loan once all that the job holds fits into its share again.
func (a *account) repayIfPossible() {
	if a.used.Load() <= a.share {
		a.repay()
	}
}

// newArena returns an arena for about so many bytes. Slabs are reused, but the unused end of
// one is not counted, so hundreds of small answers must not take one each.
func newArena(expected int64) proof.Arena {
	if expected < worthSlabs {
		return proof.Arena{}
	}
	return proof.NewArena()
}

// A lease is the memory of the signed epochs that one chunk made. It starts with one user,
// and is given back when the last has released it. A nil lease stands for no memory.
type lease struct {
	account *account
	size    int64
	arena   proof.Arena
	users   int
}

func (l *lease) keep() {
	if l != nil {
		l.users++
	}
}

func (l *lease) release() {
	if l == nil {
		return
	}
	l.users--
	if l.users == 0 {
		l.arena.Free()
		l.account.giveBack(l.size)
	}
}
