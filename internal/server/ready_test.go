package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// longEnoughToForget is longer than a server could take to note that it is level, and
// than any such note could look back. None may be believed, however old it is (R24).
const longEnoughToForget = 32 * time.Second

// readyAndHolding waits for a server to say that it is ready, and then holds it to that.
func (b *bench) readyAndHolding(server int, stream chain.Stream, items []any) {
	b.t.Helper()
	b.ready(server)
	if n := b.missing(server, stream, items); n > 0 {
		b.t.Fatalf("server %d says that it is ready, and lacks %d of %d", server, n, len(items))
	}
}

// stateFor returns the state in a server's statement about a host.
func (b *bench) stateFor(server int, host string) chain.State {
	b.t.Helper()
	client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	var answer wire.Statement
	question := &wire.AskStatement{Question: chain.Question{Host: host, Window: chain.Whole}}
	if err := client.AskOne(b.t.Context(), server, question, &answer); err != nil {
		b.t.Fatal(err)
	}
	return answer.State
}

func TestAServerThatLosesOnlyItsStoreRefills(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	h := b.Enroll("web-1", 1)
	items := slices.Concat(epoch(h, 5, chain.Turn), epoch(h, 5, chain.Stop))
	b.write(h, all, items...)
	time.Sleep(longEnoughToForget)
	for _, i := range all[:7] {
		b.stop(i)
		if err := os.RemoveAll(filepath.Join(b.data(i), "store")); err != nil {
			t.Fatal(err)
		}
		b.start(i)
		b.readyAndHolding(i, h.Stream(), items)
	}
}

// Nine servers run for a while with wrong clocks, as after a boot without a time
// server, while the tenth is down.
func TestWhatWasWrittenUnderWrongClocksIsRepaired(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			b := newBench(t)
			b.start(all...)
			b.ready(all...)
			time.Sleep(longEnoughToForget / 2)
			b.stop(all...)

			b.tune = func(_ int, c *server.Config) {
				c.Now = func() time.Time { return time.Now().Add(offset) }
			}
			b.start(all[:9]...)
			h := b.Enroll("web-1", 1)
			items := slices.Concat(epoch(h, 3, chain.Turn), epoch(h, 3, chain.Stop))
			b.write(h, all[:9], items...)
			b.stop(all...)

			b.tune = nil
			b.start(all...)
			b.readyAndHolding(9, h.Stream(), items)
		})
	}
}

// The heads are the same on all servers, so comparing those would find nothing.
//
// The disks are prepared before any server runs. Running servers would repair one branch
// of the fork onto those that are meant to get the other, which would then refuse it.
func TestAHoleAndARivalFarBelowTheHeadAreFound(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	var epochs [][]any
	var rival *chain.Batch
	for number := range 150 {
		c := h.Begin()
		if number == 70 {
			rival = clone(h).Batch(chain.More, []byte("false"))
		}
		epochs = append(epochs, []any{c, h.Batch(chain.Turn, []byte("true"))})
	}
	items := slices.Concat(epochs...)
	b.plant([]int{9}, slices.Concat(slices.Concat(epochs[:3]...), slices.Concat(epochs[4:]...))...)
	b.plant(all[:4], epochs[70][0], rival)
	b.plant(all[4:9], epochs[70]...)
	b.plant(all[:5], slices.Concat(slices.Concat(epochs[:70]...), slices.Concat(epochs[71:]...))...)

	b.start(all...)
	b.readyAndHolding(9, h.Stream(), append(items, rival))
}

