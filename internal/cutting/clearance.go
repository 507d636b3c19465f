package cutting

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/wire"
)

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

// PublishClearance hands a clearance to the servers whose waits it has. They do not pass it on.
func PublishClearance(ctx context.Context, client *wire.Client, clearance *expiry.Clearance, patience time.Duration) expiry.Faults {
	expectOnlyDone := func(f wire.Frame) error { return f.Decode(&wire.Done{}) }
	servers := &panel{patience: patience, answering: clearance.Waits.Servers()}
	servers.round(ctx, func(ctx context.Context, server int, _ func()) error {
		return client.Ask(ctx, server, &wire.Clearance{Clearance: *clearance}, expectOnlyDone)
	})
	return servers.faults
}
