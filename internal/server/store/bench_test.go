package store

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

var (
	benchStreams = flag.Int("streams", 40_000, "streams in BenchmarkLoad")
	benchRate    = flag.Int("rate", 100_000, "records a second in BenchmarkLoad")
	benchFor     = flag.Duration("for", 20*time.Second, "length of BenchmarkLoad")
)

// sharesOfEpoch is what a host of the fleet cuts in a minute.
const sharesOfEpoch = 600

// traffic makes records of uneven sizes, from streams whose rates follow
// Zipf's law. It hashes nothing, so the CPU that is measured is the store's.
type traffic struct {
	*rand.Rand
	hosts      []*host
	cumulative []float64
	data       []byte
	bytes      int64
	hashed     bool // a start computes fingerprints, so they must be true
	fleetSized bool // shares have the fleet's mean of 416 bytes, and a linger evens out the streams' numbers of them
}

func newTraffic(streams int) *traffic {
	t := &traffic{Rand: rand.New(rand.NewPCG(1, 2)), data: make([]byte, 1<<20)}
	rand.NewChaCha8([32]byte{}).Read(t.data)
	var sum float64
	for n := range streams {
		sum += math.Pow(float64(n+1), -0.7)
		t.hosts, t.cumulative = append(t.hosts, newHost(n)), append(t.cumulative, sum)
	}
	return t
}

// next gives the busiest streams larger batches, as a fixed linger would.
func (t *traffic) next() Record {
	n := t.IntN(len(t.hosts))
	if !t.fleetSized {
		n = sort.SearchFloat64s(t.cumulative, t.Float64()*t.cumulative[len(t.cumulative)-1])
	}
	h := t.hosts[n]
	if h.epoch == 0 || h.last.Index >= sharesOfEpoch {
		return h.begin(0)
	}
	units := 2 + t.IntN(8+64/(1+n/100))
	if t.fleetSized {
		units = 1 + t.IntN(12)
	}
	s := &h.last
	s.Index, s.FirstSeq, s.Count, s.Prev, s.Size = s.Index+1, s.NextSeq(), 3, s.Fingerprint, uint32(units*256)
	s.Fingerprint[s.Index%32]++
	if t.hashed {
		s.Fingerprint = s.Sum()
	}
	t.bytes += int64(units * 64)
	return Record{Stream: h.stream, Hint: &h.hint, Epoch: h.epoch, Received: h.now, Share: chain.Share{SignedHeader: *s, Data: t.data[t.IntN(1<<19):][:units*64]}}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// play appends at a fixed rate, each commit taking all that is due. It reports
// how long the oldest record of a commit waited, once the streams' first
// checkpoints, which all come at once, are past.
func (t *traffic) play(b *testing.B, s *Store) (records int) {
	var commits, waits []time.Duration
	var group Group
	for start := time.Now(); time.Since(start) < *benchFor; {
		oldest := start.Add(time.Duration(records) * time.Second / time.Duration(*benchRate))
		time.Sleep(time.Until(oldest.Add(2 * time.Millisecond)))
		due := min(int(time.Since(start).Seconds()*float64(*benchRate)), records+16_000)
		for ; records < due; records++ {
			group.Add(new(t.next()))
		}
		began := time.Now()
		must(b, s.Commit(&group))
		if commits = append(commits, time.Since(began)); time.Since(start) > 2*time.Second {
			waits = append(waits, time.Since(oldest))
		}
	}
	slices.Sort(commits)
	slices.Sort(waits)
	b.ReportMetric(milliseconds(commits[len(commits)/2]), "commit-p50-ms")
	b.ReportMetric(milliseconds(commits[len(commits)*99/100]), "commit-p99-ms")
	b.ReportMetric(milliseconds(waits[len(waits)-1]), "wait-max-ms")
	return records
}

// BenchmarkLoad is one server's share of the main job. Run it with -benchtime 1x.
func BenchmarkLoad(b *testing.B) {
	dir, t := b.TempDir(), newTraffic(*benchStreams)
	s := open(b, dir, Options{})
	cpu := cpuTime()
	records := t.play(b, s)
	b.ReportMetric(float64(s.Stats().Backlog)/1e6, "backlog-MB")
	eventually(b, "all is rewritten", func() bool { return s.Stats().Backlog == 0 })
	st := s.Stats()
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(records), "cpu-us/record")
	b.ReportMetric(float64(st.Logged)/1e6/benchFor.Seconds(), "log-MB/s")
	b.ReportMetric(float64(st.Logged+st.Rewritten+st.Merged)/float64(t.bytes), "written/data")
	b.ReportMetric(float64(st.FreshBytes+st.MergedBytes+st.CatalogueBytes)/float64(t.bytes), "stored/data")
	must(b, s.Close())
	began := time.Now()
	s = open(b, dir, Options{manual: true})
	b.ReportMetric(milliseconds(time.Since(began)), "start-ms")
	t.reportReads(b, s, "")
	began = time.Now()
	for _, h := range t.hosts {
		outlines(b, s, h.stream, chain.Only(h.epoch))
	}
	b.ReportMetric(milliseconds(time.Since(began)), "all-outlines-ms")
}

