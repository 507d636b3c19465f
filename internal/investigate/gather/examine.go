package gather

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An examination has a server back its statement: for each life that it claims to hold,
// it has to show a signed checkpoint of the last epoch that it names.
//
// That is the one test that a thief cannot make an honest server fail. A server takes
// headers on a ticket (R10), and may hold epochs and whole lives that were never saved,
// but it holds no epoch without having verified its checkpoint (R8, R15). So a server
// that fails is caught: it lies, or is down or damaged, and is one of the faults either way.

var errNotShown = errors.New("it does not show what it lists")

// waste holds the time since a moment against some servers, and has those examined
// that have used up their allowance.
func (g *gathering) waste(servers disperse.Set, since time.Time) {
	for server := range servers.All() {
		if g.roster.waste(server, since) {
			g.examineSoon(only(server))
		}
	}
}

// examineSoon begins the examination of some servers' statements, unless it has begun.
func (g *gathering) examineSoon(servers disperse.Set) {
	for server := range (servers &^ g.roster.caughtServers()).All() {
		if a := g.panel.answers[server].Load(); a != nil && a.statement != nil {
			g.examine(a)
		}
	}
}

// examine examines a statement in the background, once. If the server could not be
// reached it goes on trying, so that one that was only down clears itself.
func (g *gathering) examine(a *answer) {
	if a.examining.Swap(true) {
		return
	}
	ctx, server := g.asker.lifetime, int(a.statement.Server)
	go func() {
		began := time.Now()
		statement := a.statement
		var err error
		tryAgain(ctx, func() bool {
			err = g.showHeads(ctx, statement)
			return mayPass(err) && !errors.Is(err, errNotShown)
		})
		if err != nil {
			g.roster.waste(server, began)
		}
		if errors.Is(err, errNotShown) {
			// The epoch may have been deleted, rightly, since the server spoke.
			g.panel.hear(ctx, server)
			statement = g.panel.answers[server].Load().statement
			err = g.showHeads(ctx, statement)
		}
		if err != nil {
			g.roster.setCaught(server, true)
		}
		close(a.examined)

		for err != nil && !isJunk(err) && !errors.Is(err, errNotShown) {
			if sleep(ctx, longestPause) != nil {
				return
			}
			err = g.showHeads(ctx, statement)
			g.roster.setCaught(server, err != nil)
		}
	}()
}

// showHeads goes from the last life to the first, since inventions are likeliest there.
func (g *gathering) showHeads(ctx context.Context, s *chain.Statement) error {
	for _, claim := range slices.Backward(s.Lives) {
		if claim.Epochs.Last == 0 {
			continue // all of it has expired, so there is nothing to show
		}
		stream := chain.Stream{Host: g.Host, Life: claim.Life}
		if err := g.showCheckpoint(ctx, int(s.Server), stream, claim.Epochs.Last); err != nil {
			return err
		}
	}
	return nil
}

// showCheckpoint returns nil if a server shows a signed checkpoint of an epoch.
func (g *gathering) showCheckpoint(ctx context.Context, server int, stream chain.Stream, epoch uint32) error {
	question := &wire.Fetch{Stream: stream, Epochs: chain.Only(epoch), Indexes: chain.Only(0), Parts: wire.Checkpoints}
	shown, frames := false, 0
	err := g.asker.ask(ctx, server, question, func(f wire.Frame) error {
		frames++
		if frames > maxCheckpoints {
			return errJunk
		}
		if shown || f.Kind != wire.KindHeldCheckpoint {
			return nil
		}
		var m wire.HeldCheckpoint
		if err := f.Decode(&m); err != nil {
			return err
		}
		c, err := chain.ParseCheckpoint(m.Checkpoint)
		if err != nil {
			return err
		}
		shown = c.Stream() == stream && c.Epoch == epoch && c.Verify(g.cluster, nil) == nil
		return nil
	})
	switch {
	case shown:
		return nil
	case err != nil:
		return err
	}
	return errNotShown
}
