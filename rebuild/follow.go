package rebuild

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has what this module's command 'tail' needs of an investigator. It is no part of the stable API.

// Follow rebuilds what follows a follower's mark, as one among so many rebuilds, and has the follower tell it.
// If the mark is zero, it begins at a time instead, unless that is zero too.
func (v *Investigator) Follow(ctx context.Context, life chain.Stream, since time.Time, among int, follower *verdict.Follower) (*Report, error) {
	r := runFrom(follower, life, since)
	r.among = among
	return v.perform(ctx, r)
}

// Anchor has a follower try to begin in the same place without a rebuild. End is where the servers say that the life ends.
func (v *Investigator) Anchor(life chain.Stream, since time.Time, end chain.Position, follower *verdict.Follower) error {
	window, err := runFrom(follower, life, since).window()
	if err != nil {
		return err
	}
	question := chain.Question{Host: life.Host, Window: window}
	follower.Anchor(verdict.Parameters{Cluster: v.client.Cluster(), Grant: v.grant, Question: question, OnlyLife: life.Life, Now: v.now().UnixMicro()}, end)
	return nil
}

func runFrom(follower *verdict.Follower, life chain.Stream, since time.Time) *run {
	mark := follower.Mark()
	r := &run{req: Request{Host: life.Host, Life: life.Life, From: mark.Next, SkipWitnessed: true}, follower: follower, firstEpoch: mark.Epoch}
	if mark.Epoch == 0 {
		r.req.Since = since
	}
	return r
}

// A LifeList has some lives in order, and says what it may lack.
type LifeList struct {
	Lives       []chain.Stream
	IsComplete  bool      // seven servers have listed theirs
	LeftOutUpTo time.Time // see Investigator.LeftOutUpTo
}

// Lives is HostNames for the lives of the hosts that are wanted.
func (v *Investigator) Lives(ctx context.Context, isWanted func(host string) bool) (LifeList, error) {
	belongs := func(host string) bool { return v.grant.Covers(host) && isWanted(host) }
	if err := v.grant.InForce(v.client.Cluster(), time.Now()); err != nil {
		return LifeList{}, err
	}
	lives, heard, err := v.gatherer().ListLives(ctx, belongs)
	if err != nil {
		return LifeList{}, err
	}
	for _, order := range v.client.Known().Purges() {
		if belongs(order.Host) && !v.isAmongLeftOut(order) {
			lives = append(lives, chain.Stream(order.LifeName()))
		}
	}
	slices.SortFunc(lives, chain.Stream.Compare)
	return LifeList{Lives: slices.Compact(lives), IsComplete: quorum.HeardEnough(heard), LeftOutUpTo: v.LeftOutUpTo()}, nil
}

// Servers returns the investigator's connections.
func (v *Investigator) Servers() *wire.Client { return v.client.Client }

// GrantUntil returns the time after which the grant opens no epoch, if it is for a period with an end, or else zero.
func (v *Investigator) GrantUntil() time.Time { return v.grant.Until }

// CheckGrant says why the grant opens no entries now, if that is so.
func (v *Investigator) CheckGrant() error {
	if err := v.grant.CheckOpens(); err != nil {
		return err
	}
	return v.grant.InForce(v.client.Cluster(), time.Now())
}