// reportReads reads whole streams, one at a time. Nothing has brought their
// data into the page cache.
func (t *traffic) reportReads(b *testing.B, s *Store, when string) {
	speed := func(hosts []*host, step int) float64 {
		bytes, began := 0, time.Now()
		for i := 0; i < len(hosts); i += step {
			must(b, s.Read(hosts[i].stream, chain.Everything, chain.Everything, true, func(block Block) error {
				bytes += len(block.Bytes)
				return nil
			}))
		}
		return float64(bytes) / 1e6 / time.Since(began).Seconds()
	}
	b.ReportMetric(speed(t.hosts[len(t.hosts)/2:], len(t.hosts)/100), when+"quiet-MB/s")
	b.ReportMetric(speed(t.hosts[:4], 1), when+"busy-MB/s")
}

// fill appends one log of the given size, as fast as it can.
func (t *traffic) fill(b *testing.B, s *Store, size int64) {
	batch := make([]Record, 1000)
	for end := s.counts.logged.Load() + size; s.counts.logged.Load() < end; {
		for i := range batch {
			batch[i] = t.next()
		}
		must(b, s.Append(batch))
	}
}

// BenchmarkMerge is a sixteenth of one full merge: a sixteenth of the streams,
// in logs of a sixteenth of the size.
func BenchmarkMerge(b *testing.B) {
	t, s := newTraffic(*benchStreams/16), open(b, b.TempDir(), Options{manual: true})
	for range s.opts.FanIn {
		t.fill(b, s, s.opts.LogSize/16)
		settle(b, s)
	}
	t.reportReads(b, s, "fresh-")
	b.ReportMetric(float64(s.Stats().FreshBytes)/float64(t.bytes), "fresh/data")
	began, cpu := time.Now(), cpuTime()
	must(b, s.mergeSegments())
	merged := s.view.Load().segments[0]
	b.ReportMetric(float64(merged.Size)/1e6/time.Since(began).Seconds(), "merge-MB/s")
	b.ReportMetric(float64(merged.Size)/1e6/(cpuTime()-cpu).Seconds(), "merge-MB/cpu-s")
	b.ReportMetric(float64(merged.Size)/float64(t.bytes), "merged/data")
	t.reportReads(b, s, "merged-")

	var rows, indexes float64
	_, err := s.eachIndex(merged, s.unpaced(), func(_ *segment.Index, at frame.Extent) error {
		rows, indexes = rows+1, indexes+float64(at.Length)
		return nil
	})
	must(b, errors.Join(err, database(s).Compact(b.Context(), []byte{0}, []byte{255}, false)))
	size, err := database(s).EstimateDiskUsage([]byte{byte(catalogue.Merged)}, []byte{byte(catalogue.Merged) + 1})
	must(b, err)
	b.ReportMetric(float64(size)/rows, "B/row")
	b.ReportMetric(100*indexes/float64(merged.Size), "index-%")
}

func reportStart(b *testing.B, dir string) {
	began := time.Now()
	s := open(b, dir, Options{manual: true})
	b.ReportMetric(milliseconds(time.Since(began)), "start-ms")
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(m.HeapAlloc)/1e6, "heap-MB")
	runtime.KeepAlive(s)
}

