package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func purgeFrom(h *fixture.Host, epoch uint32) func(*trust.Cluster) {
	return func(next *trust.Cluster) {
		next.Revoked = append(next.Revoked, h.Enrollment.Link)
		order := trust.Purge{Host: h.Enrollment.Host, Life: h.Enrollment.Life, Enrollment: h.Enrollment.Digest(), FromEpoch: epoch, Ordered: time.Unix(2e9, 0).UTC()}
		next.Purges = append(next.Purges, order)
	}
}

func TestPurgedEpochsAreDroppedRefusedAndNotRepaired(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	thief, other := b.Enroll("web-1", 1), b.Enroll("web-2", 1)
	kept, flood := epoch(thief, 3, chain.Turn), slices.Concat(epoch(thief, 3, chain.Turn), epoch(thief, 3, chain.More))
	b.write(thief, all, slices.Concat(kept, flood)...)

	// One server misses the order and keeps its disk. Another loses its disk.
	b.stop(8)
	b.wipe(9)
	b.publish(purgeFrom(thief, 2))
	b.start(8, 9)
	for _, i := range all {
		b.eventually("the order spreads", func() bool { return b.servers[i].Cluster().Version == 2 })
		b.eventually("the server is level", func() bool {
			status := b.servers[i].Status()
			return status.State == chain.Ready && status.Unrepaired == 0 && b.missing(i, thief.Stream(), kept) == 0
		})
		if held := len(flood) - b.missing(i, thief.Stream(), flood); held > 0 {
			t.Errorf("server %d serves %d purged records", i, held)
		}
	}
	b.dial(other, 0).refuses(wire.CodeDenied, flood[0])

	client := wire.NewClient(b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	err := client.Ask(t.Context(), 0, &wire.AskHeads{}, func(f wire.Frame) error {
		var head wire.Listed
		if f.Decode(&head) == nil && head.Stream == thief.Stream() && head.Outline.Epoch != 1 {
			t.Errorf("the head is in epoch %d", head.Outline.Epoch)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// What is left here ends in a clean stop, and would pass for the whole stream.
func TestNoInvestigatorHearsOfAPurgedStreamWithoutTheOrder(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all[:7]...)
		h := b.Enroll("web-1", 1)
		b.write(h, []int{0}, slices.Concat(epoch(h, 1, chain.Stop), epoch(h, 1, chain.More))...)
		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
		defer client.Close()
		lastEpoch := func() uint32 {
			var statement wire.Statement
			question := &wire.AskStatement{Question: chain.Question{Host: "web-1", Window: chain.Whole}}
			if err := client.AskOne(t.Context(), 0, question, &statement); err != nil {
				t.Fatal(err)
			}
			return statement.Lives[0].Epochs.Last
		}
		if last := lastEpoch(); last != 2 {
			t.Fatalf("the stream ends in epoch %d", last)
		}

		b.publish(purgeFrom(h, 2))
		if last := lastEpoch(); last != 1 || len(client.Cluster().Purges) != 1 {
			t.Errorf("the stream ends in epoch %d, and the investigator knows of the purges %v", last, client.Cluster().Purges)
		}
	})
}

// besideAHold has server 0 obey a purge of a restored authority, while the others have a hold on that host.
// It returns what the purge has taken, and the cluster files of both branches.
func besideAHold(t *testing.T) (b *bench, stream chain.Stream, taken []any, purging, holding *trust.Cluster) {
	b = newBench(t)
	b.start(all...)
	h := b.Enroll("web-1", 1)
	kept, taken := epoch(h, 3, chain.Turn), epoch(h, 3, chain.Stop)
	b.write(h, all, slices.Concat(kept, taken)...)
	b.stop(all...)

	purging, holding = b.Cluster.Successor(), b.Cluster.Successor()
	purgeFrom(h, 2)(purging)
	holding.Holds = append(holding.Holds, trust.Hold{Name: "case-1", Hosts: "web-1"})
	for _, branch := range []*trust.Cluster{purging, holding} {
		if err := branch.Sign(b.Authority); err != nil {
			t.Fatal(err)
		}
	}
	b.Cluster = holding
	b.start(all[1:]...)
	b.Cluster = purging
	b.start(0)
	b.eventually("it has purged, and has compared itself with its peers", func() bool {
		status := b.servers[0].Status()
		hasCompared := status.State == chain.Ready && !status.IsOnProbation && len(b.servers[0].Known().Others) == 1
		return hasCompared && b.missing(0, h.Stream(), taken) == len(taken)
	})
	return b, h.Stream(), taken, purging, holding
}

func TestAServerThatHasPurgedWhatAnotherBranchHoldsDoesNotCountAsWhole(t *testing.T) {
	b, _, _, _, _ := besideAHold(t)
	if status := b.servers[0].Status(); status.Unsettled == 0 {
		t.Errorf("it lacks an epoch that is on hold, and says %+v", status)
	}
}

func TestAServerRefillsWhatASuspendedPurgeHadTaken(t *testing.T) {
	b, stream, taken, purging, holding := besideAHold(t)
	joined, err := trust.Join(purging, holding, trust.ShortDigest{})
	if err != nil {
		t.Fatal(err)
	}
	b.publish(func(next *trust.Cluster) { *next = *joined })
	b.eventually("it counts as whole", func() bool {
		status := b.servers[0].Status()
		return status.ClusterVersion == joined.Version && status.State == chain.Ready && status.Unsettled == 0
	})
	if missing := b.missing(0, stream, taken); missing > 0 {
		t.Errorf("it counts as whole, and lacks %d records that are on hold", missing)
	}
}
