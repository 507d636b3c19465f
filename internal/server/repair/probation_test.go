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
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/server/spare"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R36. A pause begins a new probation, as a start does.
func TestOnlyListsThatAreAskedForLateEnoughEndAProbation(t *testing.T) {
	synctest.Test(t, testOnlyListsThatAreAskedForLateEnoughEndAProbation)
}

func testOnlyListsThatAreAskedForLateEnoughEndAProbation(t *testing.T) {
	world := fixture.New()
	client := wire.NewClientOn(new(pipes.Network).NewMachine(), world.Cluster, wire.AsServer(world.Servers[0].Link()))
	defer client.Close()
	r := New(Config{Client: client, Link: spare.New(0, nil), Holder: new(losingHolder), Logger: slog.New(slog.DiscardHandler), Probation: quorum.Probation})
	defer r.fetcher.Close()

	// The test takes the part of Run. Its context has ended, so that no peer is asked.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	o := &owner{repairer: r, tracker: catchup.NewTracker(0), lastStep: time.Now()}
	defer o.workers.Wait()
	o.beginProbation()
	o.beginRound(ctx)

	// The peers stand by these lists all the while, however long ago they were asked for.
	listFor := func(d, askedAt time.Duration) {
		for range d / time.Second {
			time.Sleep(time.Second)
			for peer := range r.peers.All() {
				o.step(ctx, catchup.TermNamed{Round: o.round, Peer: peer, AskedAt: r.uptime()})
				o.step(ctx, catchup.ListRead{Round: o.round, Peer: peer, AskedAt: askedAt})
			}
		}
	}
	expect := func(when string, isOnProbation bool) {
		t.Helper()
		status := r.Status()
		isReady := status.State == chain.Ready && status.BehindEntries == 0
		if !isReady || status.IsOnProbation != isOnProbation || (status.Unsettled > 0) != isOnProbation {
			t.Fatalf("%s: %+v", when, status)
		}
	}
	for range 2 {
		beganAt, term := r.uptime(), r.Term()
		listFor(2*quorum.Probation, beganAt+quorum.FreshFor)
		expect("after lists from within the first wait", true)
		listFor(quorum.SecondWait, beganAt+quorum.FirstWait)
		expect("during the second wait", true)
		if r.Term() == term {
			t.Fatal("it still stands by the lists that it gave before the comparison")
		}
		listFor(time.Second, beganAt+quorum.FirstWait)
		expect("after the second wait", false)

		time.Sleep(2 * pausedAfter)
		o.step(ctx, catchup.Tick{})
	}
}
