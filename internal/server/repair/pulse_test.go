package repair

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/server/spare"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// The test takes the part of Run, which gets no turn for seconds while offers keep coming.
func TestAStarvedServerDoesNotTakeItselfForPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := fixture.New()
		client := wire.NewClientOn(new(pipes.Network).NewMachine(), world.Cluster, wire.AsServer(world.Servers[0].Link()))
		defer client.Close()
		r := New(Config{Client: client, Link: spare.New(0, nil), Holder: new(losingHolder), Logger: slog.New(slog.DiscardHandler)})
		defer r.fetcher.Close()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		o := &owner{repairer: r, tracker: catchup.NewTracker(0), lastStep: time.Now()}
		defer o.workers.Wait()
		o.beginRound(ctx)
		o.publish(0)

		beginsANewRound := func(gapsBetweenOffers ...time.Duration) bool {
			before := o.round
			for _, gap := range gapsBetweenOffers {
				time.Sleep(gap)
				r.AwaitOrders(ctx, 0)
			}
			o.step(ctx, catchup.Tick{})
			return o.round != before
		}
		const short = pausedAfter / 2
		if beginsANewRound(short, short, short, short, short) {
			t.Error("it compares with its peers again, although it has been running all the time")
		}
		if !beginsANewRound(short, pausedAfter+time.Millisecond, 0, short) {
			t.Error("the offers that followed a pause have hidden it")
		}
		if beginsANewRound(short) {
			t.Error("one pause counts twice")
		}
	})
}
