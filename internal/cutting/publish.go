package cutting

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Each function here returns why each server did not take all the orders, if it did not, and is safe to repeat.

// Publish hands cuts to all ten servers. One that is missed gets them from its peers.
func Publish(ctx context.Context, client *wire.Client, cuts []trust.Cut, patience time.Duration) expiry.Faults {
	return inParts(ctx, newPanel(patience), slices.Chunk(cuts, wire.MaxCuts), client.PublishCuts)
}

// PublishOrders is Publish for orders of retirement, and for stops.
func PublishOrders(ctx context.Context, client *wire.Client, orders []trust.Retirement, patience time.Duration) expiry.Faults {
	hand := func(ctx context.Context, server int, some []trust.Retirement) error {
		return client.Hand(ctx, server, &wire.Retirements{List: some})
	}
	return inParts(ctx, newPanel(patience), slices.Chunk(orders, wire.MaxRetirements), hand)
}

// PublishClearance hands a clearance to the servers whose waits it has. They do not pass it on.
func PublishClearance(ctx context.Context, client *wire.Client, clearance *expiry.Clearance, patience time.Duration) expiry.Faults {
	parts := []wire.Message{&wire.Clearance{Clearance: *clearance}}
	servers := &panel{patience: patience, answering: clearance.Waits.Servers()}
	return inParts(ctx, servers, slices.Values(parts), client.Hand)
}

// A ReleaseFault is that of a server which has taken all holds, and not all releases.
type ReleaseFault struct{ error }

func (f ReleaseFault) Unwrap() error { return f.error }

// PublishSealedHolds is Publish for sealed holds. Releases go last, since a new hold may cover what an old one did.
func PublishSealedHolds(ctx context.Context, client *wire.Client, holds expiry.SealedHolds, patience time.Duration) expiry.Faults {
	var placed, released []*expiry.SealedHold
	for _, hold := range holds {
		if hold.IsReleased {
			released = append(released, hold)
		} else {
			placed = append(placed, hold)
		}
	}
	hand := func(ctx context.Context, server int, hold *expiry.SealedHold) error {
		err := client.Hand(ctx, server, &wire.SealedHold{SealedHold: *hold})
		if err != nil && hold.IsReleased {
			return ReleaseFault{err}
		}
		return err
	}
	return inParts(ctx, newPanel(patience), slices.Values(slices.Concat(placed, released)), hand)
}
