package store

import (
	"flag"
	"os"
	"testing"
)

var writeReleased = flag.String("write-released", "", "write a store for testdata/released into this folder")

// releasedLogs is what each store in testdata/released was given: one log after another.
func releasedLogs() (logs [][]Record) {
	hosts := []*host{newHost(0), newHost(3)}
	for i := range 4 {
		var records []Record
		for _, h := range hosts {
			if i%3 == 0 {
				records = append(records, h.begin(0))
			}
			records = append(records, h.share(1), h.share(3))
		}
		logs = append(logs, records)
	}
	return logs
}

// writeAsThisRelease leaves a merged segment, a fresh one, and a log.
func writeAsThisRelease(t *testing.T, dir string) {
	s := open(t, dir, Options{manual: true, FanIn: 2})
	for _, records := range releasedLogs() {
		settle(t, s)
		must(t, s.mergeSegments())
		must(t, s.Append(records))
	}
	must(t, s.Close())
}

func TestTheStoresOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	if *writeReleased != "" {
		writeAsThisRelease(t, *writeReleased)
		return
	}
	m := model{}
	for _, records := range releasedLogs() {
		m.add(records...)
	}
	for _, release := range []string{"e74b3cf8", "73d2b7d9"} {
		t.Run(release, func(t *testing.T) {
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS("testdata/released/"+release)))
			s := open(t, dir, Options{manual: true})
			if stats := s.Stats(); stats.MergedBytes == 0 || stats.FreshBytes == 0 || stats.Backlog == 0 {
				t.Fatalf("it lacks a kind of file: %+v", stats)
			}
			m.check(t, s)
			settle(t, s)
			must(t, s.merge(s.view.Load().segments[:3], s.unpaced()))
			m.check(t, s)
			if damaged := s.Stats().Damaged; damaged > 0 {
				t.Errorf("%d files count as damaged", damaged)
			}
		})
	}
}
