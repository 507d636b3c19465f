package tail

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var errTooMuch = errors.New("more than one answer may hold")

// An answer is what one server has sent for a group. It is good as far as it got.
type answer struct {
	parts []*part

	mu    sync.Mutex // for the rest, since the parts may come by several questions
	arena proof.Arena
	size  int
}

// A part is what one server has sent of one piece.
type part struct {
	piece       *piece
	checkpoints []wire.HeldCheckpoint
	runs        [][]byte
	size        int
}

// ask asks for the pieces that are not done.
func (a *answer) ask(ctx context.Context, g *group, server int) {
	a.arena = proof.NewArena()
	var requests []fetch.Request
	for _, p := range g.pieces {
		if p.isDone.Load() {
			continue
		}
		one := &part{piece: p}
		a.parts = append(a.parts, one)
		receive := func(frame wire.Frame) error { return a.receive(one, frame) }
		requests = append(requests, fetch.Request{Server: server, Part: &p.question, Each: receive})
	}
	g.fetcher.AskAll(ctx, requests) // the fetcher notes the failures
}

func (a *answer) receive(into *part, frame wire.Frame) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	size := max(len(frame.Body), leastFrame)
	if into.size+size > largestPart || a.size+size > largestAnswer {
		return errTooMuch
	}
	into.size += size
	a.size += size
	switch frame.Kind {
	case wire.KindHeldCheckpoint:
		var m wire.HeldCheckpoint
		if err := frame.Decode(&m); err != nil {
			return err
		}
		m.Checkpoint = slices.Clone(m.Checkpoint) // it outlasts the arena
		into.checkpoints = append(into.checkpoints, m)
	case wire.KindHeldRun:
		var m wire.HeldRun
		if err := frame.Decode(&m); err != nil {
			return err
		}
		into.runs = append(into.runs, a.arena.Copy(m.Run))
	}
	return nil // cuts and states matter only to a rebuild
}
