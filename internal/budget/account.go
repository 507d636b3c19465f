package budget

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// An Account is what one caller uses, on all its connections together. So opening
// more of them gains nothing.
type Account struct {
	budget *Budget
	class  Class
	origin origin // of a stranger

	// Guarded by Budget.mu.
	pool        *pool
	held        amounts
	rank        [resources]int
	connections list.List

	lives  atomic.Int64 // that it carries; changed under Budget.mu, since it ranks by them
	queued atomic.Int64 // bytes that wait for a commit
	// lastSpent is a recent copy of spent, which the tabs read for each share.
	lastSpent atomic.Int64

	// A caller waits in each line once, however many connections it has.
	showing     Turn // a pass
	greeting    Turn // for a handshake
	overdrawing Turn // its processor time
	reading     Turn // at the pacer's rate
	queueing    Turn // for bulkRoom

	beginningRead Turn // see grantReads

	reads [readKinds]*readPlaces // see BeginRead

	mu         sync.Mutex
	spent      bucket // of its own processor time
	handshakes bucket
	served     bucket // of peerReadRate
}

// weight is the number of hosts that the account counts as. One emitter may carry
// thousands, and must not be taken for greedy.
func (a *Account) weight() int64 { return max(a.class.terms().weight, a.countedLives()) }

// countedLives returns the lives that add to the account's terms. A relay's terms are fixed,
// since it may be hostile, and hosts come to it without having chosen to trust it.
func (a *Account) countedLives() int64 {
	if a.class == Relay {
		return 0
	}
	return a.lives.Load()
}

// Spend charges for work that is about to be done. If the account has run out, it
// waits until the line of its class has paid the difference.
func (a *Account) Spend(ctx context.Context, work Work) error {
	wasPaid := a.trySpend(work)
	if wasPaid {
		return nil
	}
	a.budget.waits.Add(1)
	if err := a.overdrawing.take(ctx); err != nil {
		return err
	}
	defer a.overdrawing.end()

	owed := a.adjust(work)
	for owed > 0 {
		paid, wait := a.budget.pacer.reserveOverdraft(a.class, owed)
		if err := a.overdrawing.sleep(ctx, wait); err != nil {
			return err
		}
		if err := a.limitPeer(ctx, paid); err != nil {
			return err
		}
		owed = a.adjust(-paid)
	}
	return nil
}

// Charge is for work whose cost was known only once it was done, and for fines.
// The next Spend waits for it.
func (a *Account) Charge(work Work) { a.adjust(work) }

// Refund takes back a charge that someone else has turned out to owe.
func (a *Account) Refund(work Work) { a.adjust(-work) }

// trySpend charges for work only if the account can pay for it at once.
func (a *Account) trySpend(work Work) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.balance() < work {
		return false
	}
	a.spent.used += float64(work)
	return true
}

// adjust adds to what has been spent, and returns by how much the account is overdrawn.
func (a *Account) adjust(by Work) (owed Work) {
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.balance()
	a.spent.used = max(0, a.spent.used+float64(by))
	return by - before
}

// balance returns what is left to spend, which may be negative. The caller holds a.mu.
func (a *Account) balance() Work {
	terms := a.class.terms()
	lives := Work(a.countedLives())
	a.spent.drain(a.budget.uptime(), float64(terms.rate+lives*ratePerLife))
	a.lastSpent.Store(int64(a.spent.used))
	return terms.burst + lives*burstPerLife - Work(a.spent.used)
}

// Pace charges for reading that nobody's save depends on. It gets only the processors
// that live writes leave (R17).
func (a *Account) Pace(ctx context.Context, work Work) error {
	if a.class == Host {
		return a.Spend(ctx, work) // hosts are many, and must not crowd out a rebuild
	}
	if err := a.budget.pacer.pay(ctx, &a.reading, work, a.class == Peer); err != nil {
		return err
	}
	return a.limitPeer(ctx, work)
}

