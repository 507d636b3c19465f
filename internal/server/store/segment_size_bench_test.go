package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// BenchmarkSegmentSize shows what smaller segments cost a reader. Its few hosts each write as those of the fleet do, for
// one chapter, and a segment lasts as long as one of the fleet's would.
func BenchmarkSegmentSize(b *testing.B) {
	const hosts, sharesPerSecond, seconds, bytesPerSecond = 10, 10, 255 * 60, 230e6
	for _, gibibytes := range []int{2, 16} {
		b.Run(fmt.Sprint(gibibytes, "GiB"), func(b *testing.B) {
			t, dir := newTraffic(hosts), b.TempDir()
			t.fleetSized = true
			options := sorting(2, nil)
			options.LogIdle = time.Nanosecond
			s := open(b, dir, options)
			lasts := int(float64(gibibytes<<30) / bytesPerSecond)
			records := make([]Record, hosts*sharesPerSecond*lasts)
			for range seconds / lasts {
				for i := range records {
					records[i] = t.next()
				}
				must(b, s.Append(records))
				settle(b, s)
			}
			must(b, s.Close())
			dropFromCache(b, filepath.Join(dir, segmentDir))
			s = open(b, dir, options)

			began := time.Now()
			for _, h := range t.hosts {
				must(b, s.Read(h.stream, chain.Range{First: 100, Last: 159}, chain.Everything, true, func(Block) error { return nil }))
			}
			b.ReportMetric(milliseconds(time.Since(began))/hosts, "cold-hour-ms")
			reportCPU(b, "1000-look-ups", func() {
				for i := range 1000 {
					_, _, err := s.parts(t.hosts[i%hosts].stream, chain.Only(250), chaptersStep)
					must(b, err)
				}
			})
		})
	}
}

func dropFromCache(b *testing.B, dir string) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	must(b, err)
	for _, path := range paths {
		f, err := os.Open(path)
		must(b, err)
		must(b, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(b, f.Close())
	}
}

// BenchmarkStretchesInLogs sums up each stream of a fleet that has some of it in each of eight logs.
func BenchmarkStretchesInLogs(b *testing.B) {
	t, s := newTraffic(40_000), open(b, b.TempDir(), Options{manual: true})
	t.fleetSized = true
	for range 8 {
		t.fill(b, s, 64<<20)
		must(b, s.turn())
	}
	for b.Loop() {
		_, err := s.Stretches(t.hosts[t.IntN(len(t.hosts))].stream)
		must(b, err)
	}
}
