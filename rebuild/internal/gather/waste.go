package gather

import (
	"context"
	"errors"
	"time"

	"github.com/shardwitness/shardwitness/internal/codec"
	"github.com/shardwitness/shardwitness/internal/disperse"
)

// What one server may waste in a whole rebuild, in times the patience. These are
// what keeps the cost of liars from growing with the stream, or with their lists.
const (
	// maxMisled is for answers that were not what their server had promised. A
	// thief can make an honest server give such, so it is only doubted then.
	maxMisled = 2
	// maxLost is for answers that failed or had nothing signed. Then it counts as down.
	maxLost = 6
)

const ticksPerPatience = 1000

// errJunk is for what no honest server sends, whatever it was given.
var errJunk = errors.New("its answer breaks the protocol")

func isJunk(err error) bool { return errors.Is(err, errJunk) || errors.Is(err, codec.ErrMalformed) }

// A period is when a question was under way.
type period struct{ from, to time.Time }

func since(from time.Time) period { return period{from, time.Now()} }

// ticks is a set of moments, so that questions that run side by side count once.
type ticks map[int64]struct{}

// A waste is the time that one server has cost for nothing.
type waste struct {
	misled, lost ticks
	fines        int       // each counts as one patience lost
	stumbled     time.Time // when an answer first failed
}

func (w *waste) doubted() bool { return len(w.misled) >= maxMisled*ticksPerPatience }

func (w *waste) dismissed() bool { return w.fines+len(w.lost)/ticksPerPatience >= maxLost }

func (r *roster) add(to *ticks, p period) {
	if *to == nil {
		*to = ticks{}
	}
	tick := max(r.patience/ticksPerPatience, 1)
	for t := p.from.Sub(r.began) / tick; t <= p.to.Sub(r.began)/tick && len(*to) < maxLost*ticksPerPatience; t++ {
		(*to)[int64(t)] = struct{}{}
	}
}

// failed charges for a question that ended in err, if that is the server's doing.
// Its first failure is free, with all that were under way: it may be a restart.
func (r *roster) failed(ctx context.Context, server int, p period, err error) {
	if err == nil || ctx.Err() != nil || errors.Is(err, errBenched) || errors.Is(err, errNoRoom) || errors.Is(err, errTooMuch) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	w := &r.servers[server].waste
	if isJunk(err) {
		w.fines++
	}
	if w.stumbled.IsZero() {
		w.stumbled = p.to
	} else if !p.from.Before(w.stumbled) {
		r.add(&w.lost, p)
	}
}

// lose charges for following a claim behind which nothing signed was found.
func (r *roster) lose(server int, p period) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(&r.servers[server].lost, p)
}

func (r *roster) mislead(server int, p period) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(&r.servers[server].misled, p)
}

func (r *roster) dismiss(server int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.servers[server].fines = maxLost
}

// doubted returns the servers whose outlines are no longer worth following up.
// They are never four, so each saved batch has an honest holder outside them.
func (r *roster) doubted() (doubted disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for server := range r.servers {
		if w := &r.servers[server].waste; w.doubted() && !w.dismissed() {
			doubted = doubted.With(server)
		}
	}
	if backed(doubted) {
		return 0
	}
	return doubted
}
