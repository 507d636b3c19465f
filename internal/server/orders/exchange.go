package orders

import (
	"context"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// listsPatience is how long a peer may take to list its orders, with the checks of their signatures.
// Those that were taken by then are kept, so the next try gets further.
const listsPatience = 2 * time.Minute

// A Source is whoever brings some orders.
type Source struct {
	peer   int
	charge func(budget.Work) error
}

const noPeer = -1

// Publisher is a caller that hands orders in. It is charged for each step before that is done (R26).
func Publisher(charge func(budget.Work) error) Source { return Source{peer: noPeer, charge: charge} }

// fromPeer is a peer that has been asked. That work does not wait for the pacer, since a server that is starting
// cannot vote without the orders. A peer cannot repeat it: a true order is new only once, and the first forged one ends its answer.
func (k *Keeper) fromPeer(peer int) Source {
	return Source{peer: peer, charge: func(budget.Work) error { return k.server.Context.Err() }}
}

func (s Source) isPeer() bool { return s.peer != noPeer }

// A signed is an order of any kind.
type signed interface{ Verify(*trust.Cluster) error }

// verify has the source pay for checking an order's signature.
func (k *Keeper) verify(from Source, order signed) error {
	if err := from.charge(price.Signature); err != nil {
		return err
	}
	if err := order.Verify(k.Cluster()); err != nil {
		return refusef(wire.CodeInvalid, "%v", err)
	}
	return nil
}

func refusef(code wire.Code, format string, args ...any) error {
	return &wire.Error{Code: code, Text: fmt.Sprintf(format, args...)}
}

const unsavedText = "the orders are obeyed, but cannot be kept on the disk"

// reportUnsaved is given the result of a write. A publisher is told of a failure, since it counts the servers
// that would still have the order after a restart. A peer's answer counts all the same, or a full disk would keep the server from starting.
func (k *Keeper) reportUnsaved(from Source, err error) error {
	if err != nil && !from.isPeer() {
		return fmt.Errorf("%s: %w", unsavedText, err)
	}
	k.warnIfUnsaved(err)
	return nil
}

// PullHolds gets the sealed holds that a peer has and this server lacks. It comes with each ping,
// since no cut is obeyed without the holds that six peers have just then.
func (k *Keeper) PullHolds(ctx context.Context, peer int) error {
	// They are taken all together, or a release could be in force before the hold that takes its place.
	news, err := wire.ListSealedHolds(ctx, k.server.Peers, peer, k.Holds())
	if err != nil || len(news) == 0 {
		return err
	}
	// A hold in a cluster file may take that place too.
	for _, cluster := range k.server.Peers.Known().All() {
		k.Adopt(cluster)
	}
	return k.reportUnsaved(k.fromPeer(peer), k.adoptHolds(news...))
}

// PullOrders gets a peer's retirements, stops and cuts. A server votes only once this has succeeded with six
// peers, and a peer's list of streams counts only once it has succeeded after that list. While both servers have the
// same orders, it costs three short questions.
//
// judge is given each part of the cuts with the result of TakeCuts, and ends the list if it returns an error.
func (k *Keeper) PullOrders(ctx context.Context, peer int, judge func([]trust.Cut, error) error) error {
	ctx, cancel := context.WithTimeout(ctx, listsPatience)
	defer cancel()
	client, from := k.server.Peers, k.fromPeer(peer)

	// A peer drops a life's retirement once it has cut that life whole. So the cuts come last, and cover all that it has dropped.
	if client.Cluster().HasRegistrars() {
		take := func(some []trust.Retirement) error { return k.TakeRetirements(from, some) }
		err := client.ListRetirements(ctx, peer, &wire.AskRetirements{OnlyOrders: true, Unless: k.Retirements().Digest}, take)
		if err != nil {
			return err
		}
		if err := client.ListRetirements(ctx, peer, &wire.AskStops{Unless: k.Stops().Digest}, take); err != nil {
			return err
		}
	}
	own := k.server.Store.Cuts()
	groups := own.Groups()
	question := &wire.AskCuts{Unless: own.Digest, Except: groups[:min(len(groups), wire.MaxCutGroups)]}
	return client.ListCuts(ctx, peer, question, func(some []trust.Cut) error {
		return judge(some, k.TakeCuts(from, some))
	})
}
