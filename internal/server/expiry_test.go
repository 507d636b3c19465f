package server_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const beyondRetention = 100 * 24 * time.Hour

// receivedLongAgo puts items on the disks of servers that are stopped, as if they had
// taken them before the retention began.
func (b *bench) receivedLongAgo(stream chain.Stream, servers []int, items []any) {
	b.t.Helper()
	received := time.Now().Add(-beyondRetention).UnixMicro()
	for _, server := range servers {
		var records []store.Record
		var number uint32
		for _, item := range items {
			record := store.Record{Stream: stream, Received: received}
			if checkpoint, ok := item.(*chain.Checkpoint); ok {
				record.Checkpoint, number = checkpoint, checkpoint.Epoch
			} else {
				record.Share = fixture.ShareOf(item.(*chain.Batch), server)
			}
			record.Epoch = number
			records = append(records, record)
		}
		disk, err := store.Open(filepath.Join(b.data(server), "store"), store.Options{Owner: store.OwnerOf(b.Cluster.ID(), server)})
		if err == nil {
			err = errors.Join(disk.Append(records), disk.Close())
		}
		if err != nil {
			b.t.Fatal(err)
		}
	}
}

// awaitFloor returns the floor that a server attests, once it has one.
func (b *bench) awaitFloor(server int, stream chain.Stream) (floor uint32) {
	b.t.Helper()
	client := wire.NewClient(b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	question := &wire.AskStatement{Question: chain.Question{Host: stream.Host, Window: chain.Whole}}
	b.eventually("something expires", func() bool {
		var statement wire.Statement
		err := client.AskOne(b.t.Context(), server, question, &statement)
		if err == nil && len(statement.Lives) > 0 {
			floor = statement.Lives[0].Cut.FirstKept()
		}
		return floor > 0
	})
	return floor
}

// A thief has left epochs on three servers, and the host has been silent for the whole
// retention. What it then saves on the other seven must reach all ten (R14).
func TestAThiefsOldEpochDoesNotRaiseAFloorAboveTheHost(t *testing.T) {
	t.Parallel()
	for name, firstForged := range map[string]uint32{"far ahead": 1002, "the very next numbers": 4} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			h := b.Enroll("web-1", 1)
			h.Now -= beyondRetention.Microseconds()
			expired := slices.Concat(epoch(h, 1, chain.Turn), epoch(h, 1, chain.Turn))
			b.receivedLongAgo(h.Stream(), all, slices.Concat(expired, epoch(h, 1, chain.Stop)))
			thief := clone(h)
			thief.Tree.EraseThrough(firstForged - 1)
			forged := slices.Concat(epoch(thief, 1, chain.Turn), epoch(thief, 1, chain.Turn))
			b.receivedLongAgo(h.Stream(), all[7:], forged)
			b.start(all...)
			for _, server := range all {
				if floor := b.awaitFloor(server, h.Stream()); floor != 3 {
					t.Fatalf("server %d attests the floor %d, and the host's next epoch is 4", server, floor)
				}
			}

			h.Now += beyondRetention.Microseconds()
			young := epoch(h, 2, chain.Stop)
			b.write(h, all[:7], young...)
			for _, server := range all {
				b.eventually("the young epoch is repaired", func() bool { return b.missing(server, h.Stream(), young) == 0 })
				b.dial(h, server).refuses(wire.CodeExpired, expired[0])
				if held := len(expired) - b.missing(server, h.Stream(), expired); held > 0 {
					t.Errorf("server %d serves %d records that have expired", server, held)
				}
			}
		})
	}
}

// Once all servers have had a thief's epoch for the whole retention, nothing can be saved
// below it. The refusal has the thief's checkpoint, which proves the theft to the host (R7).
func TestAHostThatIsBelowTheFloorIsShownWhy(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	h.Now -= beyondRetention.Microseconds()
	own := epoch(h, 1, chain.Stop)
	thief := clone(h)
	thief.Tree.EraseThrough(1001)
	forged := epoch(thief, 1, chain.Turn)
	b.receivedLongAgo(h.Stream(), all, slices.Concat(own, forged))
	b.start(all...)
	if floor := b.awaitFloor(0, h.Stream()); floor != 1002 {
		t.Fatalf("the floor is %d", floor)
	}

	refusal := b.dial(h, 0).refuses(wire.CodeExpired, h.Begin())
	if !slices.Equal(refusal.Rival.Checkpoint, forged[0].(*chain.Checkpoint).Append(nil)) {
		t.Error("the refusal does not show the checkpoint at the floor")
	}
}
