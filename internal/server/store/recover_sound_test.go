package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

func TestAStartTakesNoMemoryForAWholeLogThatIsSound(t *testing.T) {
	t.Parallel()
	disk := faultfs.New()
	s, m, h := open(t, "/store", Options{FS: disk, manual: true}), model{}, newHost(0)
	for range 2 {
		must(t, s.turn())
		for s.writer.file.log.size.Load() < 2*scanWindow {
			records := append(h.epochs(1, 30), h.share(chain.MaxBatch/disperse.Unit))
			must(t, s.Append(records))
			m.add(records...)
		}
	}
	disk = disk.Kill()
	s = open(t, "/store", Options{FS: disk, manual: true})
	if len(s.scratch.spare) > 0 {
		t.Error("it has read a log whole")
	}
	m.check(t, s)
	m.check(t, open(t, "/store", Options{FS: disk.Crash(faultfs.LoseAll, 1), manual: true}))
}

// BenchmarkStartAfterAKill starts with full logs and most of another. One full log has no index, and several have theirs.
func BenchmarkStartAfterAKill(b *testing.B) {
	for _, full := range []int{1, 7} {
		b.Run(fmt.Sprint(full), func(b *testing.B) {
			dir, t := b.TempDir(), newTraffic(*benchStreams)
			t.fleetSized = true
			t.hashed = true
			options := Options{manual: true, LogSize: 512 << 20, LogsAtOnce: 5}
			s := open(b, dir, options)
			for range full {
				t.fill(b, s, options.LogSize)
				must(b, s.turn())
			}
			t.fill(b, s, options.LogSize*3/4)
			must(b, s.Close())
			indexes, _ := filepath.Glob(filepath.Join(dir, logDir, "*"+logIndexExt))
			if full > 1 {
				indexes = indexes[full:]
			}
			for _, index := range indexes {
				must(b, os.Remove(index))
			}
			began, cpu := time.Now(), cpuTime()
			open(b, dir, options)
			b.ReportMetric(time.Since(began).Seconds(), "start-s")
			b.ReportMetric((cpuTime() - cpu).Seconds(), "cpu-s")
		})
	}
}
