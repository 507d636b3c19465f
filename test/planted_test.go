package test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

var (
	heavyHosts    = flag.Int("heavy-hosts", 1, "how many of the 100 stolen hosts plant each of the heavy kinds of epoch, up to 16")
	plantedEpochs = flag.Int("planted-epochs", 1, "how many such epochs each of them plants in a row")
	plantJobs     = flag.Int("planted-jobs", fleet.UsualJobs, "the --jobs of the rebuilds of those hosts")
)

// A planting returns the batches that a thief adds to an open epoch, after one true batch.
type planting func(h *fixture.Host) []*chain.Batch

var (
	heavyPlantings = map[string]planting{"swollen": swollen, "rivals": rivals, "dense": dense, "binary": unprintable}
	lightPlantings = map[string]planting{"fragmented": fragmented, "unsigned": unsigned}
)

// swollen is seven epochs' worth in one chain. Each honest server takes a seventh, and
// three liars make up the four peers that repair asks for.
func swollen(h *fixture.Host) (batches []*chain.Batch) {
	for range disperse.Quorum * (chain.MaxEpochBytes/chain.MaxEntry - 1) {
		batches = append(batches, h.Batch(chain.More, make([]byte, chain.MaxEntry)))
	}
	return batches
}

// rivals is seven signed versions of every batch that an epoch can have, spread likewise.
func rivals(h *fixture.Host) (batches []*chain.Batch) {
	for version := range disperse.Quorum {
		twin, epoch := *h, *h.Epoch
		twin.Epoch = &epoch
		for range chain.MaxEpochBatches - 1 {
			batches = append(batches, twin.Batch(chain.More, []byte{byte(version)}))
		}
	}
	return batches
}

// dense fills the epoch with empty entries, which take the most memory for their bytes.
func dense(h *fixture.Host) (batches []*chain.Batch) {
	for range 16 {
		batches = append(batches, h.Batch(chain.More, make([][]byte, 55_000)...))
	}
	return batches
}

// unprintable fills the epoch with bytes that each take six in JSON.
func unprintable(h *fixture.Host) (batches []*chain.Batch) {
	for range chain.MaxEpochBytes/chain.MaxEntry - 1 {
		batches = append(batches, h.Batch(chain.More, bytes.Repeat([]byte{1}, chain.MaxEntry)))
	}
	return batches
}

func fragmented(h *fixture.Host) []*chain.Batch { return unsignedBatches(h, 2) }
func unsigned(h *fixture.Host) []*chain.Batch   { return unsignedBatches(h, 1) }

// unsignedBatches have good tickets and bad signatures, at every index or with holes between.
func unsignedBatches(h *fixture.Host, step uint32) (batches []*chain.Batch) {
	b := *h.Batch(chain.More)
	for range 500 {
		b.Index += step
		b.Prev = b.Fingerprint
		b.Fingerprint = b.Sum()
		batches = append(batches, new(b))
	}
	return batches
}

// plant writes a host's stream straight into the stores, as a thief and repair would leave
// it after some hours: an epoch from before the theft, the thief's, and one after it.
func plant(c *cluster.Cluster, stores []*store.Store, name string, thief planting) error {
	id, err := identity.Load(c.Host(name))
	if err != nil {
		return err
	}
	tree, err := identity.LoadTree(durable.OS, c.Host(name))
	if err != nil {
		return err
	}
	h := &fixture.Host{World: &fixture.World{Cluster: c.Trust}, Enrollment: id.Enrollment, Tree: tree, Tip: chain.Tip{NextSeq: 1}, Now: time.Now().UnixMicro()}
	keep := func(checkpoint *chain.Checkpoint, batches ...*chain.Batch) {
		for server, s := range stores {
			record := store.Record{Stream: h.Stream(), Epoch: checkpoint.Epoch, Received: time.Now().UnixMicro(), Checkpoint: checkpoint}
			records := []store.Record{record}
			record.Checkpoint = nil
			for _, b := range batches {
				record.Share = fixture.ShareOf(b, server)
				records = append(records, record)
			}
			err = errors.Join(err, s.Append(records))
		}
	}
	keep(h.Begin(), h.Batch(chain.Turn, []byte("before the theft")))
	for range *plantedEpochs {
		checkpoint := h.Begin()
		first := h.Batch(chain.More, []byte("in the stolen epoch"))
		keep(checkpoint, append([]*chain.Batch{first}, thief(h)...)...)
	}
	keep(h.Begin(), h.Batch(chain.Stop, []byte("after it")))
	return err
}

