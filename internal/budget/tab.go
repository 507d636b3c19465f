package budget

import (
	"context"
	"sync"
	"time"
)

// A Tab is the part of a key's processor time that one stream has used. The key pays for
// all of it, and the tab keeps one stream from spending what the others need.
//
// A stream that has used more than a host's own time settles its tab in the hosts' line,
// and the key gets that back. So one stream costs its key no more than a host's time,
// however much it brings.
//
// Hundreds of streams could still use up a relay's time. So once less than half of that is left, each
// stream's own time shrinks with it. Any number of floods then leave some, and those that use least keep theirs.
type Tab struct {
	account *Account

	mu    sync.Mutex
	spent bucket
}

// OpenTab makes a zero Tab one on the account, with nothing on it.
func (a *Account) OpenTab(t *Tab) { t.account = a }

// Add notes work that the key has been charged for, or has got back if it is negative.
// It returns how far the stream is then beyond its own time.
func (t *Tab) Add(now time.Duration, work Work) (debt Work) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.drain(now)
	t.spent.used = max(0, t.spent.used+float64(work))
	return max(0, Work(t.spent.used)-own)
}

// TryAdd is Add, but only if the stream has no debt. It reports whether that was so.
func (t *Tab) TryAdd(now time.Duration, work Work) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.drain(now)
	if Work(t.spent.used) > own {
		return false
	}
	t.spent.used += float64(work)
	return true
}

// drain brings the tab up to date, and returns how much may be on it. The caller holds t.mu.
func (t *Tab) drain(now time.Duration) (own Work) {
	part := 1.0
	if t.account.class == Relay {
		left := 1 - float64(t.account.lastSpent.Load())/float64(relayBurst)
		part = min(max(2*left, 0), 1)
	}
	t.spent.drain(now, part*float64(tabRate))
	return Work(part * float64(tabBurst))
}

// Debt returns how far the stream is beyond its own time.
func (t *Tab) Debt(now time.Duration) Work { return t.Add(now, 0) }

// Settle waits until the hosts' line has paid the present debt. All of a key's tabs share
// the key's one turn there, so it gains nothing by naming more streams.
func (t *Tab) Settle(ctx context.Context) error {
	b := t.account.budget
	debt := t.Debt(b.uptime())
	if debt > 0 {
		b.waits.Add(1)
	}
	for debt > 0 {
		paid, err := t.account.takeTurnInLine(ctx, debt)
		if err != nil {
			return err
		}
		t.account.Refund(paid)
		left := t.Add(b.uptime(), -paid)
		debt = min(debt-paid, left)
	}
	return nil
}

// takeTurnInLine waits for one turn in the line, and returns what that has paid of a debt.
func (a *Account) takeTurnInLine(ctx context.Context, debt Work) (Work, error) {
	if err := a.overdrawing.take(ctx); err != nil {
		return 0, err
	}
	defer a.overdrawing.end()
	paid, wait := a.budget.pacer.reserveOverdraft(a.class, debt)
	return paid, a.overdrawing.sleep(ctx, wait)
}