// plant puts checkpoints, each followed by batches of its epoch, on the disks of
// servers that are not running.
func (b *bench) plant(servers []int, items ...any) {
	b.t.Helper()
	for _, i := range servers {
		var records []store.Record
		var epoch *chain.Checkpoint
		for _, item := range items {
			record := store.Record{Received: time.Now().UnixMicro()}
			switch item := item.(type) {
			case *chain.Checkpoint:
				epoch = item
				record.Checkpoint = item
			case *chain.Batch:
				record.Share = fixture.ShareOf(item, i)
			}
			record.Stream = epoch.Stream()
			record.Epoch = epoch.Epoch
			records = append(records, record)
		}
		disk, err := store.Open(filepath.Join(b.data(i), "store"), store.Options{Owner: store.OwnerOf(b.Cluster.ID(), i), FS: b.machine.Disk()})
		if err != nil {
			b.t.Fatal(err)
		}
		if err := errors.Join(disk.Append(records), disk.Close()); err != nil {
			b.t.Fatal(err)
		}
	}
}

// unsignedBatch returns a batch that servers take on its tickets, and that can never be repaired.
func unsignedBatch(h *fixture.Host) *chain.Batch {
	ratchets := h.Epoch.Signer.Tickets
	batch := h.Batch(chain.More, []byte("junk"))
	batch.Signature[0]++
	for i := range batch.Tickets {
		batch.Tickets[i] = batch.Ticket(&ratchets[i])
	}
	return batch
}

func TestWhatCannotBeRepairedShowsAndDoesNotKeepAServerBehind(t *testing.T) {
	b := newBench(t).withOldHosts() // with it, repair checks no signature
	b.start(all[:9]...)
	thief, honest := b.Enroll("thief", 1), b.Enroll("web-1", 1)
	beforeTheft := epoch(thief, 2, chain.Turn)
	b.write(thief, all[:9], beforeTheft...)
	const spoiled = 300
	var junk []any
	for range spoiled {
		junk = append(junk, thief.Begin(), unsignedBatch(thief))
	}
	b.stop(all[:4]...)
	b.plant(all[:4], junk...) // as releases up to 93b3c97c took them
	b.start(all[:4]...)
	b.ready(all[:9]...)
	items := epoch(honest, 3, chain.Stop)
	b.write(honest, all[:9], items...)

	b.start(9)
	b.readyAndHolding(9, honest.Stream(), items)
	if state := b.stateFor(9, "web-1"); state != chain.Ready {
		t.Errorf("another host's hole makes it say %v of this one", state)
	}
	b.eventually("what was saved before the theft is back", func() bool { return b.missing(9, thief.Stream(), beforeTheft) == 0 })
	b.eventually("the status counts the spoiled epochs", func() bool {
		status := b.servers[9].Status()
		return status.State == chain.Ready && status.Unrepaired == spoiled
	})
}

func TestAHoleWhoseHoldersAreAwayMarksItsOwnHostAndIsTriedAgain(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	thin, plenty := b.Enroll("thin", 1), b.Enroll("plenty", 1)
	plentyItems, thinItems := epoch(plenty, 2, chain.Stop), epoch(thin, 2, chain.Stop)
	b.write(plenty, all[:7], plentyItems...)
	b.write(thin, all[:3], thinItems...)
	b.stop(0, 1)
	b.start(7, 8)
	b.write(thin, []int{7}, thinItems...)

	// Servers 2 and 7 have it, and for all that 8 knows so have the three that are away.
	b.stop(8)
	b.start(8)
	b.readyAndHolding(8, plenty.Stream(), plentyItems)
	if n := b.servers[8].Status().Unrepaired; n != 1 {
		t.Errorf("the status counts %d epochs that it could not get, want 1", n)
	}
	if state := b.stateFor(8, "thin"); state != chain.CatchingUp {
		t.Errorf("it says %v of the host that it lacks", state)
	}
	if state := b.stateFor(8, "plenty"); state != chain.Ready {
		t.Errorf("it says %v of the host that it holds", state)
	}

	b.start(0, 1)
	b.eventually("the hole is filled", func() bool { return b.missing(8, thin.Stream(), thinItems) == 0 })
	b.eventually("the mark is gone", func() bool {
		return b.servers[8].Status().Unrepaired == 0 && b.stateFor(8, "thin") == chain.Ready
	})
}

