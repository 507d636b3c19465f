package store

import (
	"os"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// What has been found held may be gone again before the comparison ends, and the kept file is then the only copy.
func TestAKeptFileStaysIfTheStoreLosesSomethingWhileItIsCompared(t *testing.T) {
	t.Parallel()
	for lostAtRead := 1; ; lostAtRead++ {
		dir, m := t.TempDir(), model{}
		s := open(t, dir, Options{manual: true, FanIn: 2})
		for _, h := range threeHosts() {
			records := h.epochs(1, 2)
			must(t, s.Append(records))
			m.add(records...)
		}
		settle(t, s)
		old := s.view.Load().segments[0]
		bytes, err := os.ReadFile(s.path(old))
		must(t, err)
		must(t, s.merge([]*file{old}, s.unpaced()))
		must(t, s.Close())
		must(t, os.WriteFile(s.path(old), bytes, 0o600))

		var replacement *file
		reads := 0
		disk := watchedDisk{FS: durable.OS, hook: func(name string, isWrite bool, _ int64) error {
			if replacement != nil && strings.Contains(name, replacement.stem()) && !isWrite {
				if reads++; reads == lostAtRead {
					s.loseFile(replacement)
				}
			}
			return nil
		}}
		s = open(t, dir, Options{FS: disk, manual: true})
		replacement = s.view.Load().segments[0]
		must(t, s.importer.retryKeptFiles())
		if reads < lostAtRead {
			return
		}
		must(t, s.importer.retryKeptFiles())
		m.check(t, s)
		must(t, s.Close())
	}
}
