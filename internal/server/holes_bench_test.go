package server_test

import (
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// An overload is a time in which the last few servers were too slow for a fleet, so that each
// has missed a few batches here and there.
type overload struct {
	slowServers, hosts, batchesOfHost int
}

// What an overload has left behind.
type overloadResult struct {
	items   [disperse.Servers][]any
	lacking [disperse.Servers]uint64 // entries
}

const (
	entriesOfOverloadedBatch = 7
	// A slow server misses up to so many batches in a row, after it has taken up to so many.
	longestHole = 4
	longestRun  = 12
)

// BenchmarkRepairOfScatteredHoles times slow servers from their start until they are level.
// All ten run in this process, so the processor time is that of both sides.
func BenchmarkRepairOfScatteredHoles(b *testing.B) {
	b.Run("OneServer", overload{slowServers: 1, hosts: 1000, batchesOfHost: 350}.benchmark)
	b.Run("ThreeServers", overload{slowServers: 3, hosts: 1000, batchesOfHost: 350}.benchmark)
}

func (o overload) benchmark(b *testing.B) {
	cluster := newSerialBench(b)
	fast, slow := o.servers()
	written := o.write(cluster)
	cluster.plant(fast, written.items[0]...)
	cluster.makeSegments(fast...)
	cluster.start(fast...)
	cluster.ready(fast...)

	var entries uint64
	var processor time.Duration
	var bytes, mostBehind uint64
	for b.Loop() {
		b.StopTimer()
		for _, i := range slow {
			cluster.wipe(i)
			cluster.plant([]int{i}, written.items[i]...)
			entries += written.lacking[i]
		}
		cluster.makeSegments(slow...)
		processorBefore, bytesBefore := processorTime(b), bytesWritten(b)
		b.StartTimer()
		cluster.start(slow...)
		cluster.eventually("it is ready", func() bool {
			status := cluster.servers[9].Status()
			mostBehind = max(mostBehind, status.BehindEntries)
			return status.State == chain.Ready
		})
		for _, i := range slow {
			cluster.level(i)
		}
		processor += processorTime(b) - processorBefore
		bytes += bytesWritten(b) - bytesBefore
	}
	b.ReportMetric(float64(entries)/float64(len(slow))/b.Elapsed().Seconds(), "entries/s/server")
	b.ReportMetric(float64(processor.Nanoseconds())/float64(entries), "cpu-ns/entry")
	b.ReportMetric(float64(bytes)/float64(entries), "written-B/entry")
	b.ReportMetric(float64(mostBehind)/float64(written.lacking[9]), "counted/lacking")
}

// makeSegments has the logs of some servers that are not running rewritten.
func (b *bench) makeSegments(servers ...int) {
	var disks []*store.Store
	for _, i := range servers {
		disk, err := store.Open(filepath.Join(b.data(i), "store"), store.Options{Owner: store.OwnerOf(b.Cluster.ID(), i)})
		if err != nil {
			b.t.Fatal(err)
		}
		defer disk.Close()
		disks = append(disks, disk)
	}
	for _, disk := range disks {
		b.eventually("its logs are rewritten", func() bool { return disk.Stats().Backlog < 1<<20 })
	}
}

func (o overload) servers() (fast, slow []int) {
	return all[:disperse.Servers-o.slowServers], all[disperse.Servers-o.slowServers:]
}

func (o overload) write(cluster *bench) (result overloadResult) {
	ofHosts := cluster.sealFleet(o.hosts, o.batchesOfHost, entriesOfOverloadedBatch)

	random := mathrand.New(mathrand.NewPCG(1, 1))
	fast, slow := o.servers()
	for _, items := range ofHosts {
		for _, i := range fast {
			result.items[i] = append(result.items[i], items...)
		}
		for _, i := range slow {
			taken := withHoles(items, random)
			result.items[i] = append(result.items[i], taken...)
			result.lacking[i] += uint64(len(items)-len(taken)) * entriesOfOverloadedBatch
		}
	}
	return result
}

// withHoles leaves out some of an epoch's items, but never its checkpoint.
func withHoles(items []any, random *mathrand.Rand) (taken []any) {
	for len(items) > 0 {
		run := min(1+random.IntN(longestRun), len(items))
		taken = append(taken, items[:run]...)
		hole := min(1+random.IntN(longestHole), len(items)-run)
		items = items[run+hole:]
	}
	return taken
}

func processorTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// bytesWritten returns what this process has written to sockets and files together.
func bytesWritten(t testing.TB) uint64 {
	counts, err := os.ReadFile("/proc/self/io")
	if err != nil {
		t.Fatal(err)
	}
	var read, written uint64
	if _, err := fmt.Sscanf(string(counts), "rchar: %d\nwchar: %d", &read, &written); err != nil {
		t.Fatal(err)
	}
	return written
}
