package gather

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/seal"
	"github.com/shardwitness/shardwitness/rebuild/internal/judge"
)

const (
	// A hole near the head may only be a batch that was on its way when the
	// servers were asked. It is looked at again, a few times in each life.
	maxRetries = 4
	retryAfter = 250 * time.Millisecond
	// maxFruitless bounds the epochs in a row that are listed and have no signed
	// checkpoint. They are counted so that three liars add nothing.
	maxFruitless = 1 << 16
)

var errFruitless = errors.New("the servers list epochs without end")

// A life is the gathering of one stream.
type life struct {
	*gathering
	stream    chain.Stream
	known     atomic.Pointer[chain.Checkpoint]
	entrySize atomic.Int64
	listing   [disperse.Servers]atomic.Int64 // the time that each server's outlines have taken

	liveFrom  uint32 // epochs from here on may still be being written
	retries   int
	refreshes int
	fruitless int
	signed    bool        // something was
	held      item        // waits for the next, which may show a hole in it or date it
	blank     judge.Blank // for what was passed over since
	ahead     lookahead
}

func (g *gathering) gatherLife(ctx context.Context, number uint32) error {
	l := &life{gathering: g, stream: chain.Stream{Host: g.Host, Life: number}, blank: judge.Blank{Life: number, Turnout: judge.Full}}
	l.entrySize.Store(firstGuess)
	v, err := l.vet(ctx, g.panel, maxUnchecked)
	if g.heard = min(g.heard, v.usable.Len()); err != nil || !v.needed(v.holders(number)) {
		return err
	}
	l.liveFrom = v.head(number, func(s disperse.Set) bool { return s.Len() >= min(disperse.Quorum, v.holders(number).Len()) })
	began := time.Now()
	if err = l.walk(ctx, &v); !l.signed {
		l.chargeClaimants(&v, time.Since(began))
	}
	if errors.Is(err, errFruitless) {
		l.blank.Turnout = judge.Turnout{}
	} else if err != nil {
		return err
	}
	if err := l.advance(ctx, item{}); err != nil {
		return err
	}
	return l.flushBlank(true)
}

// chargeClaimants is for a life in which nothing signed was found. Whoever claimed
// to hold some of it pays for its own answers, but for little of the whole search: an
// honest server may have what was never saved, and liars choose how long that takes.
func (l *life) chargeClaimants(v *view, search time.Duration) {
	for server := range v.holders(l.stream.Life).All() {
		if v.answers[server].lives[l.stream.Life].Epochs.Last > 0 {
			wasted := max(time.Duration(l.listing[server].Load()), min(search, l.Patience))
			l.roster.lose(server, since(time.Now().Add(-wasted)))
		}
	}
}

// A rewind ends a walk before it has passed anything on: it has to begin below an epoch.
type rewind uint32

func (rewind) Error() string { return "the walk began too late" }

// walk begins with the epoch before the window, which shows that nothing of the
// window is missing ahead of it, or earlier if that one cannot be trusted.
func (l *life) walk(ctx context.Context, v *view) error {
	if l.Window.From == 0 && l.Window.Since == math.MinInt64 {
		return l.walkFrom(ctx, v, 1)
	}
	limit := min(v.start(l.stream.Life), v.head(l.stream.Life, backed)+1)
	for further := uint32(0); ; further = 2*further + 1 {
		first, err := l.before(ctx, limit)
		if err == nil {
			err = l.walkFrom(ctx, v, first)
		}
		below, again := errors.AsType[rewind](err)
		if !again {
			return err
		}
		limit = uint32(below) - min(further, uint32(below))
	}
}

// walkFrom reads until the window's right edge is proven, and after that only
// the epochs that claim to reach back into it.
func (l *life) walkFrom(ctx context.Context, v *view, first uint32) error {
	number := l.stream.Life
	head, start := v.head(number, v.needed), v.start(number)
	stretches, last := v.where(number, touched, v.needed), start
	if l.Window.To == math.MaxUint64 && l.Window.Until == math.MaxInt64 {
		last = head
	} else if len(stretches) > 0 && stretches[0].First <= start+1 {
		last = stretches[0].Last + 1
	}
	l.Expect(uint64(max(min(last, v.head(number, backed))+1, first) - first))
	began, anchored := first, first == 1 || l.Window.Since == math.MinInt64
	take := func(it item) error {
		if !anchored && len(it.Branches) > 0 {
			if err := l.anchor(ctx, began, it.Dossier); err != nil {
				return err
			}
			anchored = true
		}
		return l.take(ctx, it)
	}
	for step := uint32(1); first <= head; step = min(4*step, seal.MaxEpoch) {
		last = min(max(last, first), head)
		if err := l.sweep(ctx, chain.Range{First: first, Last: last}, chain.MaxEpochBatches, take); err != nil {
			return err
		}
		first, last = last+1, last+step
		if l.held.Dossier != nil {
			if s := l.held.Span(); s.NextSeq > l.Window.To || s.MaxTime > l.Window.Until {
				if err := l.advance(ctx, item{}); err != nil {
					return err
				}
			}
		}
		if l.sink.Passed(number) {
			break
		}
	}
	for _, g := range stretches {
		if g.First, g.Last = max(g.First, first), min(g.Last, head); g.First <= g.Last {
			if err := l.sweep(ctx, g, chain.MaxEpochBatches, take); err != nil {
				return err
			}
		}
	}
	return nil
}

