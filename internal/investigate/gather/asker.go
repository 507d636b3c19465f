package gather

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An asker puts one host's parts to the servers, and keeps the cuts that their answers show.
type asker struct {
	gatherer *Gatherer
	health   *serverHealth
	account  *account
	lifetime context.Context // of the rebuild
	host     string
	cuts     *shownCuts

	isAmongOthers bool // the run has other hosts
}

// ask puts a part to a server once.
func (a *asker) ask(ctx context.Context, server int, part wire.Part, each func(wire.Frame) error) error {
	return a.gatherer.fetcher.Ask(ctx, a.request(server, part, each))
}

// askForList is ask for a statement or for outlines. Every server is asked for those about
// every host, so liars could otherwise fill the link with them from the first host to the last.
// All of the answer beyond freeBytes is charged to the server.
func (a *asker) askForList(ctx context.Context, server int, part wire.Part, freeBytes int64, each func(wire.Frame) error) error {
	health := a.health
	request := a.request(server, part, each)
	var received atomic.Int64
	request.Meter = func(bytes int64) error {
		beyondFree := max(received.Add(bytes)-freeBytes, 0)
		return health.standing.chargeListBytes(&health.charge, server, min(bytes, beyondFree))
	}
	if err := request.Meter(0); err != nil {
		return err
	}
	return a.gatherer.fetcher.Ask(ctx, request)
}

// watchStragglers returns the watch for a question that was put at some moment. It must be ended.
func (a *asker) watchStragglers(began time.Time) *stragglerWatch {
	return &stragglerWatch{gatherer: a.gatherer, health: a.health, account: a.account, began: began}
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
		return a.cuts.receive(server, f)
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

// failedAtOnce reports whether a try that began at some moment has ended as one on a lost connection does.
// Liars gain little time by imitating that. A try that our own pause has drawn out counts as such.
func (g *Gatherer) failedAtOnce(began time.Time, err error) bool {
	wasQuick := time.Since(began) < g.patience/atOnceRatio
	return fetch.MayPass(err) && (wasQuick || g.pauses.wasPausedSince(began))
}

// tryAgain repeats an attempt, up to maxTries in all, as long as it asks for that.
// That makes good a lost connection. See outage for a server that is away for longer.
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
