package wire

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// refreshPatience bounds Refresh when so many servers are silent that it cannot finish.
const refreshPatience = 2 * time.Second

// Refresh takes in the cluster files of the first four servers that answer, of which one is honest (R34).
//
// A server that has moved cannot show its file to a caller who has only its old address. So a command
// that asks each server only once calls this first, or it would take such a server for one that is down.
func (c *Client) Refresh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, refreshPatience)
	defer cancel()
	results := make(chan error, disperse.Servers)
	for server := range disperse.Servers {
		go func() { results <- c.LearnFile(ctx, server) }()
	}
	answered := 0
	for range disperse.Servers {
		if <-results == nil {
			answered++
		}
		if answered == disperse.Needed {
			return
		}
	}
}
