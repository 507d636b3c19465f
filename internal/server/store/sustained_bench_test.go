package store

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
	"github.com/shardwitness/shardwitness/internal/tune/process"
)

var benchLogSize = flag.Int64("log-size", 512, "MiB in each of the fleet's logs, for BenchmarkSustained")

var benchRetains = flag.Bool("retain", true, "BenchmarkSustained keeps its logs in memory")

var benchScale = flag.Int("one-in", 4, "BenchmarkSustained has one in so many of the fleet's streams, and logs that are as much smaller")

var benchFanIn = flag.Int("fan-in", 64, "BenchmarkSustained merges at most so many segments at a time")

var benchLogsAtOnce = flag.Int("logs-at-once", 5, "BenchmarkSustained rewrites so many logs together")

var benchKeeps = flag.Bool("keep", true, "BenchmarkSustained keeps its final segments, and so needs room for all that it writes")

var benchTimes = flag.Float64("times", 1, "BenchmarkSustained has so many times the fleet's streams and shares")

// The fleet's shares, at a linger of 64 ms.
const (
	fleetSharesPerSecond = 420_000
	fleetCommitEvery     = 4 * time.Millisecond
)

// longestGenerating keeps the time in which the benchmark has no core from counting as that of making records.
const longestGenerating = 100 * time.Microsecond

// warmUp stores the first checkpoints, and leaves the store the time to get its memory.
func (t *traffic) warmUp(b *testing.B, s *Store) {
	var checkpoints []Record
	for _, h := range t.hosts {
		checkpoints = append(checkpoints, h.begin(0))
		h.last.Index = uint32(t.IntN(sharesOfEpoch)) // so that the epochs do not all end together
	}
	must(b, s.Append(checkpoints))
	time.Sleep(time.Duration(2*s.opts.LogsAtOnce+2) * time.Second)
}

// BenchmarkSustained commits at the fleet's rate for long enough to merge. It reports whether
// merging keeps up, and what it does to commits. Run it with -benchtime 1x -for 90s.
func BenchmarkSustained(b *testing.B) {
	process.LimitServerHeap(b.Context(), 16<<30) // for its huge pages
	t := newTraffic(int(*benchTimes*float64(*benchStreams)) / *benchScale)
	t.fleetSized = true
	scale := int64(*benchScale)
	s := open(b, b.TempDir(), Options{LogSize: *benchLogSize << 20 / scale, Backlog: 4 << 30 / scale, SegmentSize: 16 << 30 / scale, FanIn: *benchFanIn,
		RetainsLogs: *benchRetains, LogsAtOnce: *benchLogsAtOnce, StaysReady: func() bool { return true }})
	t.warmUp(b, s)
	var group Group
	var alone, besideMerge, ofSecond []time.Duration
	var worst, merged, fresh, backlog []int64
	var mergedBefore int64
	var parcel [64]Record
	var removing sync.WaitGroup
	defer removing.Wait()
	var generating time.Duration
	var memoryBefore, memoryAfter runtime.MemStats
	runtime.ReadMemStats(&memoryBefore)
	readBefore, writtenBefore := bytesOfDisk(b)
	records, cpu := 0, cpuTime()
	for start := time.Now(); time.Since(start) < *benchFor; {
		taken := time.Now()
		for due := int(taken.Sub(start).Seconds() * fleetSharesPerSecond * *benchTimes); records < due && group.Len() < 32_000; records += len(parcel) {
			began := time.Now()
			for i := range parcel {
				parcel[i] = t.next()
				prefetch.String(parcel[i].Stream.Host) // a server has just used it
			}
			generating += min(time.Since(began), longestGenerating)
			for i := range parcel {
				group.Add(&parcel[i])
			}
		}
		began := time.Now()
		must(b, s.Commit(&group))
		ofSecond = append(ofSecond, time.Since(began))
		time.Sleep(fleetCommitEvery - time.Since(taken))
		if time.Since(start) < time.Duration(len(worst)+1)*time.Second {
			continue
		}

		if !*benchKeeps {
			s.forgetFinalSegments(&removing)
		}
		stats := s.Stats()
		if stats.Merged > mergedBefore || slices.ContainsFunc(s.view.Load().segments, s.isClaimed) {
			besideMerge = append(besideMerge, ofSecond...)
		} else if len(worst) > 1 {
			alone = append(alone, ofSecond...)
		}
		worst = append(worst, slices.Max(ofSecond).Milliseconds())
		merged = append(merged, stats.Merged>>30)
		fresh = append(fresh, int64(stats.Segments))
		backlog = append(backlog, stats.Backlog>>20)
		mergedBefore, ofSecond = stats.Merged, nil
	}
	b.Logf("each second's worst commit, in ms: %v\nsegments: %v\nGiB merged: %v\nMiB of logs: %v", worst, fresh, merged, backlog)
	b.ReportMetric(float64((cpuTime()-cpu-generating).Nanoseconds())/float64(records), "cpu-ns/record")
	runtime.ReadMemStats(&memoryAfter)
	b.ReportMetric(float64(memoryAfter.TotalAlloc-memoryBefore.TotalAlloc)/float64(records), "garbage-B/record")
	b.ReportMetric(float64(s.Stats().Merged)/float64(s.Stats().Rewritten), "merged/rewritten")
	b.ReportMetric(float64(s.Stats().Logged)/1e6/benchFor.Seconds(), "log-MB/s")
	read, written := bytesOfDisk(b)
	b.ReportMetric(float64(read-readBefore)/1e6/benchFor.Seconds(), "read-MB/s")
	b.ReportMetric(float64(written-writtenBefore)/1e6/benchFor.Seconds(), "written-MB/s")
	reportCommits(b, "alone", alone)
	reportCommits(b, "merging", besideMerge)
	reportCommits(b, "all", slices.Concat(alone, besideMerge))
}

// bytesOfDisk returns what this process has had read and written.
func bytesOfDisk(b *testing.B) (read, written int64) {
	text, err := os.ReadFile("/proc/self/io")
	must(b, err)
	_, counts, _ := strings.Cut(string(text), "read_bytes:")
	_, err = fmt.Sscanf(counts, "%d\nwrite_bytes: %d", &read, &written)
	must(b, err)
	return read, written
}

// forgetFinalSegments frees their room. Their rows stay, so the catalogue grows as it would.
func (s *Store) forgetFinalSegments(removing *sync.WaitGroup) {
	s.viewMu.Lock()
	defer s.viewMu.Unlock()
	v := s.view.Load()
	kept := slices.DeleteFunc(slices.Clone(v.segments), func(f *file) bool {
		isDone := s.rank(f) >= rankLarge && (f.onDisk || len(s.opts.Disks) == 0) && !f.claimed
		if isDone {
			f.retired.Store(true)
			s.handles.drop(f)
			removing.Go(func() { s.removeSegment(f) })
		}
		return isDone
	})
	s.view.Store(newView(v.logs, kept, v.merges))
}

func (s *Store) isClaimed(f *file) bool {
	s.viewMu.Lock()
	defer s.viewMu.Unlock()
	return f.claimed
}

func reportCommits(b *testing.B, name string, took []time.Duration) {
	if len(took) == 0 {
		return
	}
	slices.Sort(took)
	for _, percent := range []int{50, 90, 99} {
		b.ReportMetric(milliseconds(took[len(took)*percent/100]), fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}
