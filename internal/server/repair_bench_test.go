package server_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An absence is what one server has missed of a fleet. It has the start of each host's epoch.
type absence struct {
	hosts, batchesOfHost, entriesOfBatch int
}

// BenchmarkRepair times a server from its start until it is level, with nothing being written.
// Its nine peers run in the same process, so their work is in the profile too.
func BenchmarkRepair(b *testing.B) {
	b.Run("QuietHosts", absence{hosts: 8000, batchesOfHost: 4, entriesOfBatch: 1}.benchmark)
	b.Run("HalfAMinute", absence{hosts: 1000, batchesOfHost: 214, entriesOfBatch: 7}.benchmark)
}

func (a absence) benchmark(b *testing.B) {
	cluster := newSerialBench(b)
	before, whole := a.write(cluster)
	cluster.plant(all[:9], whole...)
	cluster.start(all[:9]...)
	cluster.ready(all[:9]...)
	for b.Loop() {
		b.StopTimer()
		cluster.wipe(9)
		cluster.plant(all[9:], before...)
		b.StartTimer()
		cluster.start(9)
		cluster.level(9)
	}
	hosts := float64(b.N * a.hosts)
	b.ReportMetric(hosts/b.Elapsed().Seconds(), "hosts/s")
	b.ReportMetric(hosts*float64(a.batchesOfHost*a.entriesOfBatch)/b.Elapsed().Seconds(), "entries/s")
}

// write returns what the fleet had written before the absence, and by its end.
func (a absence) write(cluster *bench) (before, whole []any) {
	const heldBefore = 2 // a checkpoint and a batch
	ofHosts := cluster.sealFleet(a.hosts, 1+a.batchesOfHost, a.entriesOfBatch)
	for _, items := range ofHosts {
		before = append(before, items[:heldBefore]...)
		whole = append(whole, items...)
	}
	return before, whole
}

// sealFleet enrolls some hosts, and returns a checkpoint and so many batches of random entries for each.
func (b *bench) sealFleet(hosts, batchesOfHost, entriesOfBatch int) [][]any {
	const entrySize = 300
	ofHosts := make([][]any, hosts)
	var writing errgroup.Group
	writing.SetLimit(4)
	for i := range ofHosts {
		writing.Go(func() error {
			h := b.Enroll(fmt.Sprint("web-", i), 1)
			ofHosts[i] = []any{h.Begin()}
			for range batchesOfHost {
				entries := make([][]byte, entriesOfBatch)
				for n := range entries {
					entries[n] = make([]byte, entrySize)
					rand.Read(entries[n])
				}
				ofHosts[i] = append(ofHosts[i], h.Batch(chain.More, entries...))
			}
			return nil
		})
	}
	writing.Wait()
	return ofHosts
}
