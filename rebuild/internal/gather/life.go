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
	// checkpoint. It takes more than three liars to come near it.
	maxFruitless = 1 << 16
)

var errFruitless = errors.New("the servers list epochs without end")

// A life is the gathering of one stream.
type life struct {
	*gathering
	stream    chain.Stream
	known     atomic.Pointer[chain.Checkpoint]
	entrySize atomic.Int64

	liveFrom  uint32 // epochs from here on may still be being written
	retries   int
	refreshes int
	fruitless int
	held      item        // waits for the next, which may show a hole in it or date it
	blank     judge.Blank // for what was passed over since
}

func (g *gathering) gatherLife(ctx context.Context, number uint32) error {
	l := &life{gathering: g, stream: chain.Stream{Host: g.Host, Life: number}, blank: judge.Blank{Life: number, Turnout: judge.Full}}
	l.entrySize.Store(firstGuess)
	v, err := l.vet(ctx, g.panel)
	if g.heard = min(g.heard, v.usable.Len()); err != nil || !v.needed(v.holders(number)) {
		return err
	}
	l.liveFrom = v.head(number, func(s disperse.Set) bool { return s.Len() >= min(disperse.Quorum, v.holders(number).Len()) })
	if err = l.walk(ctx, &v); errors.Is(err, errFruitless) {
		l.blank.Turnout = judge.Turnout{}
	} else if err != nil {
		return err
	}
	if err := l.advance(ctx, item{}); err != nil {
		return err
	}
	return l.flushBlank(true)
}

// walk reads from just before the window until its right edge is proven, and
// after that only the epochs that claim to reach back into it.
func (l *life) walk(ctx context.Context, v *view) error {
	number := l.stream.Life
	head, start := v.head(number, v.needed), v.start(number)
	first, err := l.leftEdge(ctx, min(start, v.head(number, backed)+1))
	if err != nil {
		return err
	}
	stretches, last := v.where(number, touched, v.needed), start
	if l.Window.To == math.MaxUint64 && l.Window.Until == math.MaxInt64 {
		last = head
	} else if len(stretches) > 0 && stretches[0].First <= start+1 {
		last = stretches[0].Last + 1
	}
	l.Expect(uint64(max(min(last, v.head(number, backed))+1, first) - first))
	take := func(it item) error { return l.take(ctx, it) }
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

// leftEdge returns the epoch to begin with: the one before start, which shows
// that nothing of the window is missing ahead of it.
func (l *life) leftEdge(ctx context.Context, start uint32) (uint32, error) {
	if l.Window.From == 0 && l.Window.Since == math.MinInt64 {
		return 1, nil
	}
	epoch, firstSeq, err := l.before(ctx, start)
	if err != nil || l.Window.Since == math.MinInt64 || firstSeq == 0 {
		return epoch, err
	}
	// That epoch may itself reuse the numbers of one long before it (R21). The
	// statements about a time say nothing of that, so ask about its first number.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	byNumber := chain.Whole
	byNumber.From = firstSeq
	byNumber.To = firstSeq
	v, err := l.vet(ctx, convene(ctx, l.roster, l.Host, byNumber))
	l.heard = min(l.heard, v.usable.Len())
	if earlier := v.where(l.stream.Life, reached, v.needed); err == nil && len(earlier) > 0 && earlier[0].First < epoch {
		epoch, _, err = l.before(ctx, earlier[0].First)
	}
	return epoch, err
}

// before returns the last epoch below a given one that four servers list, and
// the first sequence number that four give it, if they agree on one.
func (l *life) before(ctx context.Context, limit uint32) (epoch uint32, firstSeq uint64, err error) {
	for width := uint32(4); limit > 1 && epoch == 0 && err == nil; width = min(width*16, seal.MaxEpoch) {
		epochs := chain.Range{First: limit - min(width, limit-1), Last: limit - 1}
		limit = epochs.First
		err = l.pages(ctx, epochs, func(p *page) error {
			defer p.close()
			for _, n := range slices.Backward(p.listed) {
				if backed(p.extent(n).holders) {
					epoch, firstSeq = n, p.firstSeq(n)
					break
				}
			}
			return nil
		})
	}
	return max(epoch, 1), firstSeq, err
}

// take receives the next item of a sweep.
func (l *life) take(ctx context.Context, it item) error {
	if len(it.Branches) > 0 {
		l.fruitless = 0
		return l.advance(ctx, it)
	}
	l.blank.Turnout, l.blank.Forged = l.blank.Min(it.Turnout), l.blank.Forged || len(it.Forged) > 0
	for _, r := range it.Rejected {
		l.blank.Rejected += r.Count
	}
	if len(it.Forged) > 0 || it.Epoch != 0 && it.Heard >= disperse.Quorum {
		if l.fruitless++; l.fruitless > maxFruitless {
			return errFruitless
		}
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
			l.held.Borrow(l.cluster, next.Dossier)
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
