package rebuild

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has what this module's command 'tail' needs of an investigator. It is no part of the stable API.

// Follow rebuilds what follows a follower's mark, as one among so many rebuilds, and has the follower tell it.
// If the mark is zero, it begins at a time instead, unless that is zero too.
func (v *Investigator) Follow(ctx context.Context, life chain.Stream, since time.Time, among int, follower *verdict.Follower) (*Report, error) {
	r := &run{req: Request{Host: life.Host, Life: life.Life, SkipWitnessed: true}, follower: follower, among: among}
	mark := follower.Mark()
	r.firstEpoch, r.req.From = mark.Epoch, mark.Next
	if mark.Epoch == 0 {
		r.req.Since = since
	}
	return v.perform(ctx, r)
}

// Servers returns the investigator's connections.
func (v *Investigator) Servers() *wire.Client { return v.client.Client }

// CheckGrant says why the grant opens no entries now, if that is so.
func (v *Investigator) CheckGrant() error {
	if err := v.grant.CheckOpens(); err != nil {
		return err
	}
	return v.grant.InForce(v.client.Cluster(), time.Now())
}
