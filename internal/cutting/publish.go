package cutting

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Publish hands cuts to all ten servers, and returns why each did not take them, if it
// did not. It is safe to repeat. A server that was missed gets the cuts from its peers.
func Publish(ctx context.Context, client *wire.Client, cuts []trust.Cut, patience time.Duration) expiry.Faults {
	servers := newPanel(patience)
	servers.round(ctx, func(ctx context.Context, server int, heard func()) error {
		for some := range slices.Chunk(cuts, wire.MaxCuts) {
			if err := client.PublishCuts(ctx, server, some); err != nil {
				return err
			}
			heard()
		}
		return nil
	})
	return servers.faults
}
