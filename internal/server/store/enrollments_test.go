package store

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// An interruptingDisk does something once, just before one file is opened for reading.
type interruptingDisk struct {
	durable.FS
	path      string
	interrupt func() // nil once it has been called
}

func (d *interruptingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode == durable.Read && name == d.path && d.interrupt != nil {
		interrupt := d.interrupt
		d.interrupt = nil
		interrupt()
	}
	return d.FS.Open(name, mode)
}

func TestEnrollmentsAreReadFromALogThatIsRewrittenMeanwhile(t *testing.T) {
	t.Parallel()
	readers := map[string]func(*Store, chain.Stream) error{
		"for a write": func(s *Store, name chain.Stream) error {
			_, err := s.Enrollments(name)
			return err
		},
		"for a purge": func(s *Store, name chain.Stream) error { return s.examine(name, false) },
	}
	for purpose, read := range readers {
		t.Run(purpose, func(t *testing.T) {
			disk := &interruptingDisk{FS: durable.OS}
			s := open(t, t.TempDir(), Options{FS: disk, manual: true})
			h := newHost(0)
			records := h.epochs(2, 1)
			must(t, s.Append(records))
			disk.path = s.path(s.view.Load().logs[0])
			disk.interrupt = func() { settle(t, s) }

			must(t, read(s, h.stream))
			if disk.interrupt != nil {
				t.Fatal("the log was not rewritten during the read")
			}
			want := []trust.Digest{records[0].Checkpoint.Enrollment.Digest()}
			if got := s.enrollments.of(h.stream).digests; !slices.Equal(got, want) {
				t.Fatalf("the stream's enrollments are %x, want %x", got, want)
			}
		})
	}
}
