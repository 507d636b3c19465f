package gather

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild/internal/judge"
)

// Bounds on what servers can make a rebuild hold.
const (
	maxFetch = 6 << 20   // one answer: the largest epoch's shares and headers fit
	budget   = 192 << 20 // all answers, and all entries that wait for their turn
	minPiece = 256       // charged for a frame, however short

	// maxAlone is for one answer about one epoch. A thief can give each of seven
	// honest servers a version of its own, and with the liars' help repair spreads them all.
	maxAlone = disperse.Quorum * maxFetch
)

const (
	maxTries     = 3
	refetchAfter = 100 * time.Millisecond
)

var (
	errTooMuch = errors.New("more than one answer may hold")
	errNoRoom  = errors.New("no room for it now")
)

// A fetch is one server's answer about some of a chunk's epochs.
type fetch struct {
	server int
	epochs []*epoch
	began  time.Time
	taken  bool

	// Set by its own goroutine, before it is delivered.
	state       chain.State
	pieces      []piece
	arena       judge.Arena
	size        int
	checkpoints int
	reached     uint32 // the epoch of the last frame
	took        time.Duration
	err         error
}

// A piece is a checkpoint or a run.
type piece struct {
	epoch      uint32
	checkpoint bool
	bytes      []byte
	keyShare   *disperse.Secret
}

func (c *chunk) ask(ctx context.Context, server int, epochs []*epoch) {
	f := &fetch{server: server, epochs: epochs, began: time.Now(), arena: judge.NewArena()}
	for _, e := range epochs {
		e.asked, e.flying = e.asked.With(server), e.flying.With(server)
	}
	c.fetches = append(c.fetches, f)
	l, page, urgent, limit := c.life, c.page, c.urgent, maxFetch
	if c.alone {
		limit = maxAlone
	}
	question := &wire.Fetch{Stream: l.stream, Epochs: chain.Range{First: epochs[0].number, Last: epochs[len(epochs)-1].number},
		Indexes: chain.Everything, Parts: wire.Checkpoints | wire.Headers}
	if !l.Sealed {
		question.Parts |= wire.KeyShares | wire.Data
	}
	go func() {
		f.state, _ = l.panel.state(ctx, server)
		for try := 1; ; try++ {
			f.err = l.roster.try(ctx, server, question, func(frame wire.Frame) error { return f.receive(l, frame, limit, urgent) })
			if try == maxTries || !f.mayPass(page) || sleep(ctx, refetchAfter) != nil {
				break
			}
			f.free(l)
			f.pieces, f.arena, f.size, f.reached, f.checkpoints = nil, judge.NewArena(), 0, 0, 0
		}
		if f.took = time.Since(f.began); limit == maxAlone && errors.Is(f.err, errTooMuch) {
			l.roster.dismiss(server)
		}
		l.roster.failed(ctx, server, f.period(), f.err)
		select {
		case c.deliveries <- f:
		case <-ctx.Done():
			f.free(l)
		}
	}()
}

func (f *fetch) period() period { return period{f.began, f.began.Add(f.took)} }

// mayPass reports whether a fetch failed for a reason that may be gone at the
// next try. With only four honest servers up, one lost connection would
// otherwise leave saved entries unavailable.
func (f *fetch) mayPass(p *page) bool {
	listed := p.listings[f.server].Load()
	return f.err != nil && listed != nil && listed.through > 0 && !isJunk(f.err) &&
		!errors.Is(f.err, errTooMuch) && !errors.Is(f.err, errNoRoom) && !errors.Is(f.err, errBenched)
}

func (f *fetch) receive(l *life, frame wire.Frame, limit int, urgent bool) error {
	var p piece
	if frame.Kind == wire.KindHeldCheckpoint {
		var m wire.HeldCheckpoint
		if err := frame.Decode(&m); err != nil {
			return err
		}
		asked := int(f.epochs[len(f.epochs)-1].number-f.epochs[0].number) + 1
		if f.checkpoints++; f.checkpoints > 2*chain.MaxCandidates*asked {
			return errJunk
		}
		p = piece{epoch: f.reached, checkpoint: true, bytes: m.Checkpoint, keyShare: m.KeyShare}
		if c, err := chain.ParseCheckpoint(m.Checkpoint); err == nil {
			p.epoch = c.Epoch
		}
	} else {
		var m wire.HeldRun
		if err := frame.Decode(&m); err != nil {
			return err
		}
		p = piece{epoch: m.Epoch, bytes: m.Run}
	}
	size := max(len(p.bytes), minPiece)
	if f.reached = p.epoch; f.size+size > limit {
		return errTooMuch
	}
	if f.size += size; l.used.Add(int64(size)) > budget/int64(l.Among) && !urgent {
		return errNoRoom
	}
	p.bytes = f.arena.Copy(p.bytes)
	f.pieces = append(f.pieces, p)
	return nil
}

func (f *fetch) free(l *life) {
	l.used.Add(-int64(f.size))
	f.arena.Free()
}

// take adds a delivery to the cases. Even an answer that broke off is worth
// having, since what is in it proves itself.
func (c *chunk) take(f *fetch) {
	f.taken = true
	for _, p := range f.pieces {
		i, listed := slices.BinarySearchFunc(f.epochs, p.epoch, func(e *epoch, n uint32) int { return cmp.Compare(e.number, n) })
		e := f.epochs[min(i, len(f.epochs)-1)]
		switch {
		case e.dossier != nil:
		case !listed && (i == 0 || i == len(f.epochs)):
			e.AddJunk(f.server) // it was not asked for
		case !listed:
		case p.checkpoint:
			e.AddCheckpoint(f.server, p.bytes, p.keyShare)
		default:
			e.AddRun(f.server, p.bytes)
		}
	}
	noRoom := errors.Is(f.err, errNoRoom)
	cut := noRoom || errors.Is(f.err, errTooMuch)
	for _, e := range f.epochs {
		e.flying &^= 1 << f.server
		if f.err == nil || cut && e.number < f.reached {
			e.fetched, e.states[f.server] = e.fetched.With(f.server), f.state
			continue
		}
		if cut {
			e.cut = e.cut.With(f.server)
		}
		// Asking more servers would only make it worse: leave the rest for later.
		if i := slices.Index(c.epochs, e); i >= 0 && e.dossier == nil && (noRoom || backed(e.cut)) && !c.alone {
			c.epochs = c.epochs[:i]
		}
	}
	if f.err != nil && !cut {
		f.took = max(f.took, hedgeBlind)
	}
	c.life.roster.timed(f.server, f.took, f.err == nil)
}
