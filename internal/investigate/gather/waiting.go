package gather

import (
	"sync"
	"time"
)

// A waitingTime is a run's one account of the time that it has waited for servers without proving anything.
//
// Every step that waits for answers is charged here, and steps that wait side by side count once. A step that
// proves an epoch gets its time back, and true shares earn time as they arrive, so a slow server that delivers costs nothing.
// While the account lasts, a run waits out an outage, and lets long answers earn time. Once it is spent:
//
//   - no question takes longer than the patience, whatever it has brought (see fetch.Config.IsOutOfTime);
//   - a server that has wasted that much is hurried, even for a share that is missing (see lifeReader.overdrawn).
//
// So the first liar can take the account, and each of the other two one patience more. Whatever the run then goes
// without is awaited and never absent, so this can make a verdict incomplete and no other.
//
// The account says nothing of who is to blame: see standing for that.
type waitingTime struct {
	patience time.Duration
	// isLinkBusy reports whether four servers are sending long answers. One of those is honest, so that time is free.
	isLinkBusy func() bool

	mu           sync.Mutex
	spent        time.Duration
	chargedUntil time.Time
	extra        time.Duration // see allowForShare
}

// A wait is one step's use of the account. It must be ended.
type wait struct {
	account *waitingTime

	// The account's mutex guards these.
	spentBefore time.Duration
	nextLook    *time.Timer // nil once it has ended
}

// begin starts charging. Time is counted in looks, so a step that is prompt costs nothing, and a pause of this process costs one look.
func (a *waitingTime) begin() *wait {
	a.mu.Lock()
	defer a.mu.Unlock()
	w := &wait{account: a, spentBefore: a.spent}
	w.nextLook = time.AfterFunc(a.patience/looksInPatience, w.look)
	return w
}

func (w *wait) look() {
	a := w.account
	isFree := a.isLinkBusy()
	a.mu.Lock()
	defer a.mu.Unlock()
	if w.nextLook == nil {
		return
	}
	gap := a.patience / looksInPatience
	w.nextLook.Reset(gap)
	if isFree {
		return
	}
	charge := min(time.Since(a.chargedUntil), gap)
	a.spent = min(a.balance()+charge, a.size())
	a.chargedUntil = time.Now()
}

// balance returns the time that is spent, less what is forgiven since the last charge, so that hiccups
// do not add up over a run of days. Only whole looks are forgiven. The mutex is held.
func (a *waitingTime) balance() time.Duration {
	forgiven := time.Since(a.chargedUntil) / fadeRatio
	return max(a.spent-forgiven.Truncate(a.patience/looksInPatience), 0)
}

// noteProof gives back what was charged since the step began.
func (w *wait) noteProof() {
	a := w.account
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spent = min(a.spent, w.spentBefore)
}

// noteShares gives back the time that some bytes of true shares are worth.
func (a *waitingTime) noteShares(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spent = max(a.spent-worthOf(bytes), 0)
}

// allowForShare enlarges the account for a missing share that may take longer than the patience to arrive,
// beside those of other questions. Until it is whole, nothing tells it from junk.
func (a *waitingTime) allowForShare(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.extra = max(a.extra, worthOf(sharesOnTheirWay*bytes)-a.patience)
}

func worthOf(bytes int) time.Duration { return time.Duration(bytes) * time.Second / sharesWorthASecond }

// size returns how much may be spent. The mutex is held.
func (a *waitingTime) size() time.Duration { return patiencesOfRun*a.patience + a.extra }

func (a *waitingTime) isCharged() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.balance() > 0
}

func (w *wait) end() {
	w.account.mu.Lock()
	defer w.account.mu.Unlock()
	w.nextLook.Stop()
	w.nextLook = nil
}

func (a *waitingTime) isSpent() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.balance() >= a.size()
}

// forgive leaves the run at least one more patience to wait.
func (a *waitingTime) forgive() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spent = min(a.spent, (patiencesOfRun-1)*a.patience)
}
