package store

import (
	"bytes"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func blocksOf(t testing.TB, read func(each func(Block) error) error) (blocks []Block) {
	t.Helper()
	must(t, read(func(b Block) error {
		b.Bytes = bytes.Clone(b.Bytes)
		b.Buffer = 0
		blocks = append(blocks, b)
		return nil
	}))
	return blocks
}

func blocksAlone(t testing.TB, s *Store, w Want) []Block {
	t.Helper()
	return blocksOf(t, func(each func(Block) error) error { return s.Read(w.Stream, w.Epochs, w.Indexes, w.Data, each) })
}

// newCollector returns a reader that keeps each want's blocks by its tag.
func newCollector(t testing.TB, s *Store, limit int64) (*ManyReader, map[int][]Block) {
	got := map[int][]Block{}
	visit := func(want Want, read func(each func(Block) error) error) error {
		if _, twice := got[want.Tag]; twice {
			t.Fatalf("want %d was read twice", want.Tag)
		}
		got[want.Tag] = blocksOf(t, read)
		return nil
	}
	return &ManyReader{Store: s, Limit: limit, Visit: visit}, got
}

func allOf(h *host, tag int) Want {
	return Want{Stream: h.stream, Epochs: chain.Everything, Indexes: chain.Everything, Data: true, Tag: tag}
}

func tagsOf(wants []Want) (tags []int) {
	for _, want := range wants {
		tags = append(tags, want.Tag)
	}
	slices.Sort(tags)
	return tags
}

func TestManyStreamsAreReadAsEachIsAlone(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), Options{manual: true})
	var hosts []*host
	for n := range 40 {
		hosts = append(hosts, newHost(n))
	}
	// Each has a part in two segments and in a log. Some have copies, and some have rivals.
	for round := range 3 {
		for n, h := range hosts {
			records := h.epochs(2, 3)
			if n%5 == 0 {
				records = append(records, records[2])
			}
			if n%7 == 0 {
				thief := *h
				records = append(records, thief.share(8), h.share(8))
			}
			must(t, s.Append(records))
		}
		if round < 2 {
			settle(t, s)
		}
	}
	must(t, s.AddCuts(cutOf(hosts[3], 4, 0)))

	var wants []Want
	for _, h := range slices.Backward(append(hosts, newHost(99))) {
		wants = append(wants,
			allOf(h, len(wants)),
			Want{Stream: h.stream, Epochs: chain.Range{First: 2, Last: 5}, Indexes: chain.Only(4), Tag: len(wants) + 1},
			Want{Stream: h.stream, Epochs: chain.Only(6), Indexes: chain.Only(0), Tag: len(wants) + 2})
	}
	reader, got := newCollector(t, s, 1<<20)
	must(t, reader.Local(wants))
	if len(got) != len(wants) || len(reader.Left)+len(reader.Remote) > 0 {
		t.Fatalf("%d of %d were read, and %d left", len(got), len(wants), len(reader.Left))
	}
	for _, want := range wants {
		if alone := blocksAlone(t, s, want); !reflect.DeepEqual(got[want.Tag], alone) {
			t.Errorf("%+v: %d blocks among others, and %d alone", want, len(got[want.Tag]), len(alone))
		}
	}
}

// A meteredDisk counts the reads of files, and their bytes.
type meteredDisk struct {
	durable.FS
	reads, bytes atomic.Int64
	beforeRead   func() error // may be nil
}

type meteredFile struct {
	durable.File
	disk *meteredDisk
}

func (d *meteredDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || mode != durable.Read {
		return f, err
	}
	return meteredFile{f, d}, nil
}

func (f meteredFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.disk.beforeRead != nil {
		if err := f.disk.beforeRead(); err != nil {
			return 0, err
		}
	}
	f.disk.reads.Add(1)
	f.disk.bytes.Add(int64(len(b)))
	return f.File.ReadAt(b, offset)
}

func TestNeighboursShareTheirReadsAndALargeStreamIsLeftUnread(t *testing.T) {
	t.Parallel()
	const hosts, swollen = 400, 123
	disk := &meteredDisk{FS: durable.OS}
	s := open(t, t.TempDir(), Options{FS: disk, manual: true})
	var wants []Want
	var records []Record
	for n := range hosts {
		h := newHost(n)
		records = append(records, h.epochs(1, 2)...)
		for i := 0; n == swollen && i < 64; i++ {
			records = append(records, h.share(4096))
		}
		wants = append(wants, allOf(h, n))
	}
	must(t, s.Append(records))
	settle(t, s)

	disk.reads.Store(0)
	disk.bytes.Store(0)
	reader, got := newCollector(t, s, 256<<10)
	must(t, reader.Local(wants))
	if len(got) != hosts-1 || !slices.Equal(tagsOf(reader.Left), []int{swollen}) {
		t.Fatalf("%d were read, and %v left", len(got), tagsOf(reader.Left))
	}
	// Each stream's index is one read, which the page cache serves.
	if reads := disk.reads.Load(); reads > hosts+20 {
		t.Errorf("%d reads for %d streams", reads, hosts)
	}
	if read := disk.bytes.Load(); read > s.Stats().FreshBytes/2 {
		t.Errorf("%d bytes were read of %d, most of which are the large stream's", read, s.Stats().FreshBytes)
	}
}

func TestManyStreamsAreReadWhileTheirLogIsReplaced(t *testing.T) {
	t.Parallel()
	disk := &meteredDisk{FS: durable.OS}
	s := open(t, t.TempDir(), Options{FS: disk, manual: true})
	var wants []Want
	for n := range 5 {
		h := newHost(n)
		must(t, s.Append(h.epochs(1, 2)))
		wants = append(wants, allOf(h, n))
	}
	disk.beforeRead = func() error {
		disk.beforeRead = nil
		settle(t, s)
		return os.ErrNotExist
	}
	reader, got := newCollector(t, s, 1<<20)
	must(t, reader.Local(wants))
	for _, want := range wants {
		if !reflect.DeepEqual(got[want.Tag], blocksAlone(t, s, want)) {
			t.Errorf("%v: %d blocks, and %v are left", want.Stream, len(got[want.Tag]), tagsOf(reader.Left))
		}
	}
}
