package load

import (
	"log/slog"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// A reading is what this process has used by some moment.
type reading struct {
	at     time.Time
	cpu    time.Duration
	memory runtime.MemStats
}

func readAt(at time.Time) (r reading) {
	time.Sleep(time.Until(at))
	r.at = time.Now()
	r.cpu = usage().CPU
	runtime.ReadMemStats(&r.memory)
	return r
}

// BenchmarkWholeEmitters plays 500 hosts of workloads/fleet.json for b.N seconds, each with an
// emitter of its own. The servers and the two relays are other processes, so the cost of a
// batch is that of the emitters and the lab alone. Run it with -benchtime 20x.
func BenchmarkWholeEmitters(b *testing.B) {
	const hosts = 500
	if b.N == 1 {
		return // the trial that precedes each benchmark
	}
	w, err := workload.Load("../../../workloads/fleet.json")
	check(b, err)
	w.Rate *= float64(hosts) / float64(w.Hosts)
	w.Hosts = hosts
	w.Duration = workload.Seconds(b.N)
	w.Bursts = nil

	c := labtest.Create(b, workload.HostNames(w.AllHosts())...)
	_, err = c.EnsureRelays(2)
	check(b, err)
	check(b, c.Up(b.Context()))

	readings := make(chan reading, 2)
	config := Config{Cluster: c, Workload: w, Hosts: w.AllHosts(), Records: b.TempDir(), Part: "all", Buffered: true}
	config.Patience = time.Minute
	config.Logger = slog.New(slog.DiscardHandler)
	config.Start = func() (time.Time, error) {
		start := time.Now()
		go func() {
			readings <- readAt(start)
			readings <- readAt(start.Add(w.Duration.Duration()))
		}()
		return start, nil
	}
	check(b, Run(b.Context(), config))
	first, last := <-readings, <-readings

	name := record.Name(config.Records, config.Part, 0)
	var batches, allBatches float64
	check(b, record.ReadFile(name, func(event any) error {
		saved, isSaved := event.(*record.Saved)
		if isSaved {
			allBatches++
		}
		if isSaved && saved.Time < last.at.UnixMicro() {
			batches++
		}
		return nil
	}))
	file, err := os.Stat(name)
	check(b, err)

	b.ReportMetric(batches/last.at.Sub(first.at).Seconds(), "batches/s")
	b.ReportMetric(float64((last.cpu-first.cpu).Microseconds())/batches, "cpu-µs/batch")
	b.ReportMetric(float64(last.memory.TotalAlloc-first.memory.TotalAlloc)/batches, "heap-B/batch")
	b.ReportMetric(float64(last.memory.Mallocs-first.memory.Mallocs)/batches, "objects/batch")
	b.ReportMetric(float64(file.Size())/allBatches, "record-B/batch")
	b.ReportMetric(float64(last.memory.NumGC-first.memory.NumGC), "collections")
}

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
