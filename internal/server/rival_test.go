package server_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A batch and the next checkpoint claim the same sequence number. Four servers take
// each, and repair then gives both to all. If holding one were enough for a receipt,
// both could be saved, and the lower epoch would displace the other's saved entries.
func TestRepairDoesNotEarnAReceiptForNumbersThatAreTaken(t *testing.T) {
	underBothRules(t, testRepairDoesNotEarnAReceiptForNumbersThatAreTaken)
}

func testRepairDoesNotEarnAReceiptForNumbersThatAreTaken(t *testing.T, b *bench) {
	b.start(all...)
	b.ready(all...)
	h := b.Enroll("web-1", 1)
	common := epoch(h, 1, chain.More)
	b.write(h, all, common...)
	copied := clone(h)
	batch, checkpoint := h.Batch(chain.More, []byte("the host goes on")), copied.Begin()
	// One of the batch's four holders is away until the checkpoint has its four, or
	// repair could bring the batch to those first.
	b.write(h, all[1:2], common[0], batch)
	b.stop(1)
	b.write(h, []int{0, 2, 3}, common[0], batch)
	b.write(h, all[4:8], checkpoint)
	b.start(1)
	b.eventually("repair", func() bool {
		return b.missing(0, h.Stream(), []any{checkpoint})+b.missing(4, h.Stream(), []any{batch}) == 0
	})

	b.dial(h, 0).refuses(wire.CodeRival, checkpoint)
	l := b.dial(h, 4)
	l.takes(common...)
	l.refuses(wire.CodeRival, batch)
}

func TestACheckpointCannotStartBeyondALaterOne(t *testing.T) {
	underBothRules(t, testACheckpointCannotStartBeyondALaterOne)
}

func testACheckpointCannotStartBeyondALaterOne(t *testing.T, b *bench) {
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	thief := clone(h)
	thief.Tip.NextSeq = 100
	h.Begin()
	b.write(h, []int{0}, h.Begin())
	b.dial(h, 0).refuses(wire.CodeRival, thief.Begin())
}

// To show a rival, the server waits until what it holds is on the disk. On a full
// disk that takes as long as it takes someone to make room.
func TestAServerStopsAlthoughARefusalWaitsForAFullDisk(t *testing.T) {
	b := newBench(t)
	disk := faultfs.New()
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.FS = spareVotes(fullDisk{disk})
		}
	}
	b.start(all[:7]...)
	b.ready(0)
	h := b.Enroll("web-1", 1)
	copied := clone(h)
	l := b.dial(h, 0)
	disk.SetCapacity(disk.Used())
	checkpoint := h.Begin()
	first, _ := l.offerOf(checkpoint, wire.Urgent)
	rival, _ := l.offerOf(copied.Begin(), wire.Urgent)
	l.conn.Send(first)
	b.eventually("the first is agreed", func() bool { return b.servers[0].HasQueued(agree.ForCheckpoint(checkpoint)) })
	l.conn.Send(rival)
	l.conn.SetDeadline(time.Now().Add(300 * time.Millisecond))
	if f, err := l.conn.Receive(); err == nil {
		t.Fatalf("the server answered with a frame of kind %d, so nothing waits", f.Kind)
	}

	stopped := make(chan struct{})
	go func() {
		b.stop(0)
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(patience):
		t.Error("the server does not stop")
		disk.SetCapacity(1 << 40)
		<-stopped
	}
}

// A fullDisk always claims to have room, as one does that has filled a moment ago.
type fullDisk struct{ *faultfs.FS }

func (fullDisk) Space(string) (free, total int64, err error) { return 1 << 40, 1 << 40, nil }

// Repair brings in a thief's epochs beside an offer and its rival. A rival in the neighbouring
// epoch is found whatever else is held, and so is one beyond a gap in which nothing is held.
func TestOtherEpochsDoNotHideANeighboursRival(t *testing.T) {
	underBothRules(t, testOtherEpochsDoNotHideANeighboursRival)
}

func testOtherEpochsDoNotHideANeighboursRival(t *testing.T, b *bench) {
	b.start(all...)
	// begin signs a checkpoint with any number, that starts at any entry.
	begin := func(h *fixture.Host, number uint32, firstSeq uint64) *chain.Checkpoint {
		thief := clone(h)
		thief.Tree.EraseThrough(number - 1)
		thief.Tip.NextSeq = firstSeq
		return thief.Begin()
	}
	// The planted epoch is itself a rival of what server 0 holds. If it were offered, a
	// server that still checks with its peers would refuse it. One server is away at a time,
	// so that server 0 keeps its witnesses.
	plantBeside := func(h *fixture.Host, other *chain.Checkpoint) {
		for _, i := range all[6:] {
			b.stop(i)
			b.plant([]int{i}, other)
			b.start(i)
		}
		b.eventually("repair", func() bool { return b.missing(0, h.Stream(), []any{other}) == 0 })
	}

	h := b.Enroll("web-1", 1)
	b.write(h, all[:1], epoch(h, 1, chain.More)...)
	plantBeside(h, begin(h, 5, 1))
	b.dial(h, 0).refuses(wire.CodeRival, begin(h, 2, 1))
	b.dial(h, 0).refuses(wire.CodeRival, begin(h, 4, 1))

	h = b.Enroll("web-2", 1)
	b.write(h, all[:1], begin(h, 9, 1))
	plantBeside(h, begin(h, 5, 1000))
	b.dial(h, 0).refuses(wire.CodeRival, begin(h, 8, 1000))
	b.dial(h, 0).refuses(wire.CodeRival, begin(h, 6, 1000))
}

