package cutting

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// AskSealedHolds collects the servers' sealed holds. Any seven answers have each one that seven servers have taken.
func AskSealedHolds(ctx context.Context, client *wire.Client, asked disperse.Set, patience time.Duration) (expiry.SealedHolds, expiry.Faults) {
	var lists [disperse.Servers]expiry.SealedHolds
	servers := &panel{patience: patience, answering: asked}
	servers.round(ctx, func(ctx context.Context, server int, _ func()) (err error) {
		lists[server], err = wire.ListSealedHolds(ctx, client, server, nil)
		return err
	})
	var holds expiry.SealedHolds
	for _, hold := range slices.Concat(lists[:]...) {
		holds = holds.With(hold)
	}
	return holds, servers.faults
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
	expectOnlyDone := func(f wire.Frame) error { return f.Decode(&wire.Done{}) }
	servers := newPanel(patience)
	servers.round(ctx, func(ctx context.Context, server int, heard func()) error {
		for _, hold := range slices.Concat(placed, released) {
			err := client.Ask(ctx, server, &wire.SealedHold{SealedHold: *hold}, expectOnlyDone)
			if err != nil && hold.IsReleased {
				return ReleaseFault{err}
			}
			if err != nil {
				return err
			}
			heard()
		}
		return nil
	})
	return servers.faults
}
