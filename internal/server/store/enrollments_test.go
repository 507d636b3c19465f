package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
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

// withIndexesOfTheFirstKind closes a store, gives its segments indexes that name no enrollments,
// and opens it again.
func withIndexesOfTheFirstKind(t *testing.T, s *Store) *Store {
	t.Helper()
	for _, f := range s.view.Load().segments {
		out, err := s.fs.Open(s.path(f), durable.Write)
		must(t, err)
		var cluster []byte
		_, err = s.eachIndex(f, s.unpaced(), func(x *segment.Index, _ frame.Extent) error {
			b := x.Stream.Append(frame.Begin(nil, f.id, frame.FirstIndex))
			b = codec.Uvarint(codec.I64(b, x.Written), len(x.Pieces))
			for _, p := range x.Pieces {
				b = p.Span.AppendLinked(codec.Varint(codec.Uvarint(b, p.Epoch), x.Written-p.Received))
				b = codec.U32(frame.AppendExtents(b, p.Extents), p.Sum)
			}
			cluster = append(cluster, frame.End(b, 0)...)
			return nil
		})
		must(t, err)
		clusters := []frame.Extent{{Offset: f.Size, Length: int64(len(cluster))}}
		directory := framed(f.id, frame.Directory, frame.AppendExtents(codec.I64(codec.I64(nil, f.Since), f.RemoteSize), clusters))
		trailer := framed(f.id, frame.Trailer, codec.I64(codec.I64(nil, clusters[0].End()), int64(len(directory))))
		used := int64(len(cluster) + len(directory) + len(trailer))
		_, err = out.WriteAt(slices.Concat(cluster, directory, make([]byte, frame.AlignUp(used)-used), trailer), f.Size)
		must(t, errors.Join(err, out.Close()))
	}
	must(t, s.Close())
	must(t, os.RemoveAll(filepath.Join(s.dir, catalogueDir)))
	s = open(t, s.dir, s.opts)
	must(t, s.verifySegments())
	return s
}

func TestIndexesOfTheFirstKindAreReadAndAMergeAddsTheirEnrollments(t *testing.T) {
	t.Parallel()
	s, h, m := open(t, t.TempDir(), Options{manual: true, FanIn: 2}), newHost(0), model{}
	for range 2 {
		records := h.epochs(2, 2)
		m.add(records...)
		must(t, s.Append(records))
		settle(t, s)
	}
	s = withIndexesOfTheFirstKind(t, s)
	namesEnrollment := func() bool {
		checkpoints, err := s.checkpointsIn(h.stream, chain.Everything)
		must(t, err)
		return checkpoints[0].Enrollment != nil
	}
	m.check(t, s)
	if s.Losses() > 0 || namesEnrollment() {
		t.Fatal("they are not read as what they are:", s.TakeLosses())
	}
	must(t, s.mergeSegments())
	m.check(t, s)
	if !namesEnrollment() {
		t.Fatal("the merged index names no enrollment")
	}
}