// A thief decides when a refusal has to wait for the disk. Nobody else may wait with it.
func TestARefusalThatWaitsForAFullDiskHoldsUpNobodyElse(t *testing.T) {
	b := newBench(t)
	disk := faultfs.New()
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.FS = fullDisk{disk}
		}
	}
	b.start(all[:7]...)
	b.ready(0)
	h := b.Enroll("web-1", 1)
	l := b.dial(h, 0)
	l.takes(h.Begin())
	copied := clone(h)
	disk.SetCapacity(disk.Used())
	batch := h.Batch(chain.More, make([]byte, 1<<20))
	first, _ := l.offerOf(batch, wire.Live)
	rival, _ := l.offerOf(copied.Batch(chain.More, []byte("a thief's")), wire.Urgent)
	l.conn.Queue(first)
	l.conn.Send(rival)
	b.eventually("the disk is full", func() bool { return b.servers[0].Status().DiskFull })

	ctx, cancel := context.WithTimeout(t.Context(), patience/3)
	defer cancel()
	client := wire.NewClient(b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	for range 20 {
		if err := client.Ask(ctx, 0, &wire.AskHeads{}, func(wire.Frame) error { return nil }); err != nil {
			t.Fatalf("the hosts cannot be listed: %v", err)
		}
		time.Sleep(10 * time.Millisecond)
	}

	disk.SetCapacity(1 << 40)
	l.conn.SetDeadline(time.Now().Add(patience))
	var refusal wire.Refusal
	for refusal.Reason.Code != wire.CodeRival {
		f, err := l.conn.Receive()
		if err != nil {
			t.Fatal(err)
		}
		f.Decode(&refusal)
	}
	if shown := refusal.Rival.Header; shown == nil || shown.Fingerprint != batch.Fingerprint {
		t.Errorf("the refusal shows %+v", shown)
	}
}

// A segment that is put back is taken in while the server runs. The ledger must not go on by what it
// read while the segment was away, or it would take the segment's positions for free (R9).
func TestASegmentThatIsPutBackKeepsItsPositions(t *testing.T) {
	underBothRules(t, testASegmentThatIsPutBackKeepsItsPositions)
}

func testASegmentThatIsPutBackKeepsItsPositions(t *testing.T, b *bench) {
	b.start(all...)
	b.ready(all...)
	h := b.Enroll("web-1", 1)
	checkpoint := h.Begin()
	copied := clone(h)
	first, rival := h.Batch(chain.More, []byte("true")), copied.Batch(chain.More, []byte("false"))
	segments := func() []string {
		names, _ := filepath.Glob(filepath.Join(b.data(0), "store", "segments", "*.segment"))
		return names
	}
	b.write(h, all, checkpoint)
	b.eventually("a segment", func() bool { return len(segments()) == 1 })
	// Its other holders are too few for repair, as when three liars deny having it.
	b.write(h, all[:3], checkpoint, first)
	b.eventually("a second segment has replaced its log", func() bool {
		hasSegment := len(segments()) == 2
		logs, _ := filepath.Glob(filepath.Join(b.data(0), "store", "log", "*.log"))
		return hasSegment && len(logs) == 1
	})

	segment, aside := segments()[1], filepath.Join(t.TempDir(), "aside")
	if err := os.Rename(segment, aside); err != nil {
		t.Fatal(err)
	}
	b.eventually("the loss is noticed", func() bool { return b.missing(0, h.Stream(), []any{first}) == 1 })
	time.Sleep(3 * time.Second)
	b.dial(h, 0).takes(checkpoint) // the host is still running
	if err := os.Rename(aside, segment); err != nil {
		t.Fatal(err)
	}
	b.eventually("the segment is back", func() bool { return b.missing(0, h.Stream(), []any{first}) == 0 })
	b.eventually("the server is level", func() bool {
		status := b.servers[0].Status()
		return status.State == chain.Ready && status.Unsettled == 0
	})

	l := b.dial(h, 0)
	l.takes(checkpoint)
	if refusal := l.offer(rival); refusal == nil {
		t.Error("server 0 has given receipts for two batches at one position, and holds both")
	} else if refusal.Reason.Code != wire.CodeRival {
		t.Errorf("the rival was refused with %+v", refusal.Reason)
	}
}
