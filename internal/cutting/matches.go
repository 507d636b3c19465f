package cutting

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// FindUnmatched asks some servers about the lives that orders name, and returns those of which
// fewer than four have anything. So three liars cannot pass a misspelt name off as a host.
//
// It returns ErrTooFew with them unless seven have answered, since the others may have those lives.
func FindUnmatched(ctx context.Context, client *wire.Client, asked disperse.Set, lives []trust.LifeName, patience time.Duration) ([]trust.LifeName, error) {
	var answers [disperse.Servers][]wire.Beginning
	servers := &panel{patience: patience, answering: asked}
	inParts(ctx, servers, slices.Chunk(lives, wire.MaxLivesAsked), func(ctx context.Context, server int, some []trust.LifeName) error {
		said, err := client.AskBegun(ctx, server, some)
		answers[server] = append(answers[server], said...)
		return err
	})

	var unmatched []trust.LifeName
	for i, life := range lives {
		holders := 0
		for server := range servers.answering.All() {
			if answers[server][i] != wire.NotBegun {
				holders++
			}
		}
		if holders < disperse.Needed {
			unmatched = append(unmatched, life)
		}
	}
	if len(unmatched) > 0 && servers.answering.Len() < disperse.Quorum {
		return unmatched, ErrTooFew
	}
	return unmatched, nil
}
