package emitter_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// benchmark saves entries of 300 bytes as fast as they are taken, on ten server
// processes. So the CPU time that it reports is the emitter's alone.
func benchmark(b *testing.B, hosts, writers, perBatch int) {
	var names []string
	for i := range hosts {
		names = append(names, fmt.Sprint("host-", i))
	}
	w := &world{Cluster: labtest.Up(b, names...), t: b, ctx: b.Context()}
	c := w.config(names...)
	c.Linger = emitter.DefaultLinger
	e := w.open(c)
	check(b, e.WaitOpened(w.ctx))
	b.ReportAllocs()
	b.ResetTimer()
	began := cpuTime()
	var wg sync.WaitGroup
	for first := range writers {
		wg.Go(func() {
			entry := make([]byte, 300)
			rand.Read(entry)
			for i := range b.N / writers {
				h := e.Hosts()[(first+i/perBatch*writers)%hosts]
				if _, err := h.AppendWait(w.ctx, entry); err != nil {
					b.Error(err)
					return
				}
				if (i+1)%perBatch == 0 {
					h.Flush()
				}
			}
		})
	}
	wg.Wait()
	for _, h := range e.Hosts() {
		h.Flush()
	}
	eventually(b, "all is saved", func() bool { s := e.Stats(); return s.Saved == s.Accepted })
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "entries/s")
	b.ReportMetric(float64(cpuTime()-began)/float64(b.N), "cpu-ns/entry")
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func BenchmarkOneBusyHost(b *testing.B) { benchmark(b, 1, 1, 1<<30) }

func BenchmarkSmallBatchesOfManyHosts(b *testing.B) { benchmark(b, 1000, 4, 8) }

// BenchmarkEpoch is a host on a clock that turns the epoch at every entry.
func BenchmarkEpoch(b *testing.B) {
	w := &world{Cluster: labtest.Up(b, "a"), t: b, ctx: b.Context()}
	c := w.config("a")
	var minutes atomic.Int64
	start := time.Now().Add(-90 * 24 * time.Hour)
	c.Now = func() time.Time { return start.Add(time.Duration(minutes.Load()) * time.Minute) }
	h := w.open(c).Hosts()[0]
	b.ResetTimer()
	for range b.N {
		minutes.Add(1)
		must(h.AppendWait(w.ctx, nil))(b)
	}
	w.save(h, nil)
	b.StopTimer()
}

// BenchmarkQuietProcess is the released program, by two relays, with b.N lines of 300 bytes that
// come at random times, 50 a second. Its start and its stop are not counted as processor time.
func BenchmarkQuietProcess(b *testing.B) {
	if b.N == 1 {
		return // the trial that precedes each benchmark
	}
	c := labtest.Create(b, "a")
	must(c.EnsureRelays(2))(b)
	check(b, c.Up(b.Context()))
	emit := labtest.Command(b.Context(), c.Programs.Shardwitness(), "emit", "--cluster", c.File(), "--identity", c.Host("a"))
	stdin := must(emit.StdinPipe())(b)
	check(b, emit.Start())

	random := mathrand.New(mathrand.NewPCG(1, 2))
	writeLines := func(n int) {
		next := time.Now()
		for range n {
			next = next.Add(time.Duration(random.ExpFloat64() * float64(20*time.Millisecond)))
			time.Sleep(time.Until(next))
			fmt.Fprintf(stdin, "%300s\n", rand.Text())
		}
	}
	writeLines(100)
	ranBefore, runsBefore := threadRuns(b, emit.Process.Pid)
	b.ResetTimer()
	writeLines(b.N)
	b.StopTimer()
	ran, runs := threadRuns(b, emit.Process.Pid)

	// The peak in rusage would include this process's own, from before the exec.
	_, peak, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", emit.Process.Pid)))(b)), "VmHWM:")
	var kB float64
	must(fmt.Sscan(peak, &kB))(b)
	check(b, errors.Join(stdin.Close(), emit.Wait()))
	b.ReportMetric(100*(ran-ranBefore).Seconds()/b.Elapsed().Seconds(), "%-of-a-core")
	b.ReportMetric(float64(runs-runsBefore)/b.Elapsed().Seconds(), "thread-runs/s")
	b.ReportMetric(kB/1000, "peak-MB")
}

// threadRuns returns for how long, and how often, the threads of a process have run.
func threadRuns(b *testing.B, pid int) (ran time.Duration, runs int) {
	for _, name := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)))(b) {
		var threadRan, waited time.Duration
		var threadRuns int
		must(fmt.Sscan(string(must(os.ReadFile(name))(b)), &threadRan, &waited, &threadRuns))(b)
		ran += threadRan
		runs += threadRuns
	}
	return ran, runs
}
