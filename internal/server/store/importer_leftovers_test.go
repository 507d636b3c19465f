package store

import (
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
)

// killBeforeLogsGo returns the disk of a store that was killed between the renaming of a segment and the removal of its three logs.
func killBeforeLogsGo(t *testing.T) (*faultfs.FS, model) {
	for step := 1; ; step++ {
		disk, m := faultfs.New(), model{}
		s := open(t, "/store", sorting(3, disk))
		m.fillLogs(t, s, threeHosts(), 3)
		disk.Fail(faultfs.Fault{Step: step, Halt: true})
		if s.rewriteLogs(); disk.Failed() == "" {
			t.Fatal("no log is removed")
		}
		if strings.HasPrefix(disk.Failed(), "remove") {
			return disk.Kill(), m
		}
	}
}

func TestNoLaterStartWaitsForTheLogsThatACrashHasLeft(t *testing.T) {
	t.Parallel()
	disk, m := killBeforeLogsGo(t)
	for start := range 3 {
		isOpen := false
		watched := watchedDisk{FS: disk, hook: func(name string, _ bool, _ int64) error {
			if strings.HasSuffix(name, logExt) && !isOpen {
				t.Errorf("start %d uses %s", start, name)
			}
			return nil
		}}
		s := open(t, "/store", sorting(3, watched))
		isOpen = true
		if m.check(t, s); s.MayHoldMore() {
			t.Errorf("after start %d the server has to wait for them", start)
		}
		disk = disk.Kill()
	}

	s := open(t, "/store", sorting(3, disk))
	must(t, s.importer.retryKeptFiles())
	if logs, _ := disk.List("/store/log"); len(logs) != 1 {
		t.Errorf("the logs are %q", logs)
	}
	m.check(t, s)
}

func TestALogThatACrashHasLeftMakesUpForDamageToItsSegment(t *testing.T) {
	t.Parallel()
	disk, m := killBeforeLogsGo(t)
	s := open(t, "/store", sorting(3, disk))
	segments := s.view.Load().segments
	must(t, disk.Remove(s.path(segments[len(segments)-1])))
	must(t, s.checkFiles())
	must(t, s.tidySegments())
	must(t, s.importer.retryKeptFiles())
	m.check(t, s)
}

// An unremovingDisk leaves files as a kill would that came just before their removal.
type unremovingDisk struct{ durable.FS }

func (unremovingDisk) Remove(string) error { return nil }

// BenchmarkStartBesideLeftovers starts twice with five of the fleet's logs beside their segment. It needs 5 GB.
func BenchmarkStartBesideLeftovers(b *testing.B) {
	dir, t := b.TempDir(), newTraffic(*benchStreams)
	t.fleetSized = true
	t.hashed = true
	options := Options{FS: unremovingDisk{durable.OS}, manual: true, LogSize: 512 << 20, LogsAtOnce: 5}
	s := open(b, dir, options)
	for range options.LogsAtOnce {
		t.fill(b, s, options.LogSize)
		must(b, s.turn())
	}
	must(b, s.rewrite(s.view.Load().logs[:options.LogsAtOnce]))
	must(b, s.Close())
	options.FS = nil
	for _, metric := range []string{"first-start-s", "second-start-s"} {
		began := time.Now()
		s := open(b, dir, options)
		b.ReportMetric(time.Since(began).Seconds(), metric)
		must(b, s.Close())
	}
}
