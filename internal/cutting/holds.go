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

// AskWaits asks some servers what they have yet to erase.
func AskWaits(ctx context.Context, client *wire.Client, asked disperse.Set, patience time.Duration) (waits expiry.Waits, faults expiry.Faults) {
	servers := &panel{patience: patience, answering: asked}
	servers.round(ctx, func(ctx context.Context, server int, _ func()) error {
		var answer wire.Wait
		err := client.AskOne(ctx, server, &wire.AskWait{}, &answer)
		if err == nil {
			waits[server] = answer.Wait
		}
		return err
	})
	return waits, servers.faults
}
