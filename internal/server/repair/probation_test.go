package repair

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R36.
func TestOnlyListsThatAreAskedForLateEnoughEndAProbation(t *testing.T) {
	world := fixture.New()
	client := wire.NewClient(world.Cluster, wire.AsServer(world.Servers[0].Link()))
	defer client.Close()
	r := New(Config{Client: client, Holder: new(losingHolder), Logger: slog.New(slog.DiscardHandler), Probation: quorum.Probation})
	defer r.fetcher.Close()

	// The test takes the part of Run. Its context has ended, so that no peer is asked.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	o := &owner{repairer: r, tracker: catchup.NewTracker(0), lastStep: time.Now()}
	defer o.workers.Wait()
	o.beginProbation()
	o.beginRound(ctx)

	// These lists are read just now, however long ago they were asked for.
	expectAfterLists := func(askedAt time.Duration, isOnProbation bool) {
		t.Helper()
		for peer := range r.peers.All() {
			o.tracker.Step(catchup.ListRead{Round: o.tracker.Round(), Peer: peer, AskedAt: askedAt}, r.uptime())
		}
		o.publish(r.uptime())
		status := r.Status()
		isReady := r.published.Load().view.State == chain.Ready && status.BehindEntries == 0
		if !isReady || status.IsOnProbation != isOnProbation || (status.Unsettled > 0) != isOnProbation {
			t.Fatalf("after lists of %v: %+v", askedAt, status)
		}
	}
	for range 2 {
		r.began = r.began.Add(-time.Hour)
		lapsedAt := o.lapsedAt
		expectAfterLists(lapsedAt-quorum.Probation+quorum.FreshFor, true)
		expectAfterLists(lapsedAt, false)

		o.lastStep = o.lastStep.Add(-2 * pausedAfter)
		o.step(ctx, catchup.Tick{})
		expectAfterLists(lapsedAt, true)
	}
}

// R36. A stream that a thief keeps unsettled must not put the checkpoints of all others under peer checks.
func TestOnlyStreamsThatStayUnsettledAreCheckedAfterAProbation(t *testing.T) {
	lacking, later := chain.Stream{Host: "lacking", Life: 1}, chain.Stream{Host: "later", Life: 1}
	viewThatLacks := func(streams ...chain.Stream) *catchup.View {
		tracker := catchup.NewTracker(0)
		for peer := 1; peer < disperse.Servers; peer++ {
			claims := map[chain.Stream]*catchup.Claim{}
			for _, stream := range streams {
				claims[stream] = &catchup.Claim{Stretches: []chain.Stretch{{Epochs: chain.Only(1)}}, Doubts: catchup.Ranges{chain.Only(1)}}
			}
			tracker.Step(catchup.ListRead{Round: tracker.Round(), Peer: peer, Claims: claims}, 0)
		}
		return tracker.View()
	}
	var saves lateSaves
	expectChecked := func(want ...chain.Stream) {
		t.Helper()
		for _, stream := range []chain.Stream{lacking, later} {
			isChecked := saves.mayBeOverruledBy(&wire.Bid{Stream: stream, Position: chain.Position{Epoch: 2}})
			if isChecked != slices.Contains(want, stream) || saves.areAllHeld() != (len(want) == 0) {
				t.Fatalf("only the checkpoints of %v should be checked: %+v", want, saves)
			}
		}
	}
	expectChecked(lacking, later)
	saves = saves.narrowedBy(viewThatLacks(lacking))
	expectChecked(lacking)
	saves = saves.narrowedBy(viewThatLacks(lacking, later))
	expectChecked(lacking)
	saves = saves.narrowedBy(viewThatLacks(later))
	expectChecked()
}
