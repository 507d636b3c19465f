package gather

import (
	"context"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// Memory is what the jobs of one process may borrow beyond their shares.
//
// Each job has a share of its own, in which it works ahead. What liars or a thief do to
// one host's share leaves the other hosts alone. A chunk that does not fit into the share
// is done again when its turn has come, with a loan, and with a larger one if that is not
// enough. An epoch that does not fit with the largest loan is read in slices. So lack of
// memory costs time and never an entry, and the total does not grow with the jobs.
//
// A job keeps its loan while it waits for a larger one, and the job with the largest
// waits for none. So jobs cannot wait for each other in a circle.
type Memory struct {
	lent [len(loans)]chan struct{} // each holds a token for every job that has that loan
}

// NewMemory returns memory of which nothing is lent.
func NewMemory() *Memory {
	m := new(Memory)
	for step, loan := range loans {
		m.lent[step] = make(chan struct{}, loan.jobs)
	}
	return m
}

const (
	noLoan      = -1
	largestLoan = len(loans) - 1
)

// An account is one job's memory: servers' answers, assemblies, and signed epochs that wait for their turn.
type account struct {
	memory *Memory
	share  int64
	frugal bool // there are too many jobs for each answer to take a whole slab
	used   atomic.Int64
	loan   int // belongs to the goroutine that called Run
}

func newAccount(memory *Memory, among int) *account {
	a := &account{memory: memory, share: shareAlone, frugal: among > usualJobs, loan: noLoan}
	if among > 1 {
		a.share = sharesAmong / int64(among)
	}
	return a
}

// take books some bytes, unless that would bring the account over a limit.
func (a *account) take(size, limit int64) bool {
	used := a.used.Add(size)
	if used > limit {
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

// memoryFor estimates the most that a chunk holds at one time: its shares from up to
// seven servers, and its entries.
func memoryFor(weight int64) int64 { return 3 * weight }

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

func (a *account) newArena() proof.Arena {
	if a.frugal {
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
