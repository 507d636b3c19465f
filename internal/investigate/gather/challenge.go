package gather

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A challenger has servers back their statements: for each life that one claims to hold,
// it has to show a signed checkpoint of the last epoch that it names.
//
// That is the one test that a thief cannot make an honest server fail. A server takes
// headers on a ticket (R10), and may hold epochs and whole lives that were never saved,
// but it holds no epoch without having verified its checkpoint (R8, R15). So a server
// that fails is caught: it lies, or is down or damaged, and is one of the faults either way.
type challenger struct {
	asker      *asker
	health     *serverHealth
	statements *statementWatcher
	cluster    *trust.Cluster
}

var errNotShown = errors.New("it does not show what it lists")

// waste holds the time since a moment against some servers, and challenges those
// that have used up their allowance.
func (c *challenger) waste(servers disperse.Set, since time.Time) {
	for server := range servers.All() {
		exhausted := c.health.waste(server, since)
		if exhausted {
			c.challengeAll(only(server))
		}
	}
}

// challengeAll challenges the latest statements of some servers, unless those are caught already.
func (c *challenger) challengeAll(servers disperse.Set) {
	for server := range (servers &^ c.health.caughtServers()).All() {
		latest := c.statements.latest(server)
		if latest != nil {
			c.challenge(latest)
		}
	}
}

// challenge has a statement challenged in the background, once.
func (c *challenger) challenge(a *answer) {
	alreadyBegun := a.challengeBegun.Swap(true)
	if !alreadyBegun {
		go c.run(c.asker.lifetime, a)
	}
}

func (c *challenger) run(ctx context.Context, a *answer) {
	began := time.Now()
	statement := a.statement
	server := int(statement.Server)
	var err error
	tryAgain(ctx, func() bool {
		err = c.showLastEpochs(ctx, statement)
		if errors.Is(err, fetch.ErrSlow) {
			// The server may be doubted now, and then nobody need wait for the next tries.
			c.health.waste(server, began)
		}
		return fetch.MayPass(err) && !errors.Is(err, errNotShown)
	})
	if err != nil {
		c.health.waste(server, began)
	}
	if errors.Is(err, errNotShown) {
		// The epoch may have been deleted, rightly, since the server spoke.
		c.statements.ask(ctx, server)
		statement = c.statements.latest(server).statement
		err = c.showLastEpochs(ctx, statement)
	}
	if err != nil {
		c.health.setCaught(server, true)
	}
	close(a.challengeEnded)

	// A server that could not be reached is tried on, so that one that was only down clears itself.
	for err != nil && !fetch.IsJunk(err) && !errors.Is(err, errNotShown) {
		if sleep(ctx, longestPause) != nil {
			return
		}
		err = c.showLastEpochs(ctx, statement)
		c.health.setCaught(server, err != nil)
	}
}

// showLastEpochs goes from the last life to the first, since inventions are likeliest there.
func (c *challenger) showLastEpochs(ctx context.Context, s *chain.Statement) error {
	for _, claim := range slices.Backward(s.Lives) {
		if claim.Epochs.Last < c.asker.cuts.firstKept(claim.Life) {
			continue // it claims nothing that a rebuild would read
		}
		stream := chain.Stream{Host: c.asker.host, Life: claim.Life}
		if err := c.showCheckpoint(ctx, int(s.Server), stream, claim.Epochs.Last); err != nil {
			return err
		}
	}
	return nil
}

// showCheckpoint returns nil if a server shows a signed checkpoint of an epoch.
func (c *challenger) showCheckpoint(ctx context.Context, server int, stream chain.Stream, epoch uint32) error {
	question := &wire.Fetch{Stream: stream, Epochs: chain.Only(epoch), Indexes: chain.Only(0), Want: wire.Checkpoints}
	shown := false
	frames := 0
	err := c.asker.ask(ctx, server, question, func(f wire.Frame) error {
		frames++
		if frames > proof.MaxOffersAtPosition {
			return fetch.ErrJunk
		}
		if shown || f.Kind != wire.KindHeldCheckpoint {
			return nil
		}
		var m wire.HeldCheckpoint
		if err := f.Decode(&m); err != nil {
			return err
		}
		checkpoint, err := chain.ParseCheckpoint(m.Checkpoint)
		if err != nil {
			return err
		}
		shown = checkpoint.Stream() == stream && checkpoint.Epoch == epoch && checkpoint.Verify(c.cluster, nil) == nil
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