// BenchmarkStartBehind starts as after a kill, with the largest backlog and no
// index for the last two logs.
func BenchmarkStartBehind(b *testing.B) {
	dir, t := b.TempDir(), newTraffic(*benchStreams)
	s, err := Open(dir, Options{manual: true})
	must(b, err)
	for !s.Full() {
		t.fill(b, s, s.opts.LogSize)
		must(b, s.turn())
	}
	must(b, s.Close())
	logs := s.view.Load().logs
	for _, f := range logs[len(logs)-3 : len(logs)-1] {
		must(b, os.Remove(s.pathOf(f, logIndexExt)))
	}
	reportStart(b, dir)
}

// BenchmarkSegments starts and checks stores with more and more segments. 68,000
// of them hold 1.17 PB. Neither reads a segment, so these are empty.
func BenchmarkSegments(b *testing.B) {
	for _, segments := range []int{1000, 10_000, 68_000} {
		b.Run(fmt.Sprint(segments), func(b *testing.B) {
			dir := b.TempDir()
			s := open(b, dir, Options{manual: true})
			addEmptySegments(b, s, segments)
			must(b, s.Close())
			reportCPU(b, "start", func() { s = open(b, dir, Options{manual: true}) })
			reportCPU(b, "first-look", func() { look(b, s) })
			reportCPU(b, "100-looks", func() {
				for range 100 {
					look(b, s)
				}
			})
		})
	}
}

// reportCPU goes by CPU time, which a busy machine disturbs the least.
func reportCPU(b *testing.B, what string, work func()) {
	runtime.GC()
	before := cpuTime()
	work()
	b.ReportMetric(milliseconds(cpuTime()-before), what+"-cpu-ms")
}

// BenchmarkDays gives ten streams an epoch a minute, and a segment a day.
func BenchmarkDays(b *testing.B) {
	for _, days := range []int{1, 30} {
		b.Run(fmt.Sprint(days), func(b *testing.B) {
			dir, hosts := b.TempDir(), newTraffic(10).hosts
			s := open(b, dir, Options{manual: true})
			for range days {
				for _, h := range hosts {
					must(b, s.Append(h.epochs(24*60, 1)))
				}
				settle(b, s)
			}
			must(b, s.Close())
			reportCPU(b, "start", func() { s = open(b, dir, Options{manual: true}) })
			reportCPU(b, "stretches", func() { askForStretches(b, s, hosts) })
			must(b, os.Remove(s.path(s.view.Load().segments[days/2])))
			reportCPU(b, "loss", func() { look(b, s) })
			must(b, errors.Join(s.Close(), os.RemoveAll(filepath.Join(s.dir, catalogueDir))))
			reportCPU(b, "start-without-catalogue", func() { open(b, dir, Options{manual: true}) })
		})
	}
}

func askForStretches(b *testing.B, s *Store, hosts []*host) {
	for _, h := range hosts {
		_, err := s.Stretches(h.stream)
		must(b, err)
	}
}

// BenchmarkStretches asks once for each of many streams, which have records in a
// segment and in two logs. Then the segment is deleted.
func BenchmarkStretches(b *testing.B) {
	s, hosts := open(b, b.TempDir(), Options{manual: true}), newTraffic(*benchStreams).hosts
	for log := range 3 {
		var records []Record
		for _, h := range hosts {
			if log == 0 {
				records = append(records, h.begin(0))
			}
			records = append(records, h.share(1), h.share(1))
		}
		must(b, errors.Join(s.Append(records), s.turn()))
		if log == 0 {
			reportCPU(b, "rewrite", func() { must(b, s.rewriteLogs()) })
		}
	}
	s.catchUp()
	reportCPU(b, "all-streams", func() { askForStretches(b, s, hosts) })
	must(b, os.Remove(s.path(s.view.Load().segments[0])))
	reportCPU(b, "loss", func() { look(b, s) })
}

// BenchmarkExpectLog is what a commit spends, twice, on knowing that its log has a name.
func BenchmarkExpectLog(b *testing.B) {
	s := open(b, b.TempDir(), Options{manual: true})
	for b.Loop() {
		must(b, s.expectLog(0))
	}
}
