package gather

import (
	"context"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file holds a census to R51. One liar with a registrar's key could otherwise
// invent a host, or make a dead one look alive.

// A testimony is what the servers' statements say of one life. The zero one admits no registrar's enrollment.
type testimony struct {
	admission   *admission
	retirements quorum.Retirements
}

// hearTestimonies asks for the statements on each end that needs them.
func (u *streamUnion) hearTestimonies(ctx context.Context, shown []shownEnd) {
	cluster := u.gatherer.client.Cluster()
	isRegistrars := func(c *chain.Checkpoint) bool { return c.Enrollment.IsRegistrars() }
	var asking sync.WaitGroup
	for i := range shown {
		end := &shown[i]
		mayBeRetired := !u.namesOnly && len(end.checkpoints) > 0
		isNeeded := mayBeRetired || slices.ContainsFunc(end.checkpoints, isRegistrars)
		if cluster.HasRegistrars() && isNeeded && !u.reached(end.listed) {
			asking.Go(func() { end.testimony = u.gatherer.testimonyOn(ctx, end.listed.Stream) })
		}
	}
	asking.Wait()
}

// testimonyOn goes by the statements that have come, however few they are.
func (g *Gatherer) testimonyOn(ctx context.Context, life chain.Stream) testimony {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	job := g.newGathering(Job{Host: life.Host, Window: chain.Whole}, nil)
	defer job.account.close()
	job.askForStatements(ctx)
	job.statements.awaitSeven(ctx, 0)
	v, _ := job.statements.awaitNames(ctx)

	t := testimony{admission: admissionBy(&v)}
	t.admission.doubtDenial = g.DoubtDenial
	for server := range v.holders(life.Life).All() {
		held := v.answers[server].life(life.Life)
		t.retirements.Add(server, held.Order)
		t.retirements.Add(server, held.Notice)
	}
	return t
}

// addIfAdmitted takes a verified checkpoint of an end, and reports whether that backs the
// end. One that seven servers deny does: an honest server may hold what was never saved.
func (u *streamUnion) addIfAdmitted(checkpoint *chain.Checkpoint, shown *shownEnd) (isBacked bool) {
	admission := shown.testimony.admission
	if checkpoint.Enrollment.IsRegistrars() && !admission.admits(&checkpoint.Enrollment) {
		if u.gatherer.DoubtDenial != nil {
			u.hasDoubtedDenial.Store(true)
			return true
		}
		return admission != nil && quorum.HeardEnough(admission.heard())
	}
	last := lastSignedOf(checkpoint, shown.lastHeaders)
	namesThisEnd := func(r *trust.Retirement) bool { return r.Checkpoint == checkpoint.Hash() }
	last.Retirement, _ = shown.testimony.retirements.Believed(u.gatherer.client.Cluster(), namesThisEnd)
	onlyStops := func(r *trust.Retirement) bool { return r.IsOrder() && r.Epoch == 0 }
	order, _ := shown.testimony.retirements.Believed(u.gatherer.client.Cluster(), onlyStops)
	last.IsStopOrdered = order != nil
	u.add(last)
	return true
}