// anchor returns a rewind unless the first dossier of a walk shows where the
// numbers stand. Statements about a time say nothing of that, and a thief's epoch
// may reuse those of one long before it (R21). So d must have one checkpoint, which
// opens, and no epoch below began may reach the number that it was signed with.
func (l *life) anchor(ctx context.Context, began uint32, d *judge.Dossier) error {
	if len(d.Branches) > 1 || d.Branches[0].Lack != judge.None {
		return rewind(began)
	}
	// A thief can date a faked crash before the window, and some empty epochs after
	// it. Only the servers' receipts show that d itself is older than the window (R25).
	if !l.Sealed && !d.Branches[0].SettlesStart(l.Window.Since) {
		return rewind(began)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	byNumber := chain.Whole
	byNumber.From = d.Branches[0].Checkpoint.FirstSeq
	byNumber.To = byNumber.From
	// Every doubtful claim is checked, or liars could rewind the walk to the start of the life.
	v, err := l.vet(ctx, convene(ctx, l.roster, l.Host, byNumber), 0)
	l.heard = min(l.heard, v.usable.Len())
	if earlier := v.where(l.stream.Life, reached, v.needed); err == nil && len(earlier) > 0 && earlier[0].First < began {
		return rewind(earlier[0].First)
	}
	return err
}

// before returns the last epoch below a given one that four servers list, or 1.
func (l *life) before(ctx context.Context, limit uint32) (epoch uint32, err error) {
	for width := uint32(4); limit > 1 && epoch == 0 && err == nil; width = min(width*16, seal.MaxEpoch) {
		epochs := chain.Range{First: limit - min(width, limit-1), Last: limit - 1}
		limit = epochs.First
		err = l.pages(ctx, epochs, func(p *page) error {
			defer p.close()
			for _, n := range slices.Backward(p.listed) {
				if backed(p.extent(n).holders) {
					epoch = n
					break
				}
			}
			return nil
		})
	}
	return max(epoch, 1), err
}

// take receives the next item of a sweep.
func (l *life) take(ctx context.Context, it item) error {
	if len(it.Branches) > 0 {
		l.fruitless, l.signed = 0, true
		return l.advance(ctx, it)
	}
	l.blank.Turnout, l.blank.Forged = l.blank.Min(it.Turnout), l.blank.Forged || len(it.Forged) > 0
	for _, r := range it.Rejected {
		l.blank.Rejected += r.Count
	}
	if l.fruitless += it.dense; l.fruitless > maxFruitless {
		return errFruitless
	}
	return nil
}

// advance passes on the item that is held, and holds next, which may be empty.
func (l *life) advance(ctx context.Context, next item) error {
	if err := l.retry(ctx, next); err != nil {
		return err
	}
	if next.Dossier != nil && l.refreshes < maxRetries && l.overtaken(next) {
		l.refreshes++
		l.panel.refresh(ctx)
	}
	if l.held.Dossier != nil {
		if next.Dossier != nil {
			l.held.Borrow(next.Dossier)
		}
		if err := l.settle(ctx, l.held.Dossier); err != nil {
			return err
		}
		if err := l.flushStatements(); err != nil {
			return err
		}
		if err := l.sink.Dossier(l.held.Dossier); err != nil {
			return err
		}
		l.held.free()
	}
	l.held = next
	return l.flushBlank(false)
}

// overtaken reports whether what is missing before an item may have expired since
// the servers gave their statements.
func (l *life) overtaken(next item) bool {
	c := next.Branches[0].Checkpoint
	var tip chain.Hash
	if l.held.Dossier != nil {
		tip, _ = l.held.Tip()
	}
	if c.PrevBatch == tip {
		return false
	}
	v := l.panel.view()
	var expiring, attesting disperse.Set
	for server := range v.holders(l.stream.Life).All() {
		a := v.answers[server]
		if c.Time < a.statement.Time-(l.cluster.Retention()-24*time.Hour).Microseconds() {
			expiring = expiring.With(server)
		}
		if a.lives[l.stream.Life].Floor >= c.Epoch {
			attesting = attesting.With(server)
		}
	}
	return backed(expiring) && !backed(attesting)
}

func (l *life) flushBlank(always bool) error {
	b := l.blank
	if !always && b.Ready >= disperse.Quorum && !b.Forged && b.Rejected == 0 {
		return nil
	}
	l.blank = judge.Blank{Life: b.Life, Turnout: judge.Full}
	if err := l.flushStatements(); err != nil {
		return err
	}
	return l.sink.Blank(&b)
}

// retry reads the held epoch again if it has a hole that may have been filled
// since: a host that is running, or a server that was catching up.
func (l *life) retry(ctx context.Context, next item) error {
	d := l.held.Dossier
	if d == nil || len(d.Branches) > 1 || l.retries >= maxRetries {
		return nil
	}
	tip, flawed := d.Tip()
	epochs, horizon := chain.Only(d.Epoch), uint32(chain.MaxEpochBatches)
	if next.Dossier != nil {
		flawed = flawed || next.Branches[0].Checkpoint.PrevBatch != tip
		epochs.Last = next.Epoch - 1
	} else if batches := d.Branches[0].Batches; d.Heard >= disperse.Quorum {
		if horizon = 0; len(batches) > 0 {
			horizon = batches[len(batches)-1].Index
		}
	}
	if !flawed || epochs.Last+2 < l.liveFrom && l.panel.view().behind == 0 {
		return nil
	}
	if err := sleep(ctx, retryAfter); err != nil {
		return err
	}
	retries := l.retries + 1
	l.retries = maxRetries // not again inside this one
	defer func() { l.retries = retries }()
	return l.sweep(ctx, epochs, horizon, func(it item) error {
		if it.Epoch != d.Epoch {
			return l.take(ctx, it)
		}
		before, _, _ := d.Opened()
		if now, _, _ := it.Opened(); now >= before && len(it.Branches) > 0 && it.Heard >= min(d.Heard, disperse.Quorum) {
			l.held = it
		}
		return nil
	})
}
