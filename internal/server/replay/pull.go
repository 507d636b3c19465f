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
}

func (p *puller) run(ctx context.Context) error {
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
		isAllStored, err := p.takeAndJudge(ctx, offered.Bytes)
		if err != nil {
			return err
		}
		p.conn.SetDeadline(time.Now().Add(idlePatience))
		if err := p.conn.Send(&wire.Stored{IsAll: isAllStored}); err != nil {
			return err
		}
	}
}

// takeAndJudge takes a portion, and has the relay rest if that was of little use.
func (p *puller) takeAndJudge(ctx context.Context, size int) (isAllStored bool, err error) {
	// What cannot be checked yet stays with the relay, and takes no memory here.
	if _, err := p.replayer.config.Holder.AwaitTerms(ctx); err != nil {
		return false, err
	}
	p.checker.spent = 0
	newBytes, isAllStored, err := p.take(ctx, size)
	if newBytes*usefulOneIn < size {
		cost := p.checker.spent + budget.Work(size)
		p.relay.restUntil = time.Now().Add(time.Duration(restsForWork*cost/budget.Microsecond) * time.Microsecond)
	}
	return isAllStored, err
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// take pulls a portion, and stores what it proves. It returns about how many of its bytes were of new shares.
func (p *puller) take(ctx context.Context, size int) (newBytes int, isAllStored bool, err error) {
	r := p.replayer
	if err := r.room.Acquire(ctx, int64(size)); err != nil {
		return 0, false, err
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
		return 0, false, err
	}
	if err := r.checking.Acquire(ctx, 1); err != nil {
		return 0, false, err
	}
	proven, err := p.checker.check(ctx, portion)
	r.checking.Release(1)
	if err != nil {
		return 0, false, err
	}
	if len(proven.runs) == 0 {
		return 0, !proven.lacksUnproven, nil
	}
	added, isAllStored, err := r.config.Holder.Store(proven.runs)
	newBytes = int(int64(proven.bytes) * int64(added) / int64(proven.shares))
	return newBytes, isAllStored && !proven.lacksUnproven, err
}

// A pulledPiece has been asked for, and has to come by some time.
type pulledPiece struct {
	size  int
	dueAt time.Time
}

// pull fills portion. It asks for each piece when the link has room for it, without waiting for the one before.
func (p *puller) pull(ctx context.Context, portion []byte) error {
	pulled := make(chan pulledPiece, mostPiecesPulled)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(pulled)
		return p.closeIfFailed(p.askForPieces(ctx, len(portion), pulled))
	})
	group.Go(func() error { return p.closeIfFailed(p.receivePieces(portion, pulled)) })
	return group.Wait()
}

func (p *puller) closeIfFailed(err error) error {
	if err != nil {
		p.conn.Close() // the other half may be waiting for it
	}
	return err
}

// timeFor returns how long so many bytes take at the least rate.
func timeFor(bytes int) time.Duration { return time.Duration(bytes) * time.Second / leastRate }

// askForPieces cannot know how wide the relay's own link is. So each piece is due only after those before it.
func (p *puller) askForPieces(ctx context.Context, size int, pulled chan<- pulledPiece) error {
	var dueAt time.Time
	for size > 0 {
		piece, err := p.replayer.config.Link.AwaitPiece(ctx, min(size, wire.MaxPull))
		if err != nil {
			return err
		}
		if soonest := time.Now().Add(sendPatience); dueAt.Before(soonest) {
			dueAt = soonest
		}
		dueAt = dueAt.Add(timeFor(piece))
		p.conn.SetWriteDeadline(dueAt)
		if err := p.conn.Send(&wire.Pull{Bytes: piece}); err != nil {
			return err
		}
		select {
		case pulled <- pulledPiece{size: piece, dueAt: dueAt}:
		case <-ctx.Done():
			return ctx.Err()
		}
		size -= piece
	}
	return nil
}

// receivePieces gives up only on a relay whose bytes have stopped, or fall behind the least rate.
func (p *puller) receivePieces(portion []byte, pulled <-chan pulledPiece) error {
	for piece := range pulled {
		patience := min(time.Until(piece.dueAt), sendPatience+timeFor(piece.size))
		p.conn.SetReadDeadline(time.Now().Add(patience))
		var answer wire.Pulled
		if err := p.conn.Expect(&answer); err != nil {
			return err
		}
		if len(answer.Piece) != piece.size {
			return errors.New("a piece of its backlog is not what was pulled")
		}
		p.replayer.config.Link.NotePiece(piece.size)
		portion = portion[copy(portion, answer.Piece):]
	}
	return nil
}
