package repair

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/spare"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A losingHolder holds nothing, and counts the losses that a test gives it.
type losingHolder struct {
	Holder
	losses uint64
}

func (h *losingHolder) HasUnreadFiles() bool { return false }
func (h *losingHolder) Losses() uint64       { return h.losses }
func (h *losingHolder) Adopt(*trust.Cluster) {}

// A machine that is resumed from a snapshot has its old memory beside its old disk. All that it
// can notice of that is the pause.
func TestATokenEndsWithAPauseOrALossBeforeRunHasNoticed(t *testing.T) {
	world, holder := fixture.New(), new(losingHolder)
	client := wire.NewClientOn(new(pipes.Network).NewMachine(), world.Cluster, wire.AsServer(world.Servers[0].Link()))
	defer client.Close()
	r := New(Config{Client: client, Link: spare.New(0, nil), Holder: holder, Logger: slog.New(slog.DiscardHandler)})
	defer r.fetcher.Close()

	// The test takes the part of Run. Its context has ended, so that no peer is asked.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	o := &owner{repairer: r, tracker: catchup.NewTracker(0), lastStep: time.Now()}
	defer o.workers.Wait()
	o.beginRound(ctx)
	o.publish(0)

	pause := func() catchup.Event {
		o.lastStep = o.lastStep.Add(-2 * pausedAfter)
		r.pulse.last.Load().at = o.lastStep
		o.publish(0)
		return catchup.Tick{}
	}
	loss := func() catchup.Event {
		holder.losses++
		o.losses = holder.losses
		return catchup.FilesLost{}
	}
	for name, strike := range map[string]func() catchup.Event{"pause": pause, "loss": loss} {
		before, _ := r.Token()
		event := strike()
		if _, isKnown := r.Token(); isKnown {
			t.Errorf("it has a token at once after a %s", name)
		}
		o.step(ctx, event)
		if after, _ := r.Token(); after == before {
			t.Errorf("it has the same token after a %s", name)
		}
	}
}