// The thief's epochs fail, and there are far more of them than a server tries before
// it gives up on a stream. What was saved lies beneath them.
func TestAThiefCannotBuryWhatWasSaved(t *testing.T) {
	b := newBench(t)
	b.start(all[:9]...)
	h := b.Enroll("web-1", 1)
	beforeTheft := slices.Concat(epoch(h, 2, chain.Turn), epoch(h, 2, chain.Turn))
	b.write(h, all[:9], beforeTheft...)
	var junk []any
	for range 400 {
		junk = append(junk, h.Begin(), unsignedBatch(h))
	}
	afterTheft := epoch(h, 2, chain.Turn)
	var writers sync.WaitGroup
	for _, i := range all[:9] {
		writers.Go(func() { b.write(h, []int{i}, slices.Concat(junk, afterTheft)...) })
	}
	writers.Wait()

	b.start(9)
	b.readyAndHolding(9, h.Stream(), beforeTheft)
	b.eventually("it is behind in nothing", func() bool { return b.servers[9].Status().BehindEntries == 0 })
	if n := b.missing(9, h.Stream(), afterTheft); n > 0 {
		t.Errorf("it says that it is behind in nothing, and has not tried %d that it could get", n)
	}
}

// Server 9 is given new keys, and keeps its disk but not its old keys. Its files match its peers', but are of no use to a rebuild.
func TestAServerThatHasKeptItsDiskWithoutItsOldKeysDoesNotCountAsWhole(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	h := b.Enroll("web-1", 1)
	b.write(h, all, epoch(h, 2, chain.Stop)...)
	b.stop(all...)

	other := fixture.New()
	b.Servers[9] = other.Servers[9]
	newKeys := other.Cluster.Servers[9].Current()
	newKeys.Since = 2
	b.Cluster = b.Cluster.Successor()
	b.Cluster.Servers[9].Keys = append(b.Cluster.Servers[9].Keys, newKeys)
	if err := b.Cluster.Sign(b.Authority); err != nil {
		t.Fatal(err)
	}
	b.start(all...)
	later := b.Enroll("web-2", 1)
	b.write(later, all, epoch(later, 2, chain.Stop)...)
	b.eventually("it has compared itself with its peers", func() bool {
		status := b.servers[9].Status()
		return status.State == chain.Ready && !status.IsOnProbation && status.BehindEntries == 0
	})
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
		if status := b.servers[9].Status(); status.Unsettled == 0 {
			t.Fatalf("it can open nothing of a saved stream, and says %+v", status)
		}
	}

	b.publish(purgeFrom(h, 1))
	b.eventually("it counts again once those epochs have gone", func() bool { return b.servers[9].Status().Unsettled == 0 })
}

// Server 9 is given new keys, and the old ones are not restored. It can never take what
// was wrapped to those, and must not pass that off as a thief's junk.
func TestAServerThatHasLostItsOldKeysDoesNotCountAsWhole(t *testing.T) {
	b := newBench(t)
	b.start(all[:9]...)
	h := b.Enroll("web-1", 1)
	b.write(h, all[:9], epoch(h, 2, chain.Stop)...)
	b.stop(all[:9]...)

	other := fixture.New()
	b.Servers[9] = other.Servers[9]
	newKeys := other.Cluster.Servers[9].Current()
	newKeys.Since = 2
	b.Cluster = b.Cluster.Successor()
	b.Cluster.Servers[9].Keys = append(b.Cluster.Servers[9].Keys, newKeys)
	if err := b.Cluster.Sign(b.Authority); err != nil {
		t.Fatal(err)
	}
	b.start(all...)
	b.ready(9)
	b.eventually("it has been through everything", func() bool { return b.servers[9].Status().BehindEntries == 0 })
	if status := b.servers[9].Status(); status.Unsettled != 1 {
		t.Errorf("it lacks a saved stream, and says %+v", status)
	}
}
