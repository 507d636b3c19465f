package fetch

import (
	"cmp"
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Hedge follows requests that ask several servers for the same thing, and says when it is
// time to ask others too. It measures the servers against each other: once one has delivered,
// the rest get twice as long again. It needs no closing.
type Hedge struct {
	// IgnoresEmpty may be set before the first Ask, by a caller that asks another server for each that has nothing.
	// Such an answer is quick, and would make those who are sending seem late.
	IgnoresEmpty bool

	fetcher *Fetcher
	late    chan struct{}

	// These are guarded by the fetcher's mutex.
	calls    []*call
	allowed  time.Duration // for a call, going by the first that was delivered; 0 until then
	deadline time.Time
	timer    *time.Timer
	isLate   bool
}

// NewHedge returns a hedge whose time begins now.
func (f *Fetcher) NewHedge() *Hedge {
	h := &Hedge{fetcher: f, late: make(chan struct{})}
	f.mu.Lock()
	defer f.mu.Unlock()
	h.lookAfter(blindHedge + f.Linger())
	return h
}

// Late is closed once the servers that were asked first have had their time.
func (h *Hedge) Late() <-chan struct{} { return h.late }

// Ask is Fetcher.Ask for one of the hedge's requests.
func (h *Hedge) Ask(ctx context.Context, request Request) error {
	f := h.fetcher
	isEmpty, each := true, request.Each
	request.Each = func(frame wire.Frame) error {
		isEmpty = false
		return each(frame)
	}
	c := f.newLingeringCall(request)
	f.mu.Lock()
	h.calls = append(h.calls, c)
	f.mu.Unlock()

	if err := f.askAll(ctx, c)[0]; err != nil {
		return err
	}
	if isEmpty && h.IgnoresEmpty {
		return nil
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if h.allowed == 0 {
		took := c.age(time.Now())
		// One request may have caught a question that was just leaving, while another lingers.
		h.allowed = leastHedge + 3*took + 2*f.Linger()
		h.lookAfter(h.allowed - took)
	}
	return nil
}

// TimeOwed is for a caller that gives each server some time to answer. It returns how much of that
// is left for the requests that were held back, whose time began only when they were let go.
func (h *Hedge) TimeOwed(allowed time.Duration) time.Duration {
	h.fetcher.mu.Lock()
	defer h.fetcher.mu.Unlock()
	return h.timeOwed(allowed)
}

func (h *Hedge) timeOwed(allowed time.Duration) time.Duration {
	var owed time.Duration
	for _, c := range h.calls {
		if !c.hasEnded() && !c.heldAt.IsZero() {
			owed = max(owed, allowed-time.Since(c.heldAt))
		}
	}
	return owed
}

// lookAfter moves the deadline. The mutex is held.
func (h *Hedge) lookAfter(wait time.Duration) {
	if h.timer != nil {
		h.timer.Stop()
	}
	h.deadline = time.Now().Add(wait)
	h.timer = time.AfterFunc(wait, h.look)
}

func (h *Hedge) look() {
	h.fetcher.mu.Lock()
	defer h.fetcher.mu.Unlock()
	now := time.Now()
	owed := h.timeOwed(cmp.Or(h.allowed, blindHedge))
	switch {
	case h.isLate || now.Before(h.deadline):
	case owed > 0:
		h.lookAfter(owed)
	case h.allowed == 0 && h.areFourSending(now):
		h.lookAfter(blindHedge)
	case h.allowed > 0 && h.areAllHeldUpByTheLink(now):
		h.lookAfter(h.allowed / 2)
	default:
		h.isLate = true
		close(h.late)
	}
}

// IsLinkSlow reports whether the answers are late because four servers are still sending them.
func (h *Hedge) IsLinkSlow() bool {
	h.fetcher.mu.Lock()
	defer h.fetcher.mu.Unlock()
	return h.areFourSending(time.Now())
}

// areFourSending reports whether four servers that have not delivered are all busy sending. Then
// an honest one is among them, and the link is slow. Asking more would only slow it further.
func (h *Hedge) areFourSending(now time.Time) bool {
	// On the slowest links, even a server that keeps up brings a packet only every few seconds.
	keepingUp := h.fetcher.keepingUp(now)
	var sending disperse.Set
	for _, c := range h.calls {
		isSending := keepingUp.Has(c.Server) || now.Sub(h.fetcher.servers[c.Server].heardAt) < blindHedge
		if isSending && !c.hasEnded() {
			sending = sending.With(c.Server)
		}
	}
	return sending.Len() > disperse.Liars
}

// areAllHeldUpByTheLink reports whether each call that is overdue has only waited, here or behind
// the other parts of its question, for a server that sends as fast as the others do. A liar who
// stalls a part gains nothing by this, and one who keeps a call waiting has to keep up meanwhile.
func (h *Hedge) areAllHeldUpByTheLink(now time.Time) bool {
	keepingUp := h.fetcher.keepingUp(now)
	anyIsOverdue := false
	for _, c := range h.calls {
		if c.hasEnded() {
			continue
		}
		anyIsOverdue = true
		hadItsTime := c.question != nil && now.Sub(c.question.movedAt) >= h.allowed
		if hadItsTime || !keepingUp.Has(c.Server) {
			return false
		}
	}
	return anyIsOverdue
}
