package taker

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	labcluster "github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/lab/rig"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var (
	hosts        = flag.Int("hosts", 2000, "streams")
	absence      = flag.Duration("absence", 2*time.Minute, "what the taker lacks of each")
	linger       = flag.Duration("linger", 80*time.Millisecond, "how long a batch has waited for more entries")
	syncDelay    = flag.Duration("sync-delay", 0, "is added to each of the taker's syncs")
	isLive       = flag.Bool("live", true, "one host writes meanwhile, so that repair is paced")
	takersFolder = flag.String("takers-folder", "", "keep the taker's data under this folder, such as one on a disk of its own")
	programs     = flag.String("programs", "", "measure the programs in each of these folders in turn, separated by commas, and not the sources")
	profiles     = flag.String("profiles", "", "write the servers' profiles to this folder")
	profiled     = flag.Int("profiled", 4, "the seconds that those cover")
	patience     = flag.Duration("patience", 90*time.Second, "for a server to become level")
	keep         = flag.String("keep", "", "keep the cluster in this folder, for later runs with the same -hosts")
)

// settling is how long an idle server takes to rewrite its last log.
const settling = 4 * time.Second

// BenchmarkRefill starts a server with an empty disk, and reports how fast it becomes level and what that costs.
// Its processor time includes its start, and the rewriting of its logs. The time for one operation means nothing.
func BenchmarkRefill(b *testing.B) {
	c, missed := openCluster(b)
	b.Logf("%d entries in %d batches", missed.Entries, missed.Batches)
	if *programs == "" {
		*programs = string(labtest.Programs(b))
	}
	for folder := range strings.SplitSeq(*programs, ",") {
		c.programs = labcluster.Programs(folder)
		b.Run(filepath.Base(folder), func(b *testing.B) { c.refill(b, missed) })
	}
}

func (c *cluster) refill(b *testing.B, missed past) {
	defer os.RemoveAll(c.data(taker))
	for peer := range taker {
		c.start(peer)
		defer c.kill(peer)
	}
	for peer := range taker {
		c.await(b.Context(), peer, isLevel)
	}
	time.Sleep(settling)

	before := c.spentByPeers()
	began := time.Now()
	c.start(taker)
	c.await(b.Context(), taker, hasStarted)
	var running sync.WaitGroup
	for n := range disperse.Servers {
		running.Go(func() { c.profile(n) })
	}
	whileBehind, endWriting := context.WithCancel(b.Context())
	if *isLive {
		running.Go(func() { c.writeLive(whileBehind) })
	}
	var readings []reading
	c.await(b.Context(), taker, func(status *wire.Status) bool {
		readings = append(readings, c.read(status))
		return isLevel(status)
	})
	took := time.Since(began)
	byPeers := c.spentByPeers().Since(before)
	endWriting()
	time.Sleep(settling)
	running.Wait()
	byTaker := rig.SpentBy(c.processes[taker].Process.Pid)
	c.kill(taker)

	if held := c.heldByTaker(); held != missed {
		b.Fatalf("the taker is level with %+v of %+v", held, missed)
	}
	entries := float64(missed.Entries)
	b.ReportMetric(entries/took.Seconds()/1e6, "M-entries/s")
	b.ReportMetric(byTaker["µs"]/entries, "taker-µs/entry")
	b.ReportMetric(byPeers["µs"]/entries, "peers-µs/entry")
	reportSteadyPart(b, readings, entries)
}

// A reading is how far a refill has come.
type reading struct {
	at               time.Time
	behind           float64 // entries
	byTaker, byPeers float64 // µs
}

func (c *cluster) read(status *wire.Status) reading {
	return reading{at: time.Now(), behind: float64(status.BehindEntries),
		byTaker: rig.SpentBy(c.processes[taker].Process.Pid)["µs"], byPeers: c.spentByPeers()["µs"]}
}

// reportSteadyPart leaves out the first third of the entries, while heaps and limits grow, and the last tenth.
func reportSteadyPart(b *testing.B, readings []reading, entries float64) {
	var first, last reading
	for _, r := range readings {
		if r.behind >= entries*2/3 {
			first = r
		}
		if r.behind >= entries/10 {
			last = r
		}
	}
	taken := first.behind - last.behind
	b.ReportMetric(taken/last.at.Sub(first.at).Seconds()/1e6, "steady-M-entries/s")
	b.ReportMetric((last.byTaker-first.byTaker)/taken, "steady-taker-µs")
	b.ReportMetric((last.byPeers-first.byPeers)/taken, "steady-peers-µs")
}

// heldByTaker counts what the stopped taker has of the past.
func (c *cluster) heldByTaker() (held past) {
	s, err := store.Open(filepath.Join(c.data(taker), "store"), store.Options{Owner: store.OwnerOf(c.Cluster.ID(), taker)})
	must(err)
	defer s.Close()
	var shares []chain.Share
	for n := range *hosts {
		must(s.Read(chain.Stream{Host: hostName(n), Life: 1}, chain.Everything, chain.Everything, true, func(block store.Block) (err error) {
			if block.Checkpoint {
				return nil
			}
			shares, err = chain.ParseRun(shares[:0], block.Bytes)
			for i := range shares {
				held.count(&shares[i])
			}
			return err
		}))
	}
	return held
}