// limitPeer holds a peer to a rate of its own, since a liar can ask for repair for ever.
func (a *Account) limitPeer(ctx context.Context, work Work) error {
	if a.class != Peer {
		return nil
	}
	a.mu.Lock()
	a.served.drain(a.budget.uptime(), float64(peerReadRate))
	a.served.used += float64(work)
	secondsAhead := a.served.used/float64(peerReadRate) - 1
	a.mu.Unlock()
	return sleep(ctx, time.Duration(secondsAhead*float64(time.Second)))
}

// Queued returns the bytes that the caller has waiting for a commit.
func (a *Account) Queued() int64 { return a.queued.Load() }

// AddQueued adds to those bytes, or takes away, and returns how many there are then.
func (a *Account) AddQueued(bytes int64) int64 { return a.queued.Add(bytes) }

// MakeWay waits for room in the next commit, for a life that brings much (see Life.Brings).
// All such lives share bulkRoom, and their carriers take turns. It returns how much of that
// room it has given, which goes to Budget.Committed once the bytes are on the disk.
func (a *Account) MakeWay(ctx context.Context, bytes int64) (bulk int64, err error) {
	if err := a.queueing.take(ctx); err != nil {
		return 0, err
	}
	defer a.queueing.end()
	// Some costs are known only afterwards. A thief could otherwise queue here on many
	// connections while he owes nothing, and have all of them served on credit.
	if err := a.Spend(ctx, 0); err != nil {
		return 0, err
	}

	bulk = a.budget.partOfBulkRoom(bytes)
	if err := a.budget.bulk.Acquire(ctx, bulk); err != nil {
		return 0, err
	}
	return bulk, nil
}

// TryToMakeWay is MakeWay if there is room and nobody is waiting for it. Otherwise it returns 0.
func (b *Budget) TryToMakeWay(bytes int64) (bulk int64) {
	bulk = b.partOfBulkRoom(bytes)
	if !b.bulk.TryAcquire(bulk) {
		return 0
	}
	return bulk
}

// partOfBulkRoom returns what some bytes count for. Beside large commits that is less than they are.
func (b *Budget) partOfBulkRoom(bytes int64) int64 {
	room := max(bulkRoom, b.widenedBulkRoom.Load())
	return min((bytes*bulkRoom+room-1)/room, bulkRoom)
}

// widenBulkRoom takes a commit's live bytes. Behind a slow disk, or after a stall, honest hosts bring much to each commit too.
// A room of one size would then leave the loudest with all of the backlog. Floods cannot widen it by themselves, since it is
// less than the commit: they add at most three times what the others bring.
func (b *Budget) widenBulkRoom(live int) {
	b.widenedBulkRoom.Store(max(int64(live)/4*3, b.widenedBulkRoom.Load()/2))
}

// Committed gives back the room that MakeWay gave.
func (b *Budget) Committed(bulk int64) { b.bulk.Release(bulk) }

// A Turn lets those who share it wait in a line one after another. Unlike a mutex
// it may be held while waiting, and a waiter can give up. The zero Turn is free.
type Turn struct {
	once  sync.Once
	taken chan struct{}
	// abandoned is until when the last holder would have slept, had it not given up.
	abandoned time.Time
}

func (t *Turn) take(ctx context.Context) error {
	t.once.Do(func() { t.taken = make(chan struct{}, 1) })
	select {
	case t.taken <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// sleep is for the holder, while it waits for the time that a line has given it.
func (t *Turn) sleep(ctx context.Context, wait time.Duration) error {
	if wait <= shortestWait {
		return context.Cause(ctx)
	}
	until := time.Now().Add(wait)
	err := sleep(ctx, wait)
	if err != nil {
		t.abandoned = until
	}
	return err
}

// end frees the turn. If its holder gave up, that happens only once its time in the
// line has come. A caller could otherwise book any number of turns, by having the
// connections that hold them evicted.
func (t *Turn) end() {
	if t.abandoned.IsZero() {
		<-t.taken
		return
	}
	left := time.Until(t.abandoned)
	t.abandoned = time.Time{}
	time.AfterFunc(left, func() { <-t.taken })
}
