package store

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// bare returns a store with no files and no catalogue: enough for a decoder.
func bare(disk durable.FS) *Store {
	s := &Store{fs: disk, dir: "/", opts: Options{Now: at(today), Logger: slog.New(slog.DiscardHandler)}}
	s.view.Store(newView(nil, nil, 0))
	return s
}

func framed(id uint64, kind byte, fields []byte) []byte {
	return endFrame(append(beginFrame(nil, id, kind), fields...), 0)
}

// FuzzFields gives every decoder of a frame or a row bytes that have passed
// their checksum.
func FuzzFields(f *testing.F) {
	h, file := newHost(0), bare(nil).newFile(1, 1, 0)
	records := h.epochs(1, 1)
	x := index{h.stream, 5, []piece{{epoch: 1, span: spanOf(records[1]), extents: []extent{{1, 2}}}}}
	m := summarize(x.pieces, 5)
	f.Add(appendRecord(nil, 1, &records[0])[frameHeader+1:])
	f.Add(appendRecord(nil, 1, &records[1])[frameHeader+1:])
	f.Add(x.appendFrame(nil, 1)[frameHeader+1:])
	f.Add(appendRow(nil, &m, extent{1, 2}))
	var held chain.Holdings
	held.Add(1, &x.pieces[0].span)
	f.Add(savedStream{holdings: &held}.append(nil))
	f.Add(file.appendSaved(nil))
	fuzz.Run(f, func(t *testing.T, b []byte) {
		for _, kind := range []byte{kindCheckpoint, kindShare} {
			if r, err := parseRecord(kind, b); err == nil && !bytes.Equal(appendRecord(nil, 1, &r), framed(1, kind, b)) {
				t.Fatal("a record has two encodings")
			}
		}
		frame := framed(file.id, kindIndex, b)
		if x, err := parseIndex(frame, file); err == nil {
			m := summarize(x.pieces, x.written)
			if m.bounds(); !bytes.Equal(x.appendFrame(nil, file.id), frame) {
				t.Fatal("an index has two encodings")
			}
		}
		r := codec.NewReader(b)
		if p := readRow(r, 7); r.Err() == nil && !epochsOf(7).Has(p.bounds().Last) {
			t.Fatal("a row reaches out of its chapter")
		}
		readSavedSegment(codec.NewReader(b))
		r = codec.NewReader(b)
		if saved := readSavedStream(r); r.Done() == nil {
			saved.holdings.Add(1, &x.pieces[0].span)
			saved.holdings.Stretches()
		}
	})
}

// FuzzLog checks that whatever a scan indexes can then be read.
func FuzzLog(f *testing.F) {
	const id = 1 << 63
	f.Add(groupOf(newHost(0).epochs(1, 2)).encode(id, 0))
	fuzz.Run(f, func(t *testing.T, b []byte) {
		s, log := bare(nil), &file{id: id, log: newLogIndex()}
		s.scanLog(log, b)
		d := decoder{store: s, source: func(_ *file, e extent) ([]byte, error) { return e.within(b, 0), nil }}
		for _, x := range s.indexesOf(log) {
			for i := range x.pieces {
				if block, err := d.block(&x.pieces[i]); block == nil || err != nil {
					t.Fatal("an indexed piece cannot be read:", err)
				}
			}
		}
	})
}

// FuzzSegment walks the trailer, the directory and the indexes, or salvages them.
func FuzzSegment(f *testing.F) {
	disk, h := faultfs.New(), newHost(0)
	s := open(f, "/", Options{FS: disk, manual: true})
	must(f, s.Append([]Record{h.begin(0), h.share(1)}))
	settle(f, s)
	sound := s.view.Load().segments[0]
	b, err := durable.ReadFile(disk, s.path(sound))
	must(f, err)
	f.Add(sound.id, b)
	// A segment without a trailer is searched through a window of 1 MiB.
	fuzz.Limit{Fixed: 2 << 20}.Run(f, func(t *testing.T, id uint64, b []byte) {
		s, segment := bare(faultfs.New()), &file{id: id}
		must(t, s.fs.MkdirAll("/"+segmentDir))
		must(t, durable.WriteFile(s.fs, s.path(segment), b))
		_, err := s.eachIndex(segment, s.unpaced(), func(x *index, at extent) error {
			if at.end() > int64(len(b)) || x.stream == (chain.Stream{}) {
				t.Fatal("an index from nowhere:", at)
			}
			return nil
		})
		must(t, err)
	})
}
