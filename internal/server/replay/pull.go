package replay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A puller takes the portions of one connection, one after another.
type puller struct {
	replayer *Replayer
	relay    *relay
	conn     *wire.Conn
	checker  checker

	wasDrained   bool // the last portion has left nothing
	isUnfinished bool // it has left more, and the connection counts among the Replayer's unfinished
}

func (p *puller) setUnfinished(is bool) {
	switch {
	case is && !p.isUnfinished:
		p.replayer.unfinished.Add(1)
	case !is && p.isUnfinished:
		p.replayer.unfinished.Add(-1)
	}
	p.isUnfinished = is
}

func (p *puller) run(ctx context.Context) error {
	defer p.setUnfinished(false)
	p.conn.Limit = wire.MaxPull
	for {
		var offered wire.Portion
		p.conn.SetDeadline(time.Now().Add(idlePatience))
		if err := p.conn.Expect(&offered); err != nil {
			return err
		}
		select {
		case <-time.After(time.Until(p.relay.restUntil)):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := p.takeAndJudge(ctx, offered); err != nil {
			return err
		}
	}
}

// takeAndJudge takes a portion, and notes of what use the relay has been.
func (p *puller) takeAndJudge(ctx context.Context, offered wire.Portion) error {
	r, from := p.replayer, p.relay
	// What a slow server misses from moment to moment holds up nothing.
	isBehind := offered.Left > 0 || offered.Bytes >= usefulPortion || !p.wasDrained
	p.wasDrained = offered.Left == 0
	isBelieved := isBehind && from.letDowns < mostLetDowns
	p.setUnfinished(isBelieved && offered.Left > 0)
	if isBelieved {
		r.precedence.claim(time.Now())
		defer func() { r.precedence.release(time.Now(), r.unfinished.Load() > 0) }()
	}

	p.checker.spent = 0
	newBytes, err := p.take(ctx, offered.Bytes)
	if newBytes >= usefulPortion {
		from.letDowns = 0
	} else if isBehind {
		from.letDowns++
	}
	if newBytes*usefulOneIn < offered.Bytes {
		cost := p.checker.spent + budget.Work(offered.Bytes)
		from.restUntil = time.Now().Add(time.Duration(restsForWork*cost/budget.Microsecond) * time.Microsecond)
	}
	return err
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// take pulls a portion, and stores what it proves. It returns about how many of its bytes were of new shares.
func (p *puller) take(ctx context.Context, size int) (newBytes int, err error) {
	r := p.replayer
	if err := r.room.Acquire(ctx, int64(size)); err != nil {
		return 0, err
	}
	defer r.room.Release(int64(size))
	space := workspaces.Get().(*workspace)
	p.checker.workspace = space
	defer func() {
		p.checker.workspace = nil
		workspaces.Put(space)
	}()
	space.portion = slices.Grow(space.portion[:0], size)
	portion := space.portion[:size]

	if err := p.pull(ctx, portion); err != nil {
		return 0, err
	}
	if err := r.checking.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	proven, err := p.checker.check(ctx, portion)
	r.checking.Release(1)
	if err != nil || len(proven.runs) == 0 {
		return 0, err
	}
	added, err := r.config.Holder.Store(proven.runs)
	return int(int64(proven.bytes) * int64(added) / int64(proven.shares)), err
}

// pull fills portion. It asks for each piece when the link has room for it, without waiting for the one before.
func (p *puller) pull(ctx context.Context, portion []byte) error {
	p.conn.SetDeadline(time.Time{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.closeIfFailed(p.askForPieces(ctx, len(portion))) })
	group.Go(func() error { return p.closeIfFailed(p.receivePieces(portion)) })
	return group.Wait()
}

func (p *puller) closeIfFailed(err error) error {
	if err != nil {
		p.conn.Close() // the other half may be waiting for it
	}
	return err
}

func (p *puller) askForPieces(ctx context.Context, size int) error {
	var blocked time.Duration // by a relay that does not read
	for size > 0 {
		piece, err := p.replayer.config.Link.AwaitPiece(ctx, min(size, wire.MaxPull))
		if err != nil {
			return err
		}
		began := time.Now()
		p.conn.SetWriteDeadline(began.Add(sendPatience - blocked))
		if err := p.conn.Send(&wire.Pull{Bytes: piece}); err != nil {
			return err
		}
		blocked += time.Since(began)
		size -= piece
	}
	return p.conn.SetReadDeadline(time.Now().Add(sendPatience))
}

func (p *puller) receivePieces(portion []byte) error {
	for len(portion) > 0 {
		var pulled wire.Pulled
		if err := p.conn.Expect(&pulled); err != nil {
			return err
		}
		size := len(pulled.Piece)
		if size > len(portion) || size < min(wire.MinPull, len(portion)) {
			return errors.New("a piece of its backlog is not what was pulled")
		}
		p.replayer.config.Link.NotePiece(size)
		portion = portion[copy(portion, pulled.Piece):]
	}
	return nil
}
