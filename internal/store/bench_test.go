package store

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
)

var (
	benchStreams = flag.Int("streams", 40_000, "streams in BenchmarkLoad")
	benchRate    = flag.Int("rate", 100_000, "records a second in BenchmarkLoad")
	benchFor     = flag.Duration("for", 20*time.Second, "length of BenchmarkLoad")
)

// traffic makes records of uneven sizes, from streams whose rates follow
// Zipf's law. It hashes nothing, so the CPU that is measured is the store's.
type traffic struct {
	*rand.Rand
	hosts      []*host
	cumulative []float64
	data       []byte
	bytes      int64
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
	n := sort.SearchFloat64s(t.cumulative, t.Float64()*t.cumulative[len(t.cumulative)-1])
	h := t.hosts[n]
	if h.epoch == 0 || h.last.Index >= 300 {
		return h.begin(0)
	}
	units := 2 + t.IntN(8+64/(1+n/100))
	s := &h.last
	s.Index, s.FirstSeq, s.Count, s.Prev, s.Size = s.Index+1, s.NextSeq(), 3, s.Fingerprint, uint32(units*256)
	s.Fingerprint[s.Index%32]++
	t.bytes += int64(units * 64)
	return Record{Stream: h.stream, Epoch: h.epoch, Received: h.now, Share: chain.Share{SignedHeader: *s, Data: t.data[t.IntN(1<<19):][:units*64]}}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// play appends at a fixed rate, each commit taking all that is due. It reports
// how long the oldest record of a commit waited.
func (t *traffic) play(b *testing.B, s *Store) (records int) {
	var commits, waits []time.Duration
	var batch []Record
	for start := time.Now(); time.Since(start) < *benchFor; {
		oldest := start.Add(time.Duration(records) * time.Second / time.Duration(*benchRate))
		time.Sleep(time.Until(oldest.Add(2 * time.Millisecond)))
		due := min(int(time.Since(start).Seconds()*float64(*benchRate)), records+16_000)
		for batch = batch[:0]; records < due; records++ {
			batch = append(batch, t.next())
		}
		began := time.Now()
		must(b, s.Append(batch))
		commits, waits = append(commits, time.Since(began)), append(waits, time.Since(oldest))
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
	began = time.Now()
	for _, h := range t.hosts {
		outlines(b, s, h.stream, chain.Only(h.epoch))
	}
	b.ReportMetric(milliseconds(time.Since(began)), "all-outlines-ms")
}
