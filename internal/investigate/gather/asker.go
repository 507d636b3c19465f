package gather

import (
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An asker puts one host's parts to the servers, and keeps the cuts that their answers show.
type asker struct {
	gatherer *Gatherer
	lifetime context.Context // of the rebuild
	host     string
	cuts     *shownCuts
}

// ask puts a part to a server once.
func (a *asker) ask(ctx context.Context, server int, part wire.Part, each func(wire.Frame) error) error {
	return a.gatherer.fetcher.Ask(ctx, a.request(server, part, each))
}

// request returns a request for one try, whose cuts do not reach each.
func (a *asker) request(server int, part wire.Part, each func(wire.Frame) error) fetch.Request {
	cutsShown := 0
	keepCuts := func(f wire.Frame) error {
		if f.Kind != wire.KindCut {
			return each(f)
		}
		cutsShown++
		if cutsShown > maxCutsInAnswer {
			return fetch.ErrJunk
		}
		return a.cuts.receive(f)
	}
	return fetch.Request{Server: server, Part: part, Each: keepCuts}
}

// learnFile makes sure that the client has the cluster file that a server names, or one that
// includes it (R34). An honest server can always show that. One that does not is not heard,
// so naming a file that does not exist gains a liar no more than silence would.
func (g *Gatherer) learnFile(ctx context.Context, server int, named trust.Digest) error {
	if g.client.Known().Includes(named) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, g.patience)
	defer cancel()

	// A thousand hosts may hear of the file at once, and each would make a connection for it.
	select {
	case g.learning[server] <- struct{}{}:
		defer func() { <-g.learning[server] }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if g.client.Known().Includes(named) {
		return nil
	}
	if err := g.client.LearnFile(ctx, server); err != nil {
		return err
	}
	if !g.client.Known().Includes(named) {
		return errors.New("it names a cluster file that it does not show")
	}
	return nil
}

// tryAgain repeats an attempt, up to maxTries in all, as long as it asks for that.
// With only four honest servers up, one lost connection would otherwise leave saved
// entries unavailable.
func tryAgain(ctx context.Context, attempt func() (again bool)) {
	for try := 1; ; try++ {
		again := attempt()
		if !again || try == maxTries {
			return
		}
		if sleep(ctx, tryAgainAfter) != nil {
			return
		}
	}
}