// upWithPlantings starts a cluster whose servers hold some hosts, each with its planting.
func upWithPlantings(t *testing.T, plantings map[string]planting) *cluster.Cluster {
	hosts := slices.Sorted(maps.Keys(plantings))
	c := labtest.Create(t, hosts...)

	var stores []*store.Store
	for _, n := range cluster.All() {
		s, err := store.Open(filepath.Join(c.Data(n), "store"), store.Options{Owner: store.OwnerOf(c.Trust.ID(), n)})
		must(t, err)
		stores = append(stores, s)
	}
	var planters errgroup.Group
	planters.SetLimit(8)
	for _, name := range hosts {
		planters.Go(func() error { return plant(c, stores, name, plantings[name]) })
	}
	must(t, planters.Wait())
	for _, s := range stores {
		must(t, s.Close())
	}
	must(t, c.Up(t.Context()))
	return c
}

// A rebuild ends, returns what was sealed, and stays within 1 GiB, whatever three servers
// send and whatever a hundred stolen hosts have planted on the others (R26).
func TestStolenHostsAndLiarsCannotFillARebuildsMemory(t *testing.T) {
	t.Parallel()
	plantings := map[string]planting{}
	var heavy []string
	for kind, thief := range heavyPlantings {
		for i := range *heavyHosts {
			name := fmt.Sprint(kind, "-", i)
			plantings[name] = thief
			heavy = append(heavy, name)
		}
	}
	for i := 0; len(plantings) < 100; i++ {
		for kind, thief := range lightPlantings {
			plantings[fmt.Sprint(kind, "-", i)] = thief
		}
	}
	hosts := slices.Sorted(maps.Keys(plantings))
	c := upWithPlantings(t, plantings)
	must(t, c.StartHostile(t.Context(), hostile.Overflow, 0, 4, 8))

	rebuildWithin(t, c, "all hosts", hosts, "--all")
	// Now a liar is needed to make seven, and all three are heard out.
	must(t, c.Stop(9))
	rebuildWithin(t, c, "the heavy hosts, with a fourth server down", heavy, heavy...)
}

func rebuildWithin(t *testing.T, c *cluster.Cluster, what string, hosts []string, which ...string) {
	t.Helper()
	out := t.TempDir()
	args := []string{"rebuild", "--cluster", c.File(), "--identity", c.Investigator(), "--out", out, "--keep-evidence", "--jobs", fmt.Sprint(*plantJobs)}
	cmd := labtest.Command(t.Context(), c.Programs.Shardwitness(), append(args, which...)...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	began := time.Now()
	must(t, cmd.Start())
	stop := cluster.WatchPeakRSS(cmd.Process.Pid)
	cmd.Wait() // its exit code is the verdict
	peak := stop()
	t.Logf("%s: %d MiB in %v", what, peak>>20, time.Since(began).Round(time.Second))
	if peak > 1<<30 || peak == 0 {
		t.Errorf("%s: the rebuild took %d MiB", what, peak>>20)
	}

	for _, host := range hosts {
		entries, err := os.ReadFile(filepath.Join(out, "hosts", host, "entries.jsonl"))
		if err != nil {
			t.Fatalf("%s: %v\n%s", what, err, &stderr)
		}
		want := []string{"before the theft", "in the stolen epoch", "after it"}
		if strings.HasPrefix(host, "rivals") {
			want = want[:2] // what follows a fork is not valid without receipts (R21)
		}
		for _, entry := range want {
			if !bytes.Contains(entries, []byte(entry)) {
				t.Errorf("%s: %s lacks the entry %q", what, host, entry)
			}
		}
	}
	must(t, os.RemoveAll(out))
}
