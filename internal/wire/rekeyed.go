package wire

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// learnOfRekeying is for a server that has shown another key than a cluster file lists. It asks
// the others for their files (R34), and reports whether c now goes by a newer one.
//
// A server that was re-keyed cannot show its own file to a caller who takes it for an impostor.
// The others are asked only once under each file, so that a true impostor causes no more work.
func (c *Client) learnOfRekeying(ctx context.Context, under *trust.Cluster, suspect int) (hasNewerFile bool) {
	select {
	case c.inquiring <- struct{}{}:
		defer func() { <-c.inquiring }()
	case <-ctx.Done():
		return false
	}
	if c.Cluster() == under && c.inquiredUnder != under {
		c.askOthersForFiles(ctx, under, suspect)
		if ctx.Err() == nil {
			c.inquiredUnder = under
		}
	}
	return c.Cluster() != under
}

// askOthersForFiles returns once a newer file is known, or six servers have shown none. Those
// include honest ones, and three that are silent cannot make it wait.
func (c *Client) askOthersForFiles(ctx context.Context, under *trust.Cluster, suspect int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others := disperse.Everyone &^ disperse.Set(0).With(suspect)
	results := make(chan error, others.Len())
	for server := range others.All() {
		go func() { results <- c.LearnFile(ctx, server) }()
	}
	answered := 0
	for range others.Len() {
		if <-results == nil {
			answered++
		}
		if c.Cluster() != under || answered == disperse.Quorum-1 {
			return
		}
	}
}
