package store

import (
	"strings"
	"testing"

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
