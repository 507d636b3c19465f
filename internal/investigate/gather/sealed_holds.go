package gather

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file gets the servers' sealed holds, which contest cuts as those of the cluster file do (R33).
// A job wants them only once it is shown a cut.

// knownHolds has all sealed holds that any server has shown.
type knownHolds struct {
	asking  gate.Lock
	holds   expiry.SealedHolds
	askedAt time.Time
}

// sealedHolds returns those that the servers have had at some time, or since.
func (g *Gatherer) sealedHolds(ctx context.Context, since time.Time) expiry.SealedHolds {
	known := &g.holds
	known.asking.Lock()
	defer known.asking.Unlock()
	if known.askedAt.After(since) {
		return known.holds
	}
	began := time.Now()
	known.holds = g.askForSealedHolds(ctx, known.holds)
	if ctx.Err() == nil {
		known.askedAt = began
	}
	return known.holds
}

// askForSealedHolds hears seven servers, since those include an honest one that has each hold in force.
// But four are enough for a rebuild, so it gives the others only a moment more.
func (g *Gatherer) askForSealedHolds(ctx context.Context, known expiry.SealedHolds) expiry.SealedHolds {
	ctx, cancel := context.WithTimeout(ctx, g.patience/2) // the job's statements are waiting
	defer cancel()
	ask := func(ctx context.Context, server int) (expiry.SealedHolds, error) {
		return wire.ListSealedHolds(ctx, g.client, server, known)
	}

	holds, answered := known, 0
	for reply := range census.Replies(ctx, disperse.Everyone, ask) {
		if reply.Err != nil {
			continue
		}
		for _, hold := range reply.Answer {
			holds = holds.With(hold)
		}
		answered++
		if answered == disperse.Needed {
			limit := time.AfterFunc(lingerForHolds, cancel)
			defer limit.Stop()
		}
		if answered == disperse.Quorum {
			break
		}
	}
	return holds
}

// sealedHolds has the jobs of a run over many hosts share one asking, so that liars cannot delay each.
func (g *gathering) sealedHolds(ctx context.Context) expiry.SealedHolds {
	if g.job.Among > 1 {
		return g.gatherer.sealedHolds(ctx, time.Now().Add(-holdsSharedFor))
	}
	return g.gatherer.sealedHolds(ctx, time.Now())
}
