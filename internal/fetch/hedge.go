package fetch

import (
	"context"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A Hedge follows requests that ask several servers for the same thing, and says when it is
// time to ask others too. It measures the servers against each other: once one has delivered,
// the rest get twice as long again. It needs no closing.
type Hedge struct {
	fetcher *Fetcher
	late    chan struct{}

	mu           sync.Mutex
	waiting      [disperse.Servers]int // requests
	timer        *time.Timer
	anyDelivered bool
	deadline     time.Time
	isLate       bool
}

// NewHedge returns a hedge whose time begins now.
func (f *Fetcher) NewHedge() *Hedge {
	h := &Hedge{fetcher: f, late: make(chan struct{})}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.expireAfter(blindHedge + f.Linger())
	return h
}

// Late is closed once the servers that were asked first have had their time.
func (h *Hedge) Late() <-chan struct{} { return h.late }

// Ask is Fetcher.Ask for one of the hedge's requests.
func (h *Hedge) Ask(ctx context.Context, request Request) error {
	began := time.Now()
	h.mu.Lock()
	h.waiting[request.Server]++
	h.mu.Unlock()

	err := h.fetcher.Ask(ctx, request)

	h.mu.Lock()
	defer h.mu.Unlock()
	h.waiting[request.Server]--
	if err == nil && !h.anyDelivered {
		h.anyDelivered = true
		// One request may have caught a question that was just leaving, while another lingers.
		h.expireAfter(leastHedge + 2*time.Since(began) + 2*h.fetcher.Linger())
	}
	return err
}

func (h *Hedge) waitedFor() disperse.Set {
	var servers disperse.Set
	for server, requests := range h.waiting {
		if requests > 0 {
			servers = servers.With(server)
		}
	}
	return servers
}

// expireAfter moves the deadline. The mutex is held.
func (h *Hedge) expireAfter(wait time.Duration) {
	if h.timer != nil {
		h.timer.Stop()
	}
	h.deadline = time.Now().Add(wait)
	h.timer = time.AfterFunc(wait, h.expire)
}

func (h *Hedge) expire() {
	now := time.Now()
	sending := h.fetcher.those(func(s *server) bool { return now.Sub(s.heardAt) < blindHedge })

	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isLate || now.Before(h.deadline) {
		return
	}
	// If four servers are all sending and none is done, an honest one is among them, and the
	// link is slow. Asking more of them would only slow it further.
	if !h.anyDelivered && (h.waitedFor()&sending).Len() > disperse.Liars {
		h.expireAfter(blindHedge)
		return
	}
	h.isLate = true
	close(h.late)
}
