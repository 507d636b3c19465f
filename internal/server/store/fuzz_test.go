package store

import (
	"log/slog"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
	"github.com/shardwitness/shardwitness/internal/server/store/wal"
)

// bare returns a store with no files and no catalogue: enough for a decoder.
func bare(disk durable.FS) *Store {
	s := &Store{fs: disk, dir: "/", opts: Options{Now: at(today), Logger: slog.New(slog.DiscardHandler)}}
	s.view.Store(newView(nil, nil, 0))
	return s
}

func framed(id uint64, kind byte, fields []byte) []byte {
	return frame.End(append(frame.Begin(nil, id, kind), fields...), 0)
}

// FuzzLog checks that whatever a scan indexes can then be read.
func FuzzLog(f *testing.F) {
	const id = 1 << 63
	f.Add(wal.GroupOf(newHost(0).epochs(1, 2)).Encode(id, 0))
	// An index takes one slab of each kind for its first record.
	const firstSlabs = uint64(partsOfSlab*partMemory + extentsOfSlab*extentMemory)
	fuzz.Limit{Fixed: 32<<10 + firstSlabs}.Run(f, func(t *testing.T, b []byte) {
		s, log := bare(nil), &file{id: id, log: newLogIndex()}
		s.scanLog(log, b)
		d := decoder{store: s, source: func(_ *file, e frame.Extent) ([]byte, error) { return e.Within(b, 0), nil }}
		for _, x := range s.indexesOf(log) {
			for i := range x.Pieces {
				if block, err := d.block(&piece{Piece: x.Pieces[i], file: log}); block == nil || err != nil {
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
		s, f := bare(faultfs.New()), &file{id: id}
		must(t, s.fs.MkdirAll("/"+segmentDir))
		must(t, durable.WriteFile(s.fs, s.path(f), b))
		_, err := s.eachIndex(f, s.unpaced(), func(x *segment.Index, at frame.Extent) error {
			if at.End() > int64(len(b)) || x.Stream == (chain.Stream{}) {
				t.Fatal("an index from nowhere:", at)
			}
			return nil
		})
		must(t, err)
	})
}
