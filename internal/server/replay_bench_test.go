package server_test

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/relay/backlog"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var (
	replayRelays  = flag.Int("replay-relays", 8, "BenchmarkReplay has so many relays, each with a thousand hosts")
	replayBeats   = flag.Int("replay-beats", 2000, "and replays so many parcels of each, which stand for 5 ms")
	replayProfile = flag.String("replay-profile", "", "and writes the profile of the replay to this file")
)

const (
	hostsOfARelay    = 1000
	batchesInABeat   = 50
	entriesInABatch  = 5
	beatsInABlock    = 8
	replayedPerRelay = batchesInABeat * entriesInABatch
)

// A missedRelay is what one relay has for server 0.
type missedRelay struct {
	key         ed25519.PrivateKey
	checkpoints []*chain.Checkpoint
	missed      []fanout.Missed
	portions    [][]byte
}

// BenchmarkReplay has one server pull a fleet's absence from its relays, with no live writes beside it. The time
// includes the relays' sending and the idle peers. The server has the hosts' checkpoints, as after a short absence.
func BenchmarkReplay(tb *testing.B) {
	lanes.UseAssembly()
	b := newSerialBench(tb)
	relays := make([]*missedRelay, *replayRelays)
	for i := range relays {
		relays[i] = &missedRelay{key: b.addRelay()}
	}
	sideBySide(relays, func(i int, r *missedRelay) { r.sealBatches(b.World, i) })
	for beat := range *replayBeats {
		signBeat(b.World, relays, beat)
	}
	var bytes int
	sideBySide(relays, func(_ int, r *missedRelay) { r.encode() })
	for _, r := range relays {
		bytes += len(slices.Concat(r.portions...))
	}
	b.start(all...)
	b.ready(0)
	b.stop(7, 8, 9)
	var keeping errgroup.Group
	keeping.SetLimit(hostsOfARelay)
	for _, r := range relays {
		for _, c := range r.checkpoints {
			keeping.Go(func() error { return b.servers[0].CheckAndKeep(c) })
		}
	}
	if err := keeping.Wait(); err != nil {
		tb.Fatal(err)
	}

	if *replayProfile != "" {
		file, err := os.Create(*replayProfile)
		if err != nil || pprof.StartCPUProfile(file) != nil {
			tb.Fatal("cannot profile")
		}
		defer pprof.StopCPUProfile()
	}
	entries := uint64(len(relays) * *replayBeats * replayedPerRelay)
	began, before := time.Now(), machine.Real{}.ProcessorTime()
	sideBySide(relays, func(_ int, r *missedRelay) {
		conn := b.callToReplay(r.key)
		for _, portion := range r.portions {
			if _, err := backlog.Offer(conn, portion); err != nil {
				tb.Error(err)
			}
		}
	})
	b.eventually("all is stored", func() bool { return b.servers[0].StoredEntries() == entries })
	used := machine.Real{}.ProcessorTime() - before
	tb.ReportMetric(float64(entries)/time.Since(began).Seconds()/1e6, "M-entries/s")
	tb.ReportMetric(float64(used.Microseconds())/float64(entries/entriesInABatch), "µs/share")
	tb.ReportMetric(float64(bytes)/float64(entries/entriesInABatch), "bytes/share")
}

func sideBySide(relays []*missedRelay, work func(int, *missedRelay)) {
	var working sync.WaitGroup
	for i, r := range relays {
		working.Go(func() { work(i, r) })
	}
	working.Wait()
}

func (r *missedRelay) sealBatches(w *fixture.World, relay int) {
	hosts := make([]*fixture.Host, hostsOfARelay)
	epochs := make([]*fanout.Checkpoint, len(hosts))
	for i := range hosts {
		hosts[i] = w.Enroll(fmt.Sprintf("web-%d-%d", relay, i), 1)
		c := hosts[i].Begin()
		r.checkpoints = append(r.checkpoints, c)
		epochs[i] = &fanout.Checkpoint{Hash: c.Hash(), Marked: true, Encoded: c.Append(nil)}
	}
	entries := slices.Repeat([][]byte{make([]byte, 300)}, entriesInABatch)
	for range *replayBeats * batchesInABeat {
		host := rand.N(len(hosts))
		r.missed = append(r.missed, fanout.Missed{Checkpoint: epochs[host], Batch: hosts[host].Batch(chain.More, entries...)})
	}
}

// signBeat has seven servers sign one commit each, over a parcel of every relay.
func signBeat(w *fixture.World, relays []*missedRelay, beat int) {
	var names []chain.Hash
	for _, r := range relays {
		for _, m := range r.missed[beat*batchesInABeat:][:batchesInABeat] {
			names = append(names, m.Batch.ReceiptHash(true))
		}
		names = append(names, make([]chain.Hash, 64-batchesInABeat)...)
	}
	for server := 1; server <= disperse.Quorum; server++ {
		signed := quorum.SignedCommit{Commit: offers.Voucher(w.Cluster, server, w.Servers[server].Link(), names...).Commit}
		checked, _ := quorum.Check(w.Cluster, server, signed, names)
		for i, r := range relays {
			for place := range batchesInABeat {
				m := &r.missed[beat*batchesInABeat+place]
				m.Receipts = append(m.Receipts, checked.Receipt(64*i+place))
			}
		}
	}
}

func (r *missedRelay) encode() {
	var encoder backlog.Encoder
	var portion []byte
	for some := range slices.Chunk(r.missed, beatsInABlock*batchesInABeat) {
		block := encoder.AppendBlock(nil, some)
		if len(portion)+len(block) > wire.MaxPortion {
			r.portions, portion = append(r.portions, portion), nil
		}
		portion = append(portion, block...)
	}
	r.portions, r.missed = append(r.portions, portion), nil
}
