package store

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A lateStatDisk does something once, just before one file is looked up.
type lateStatDisk struct {
	durable.FS
	path   string
	before func()
}

func (d *lateStatDisk) Stat(name string) (durable.Info, error) {
	if before := d.before; before != nil && name == d.path {
		d.before = nil
		before()
	}
	return d.FS.Stat(name)
}

// The look at the files takes the view, and then looks each file up. One that is replaced in
// between is missing, but not lost. A reader that has looked up its parts before then must look again.
func TestAReaderMissesNothingOfAFileThatIsReplacedWhileItIsChecked(t *testing.T) {
	for _, kind := range []string{"log", "segment"} {
		t.Run(kind, func(t *testing.T) {
			disk := &lateStatDisk{FS: durable.OS}
			s, h := open(t, t.TempDir(), Options{FS: disk, manual: true, FanIn: 2}), newHost(0)
			const epochs = 300 // two chapters
			must(t, s.Append(h.epochs(200, 1)))
			settle(t, s)
			must(t, s.Append(h.epochs(epochs-200, 1)))
			disk.path = s.path(s.view.Load().logs[0])
			replace := func() { settle(t, s) }
			if kind == "segment" {
				settle(t, s)
				disk.path = s.path(s.view.Load().segments[1])
				replace = func() { must(t, s.mergeSegments()) }
			}

			read := 0
			must(t, s.Outlines(h.stream, chain.Everything, func(chain.Outline) error {
				if read++; read == 255 { // the caller is slow, and the background work goes on
					disk.before = replace
					must(t, s.checkFiles())
				}
				return nil
			}))
			if read != epochs {
				t.Errorf("%d of %d epochs were listed, with no error and %d losses", read, epochs, s.Losses())
			}
		})
	}
}
