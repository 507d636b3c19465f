package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// Writes do not wait for the remote store.
//
// A host that has crashed offers its last batches again, however long it was off. The server must compare
// their signatures with the stored ones (R9), and no index has those. So the data folder keeps the last headers
// of each life that ends in a remote segment. They are only a copy: without them, the object is read.

// collectLastHeaders returns the fields of such a file. Blocks have the same offsets in a segment and in its copy.
func (s *Store) collectLastHeaders(f *file) (fields []byte, err error) {
	ends, err := s.endsOfLives(f)
	if err != nil {
		return nil, err
	}
	for _, at := range ends {
		fields, err = s.appendLastHeaders(fields, f, at, lastHeadersOfEach(len(ends)))
		if err != nil {
			return nil, err
		}
	}
	return fields, nil
}

// endsOfLives returns the indexes of a segment that reach into a life's last epochs.
func (s *Store) endsOfLives(f *file) (ends []frame.Extent, err error) {
	_, err = s.eachIndex(f, s.behindCommits(), func(x *segment.Index, at frame.Extent) error {
		if s.lastEpochs(x.Stream).Overlaps(new(x.Summary()).Bounds()) {
			ends = append(ends, at)
		}
		return s.sleep(0)
	})
	return ends, err
}

// lastHeadersOfEach returns about how many bytes are kept for each of so many lives.
func lastHeadersOfEach(lives int) int {
	return min(lastHeadersOfLife, lastHeadersOfSegment/max(1, lives))
}

// A headersCollector makes the fields of such a file from the blocks of an object, as that is being merged.
type headersCollector struct {
	store  *Store
	ofEach int
	fields []byte // of the streams that are done

	stream chain.Stream
	wanted chain.Range // its last epochs
	newest [][]byte    // the fields of its latest blocks,
	bytes  int         // and their size
}

func (s *Store) newHeadersCollector(old []*file) (*headersCollector, error) {
	lives := 0 // a life is counted for each segment that has some of its end, which only makes the file smaller
	for _, f := range old {
		ends, err := s.endsOfLives(f)
		if err != nil {
			return nil, err
		}
		lives += len(ends)
	}
	return &headersCollector{store: s, ofEach: lastHeadersOfEach(lives)}, nil
}

func (c *headersCollector) add(name chain.Stream, p *segment.Piece, parts [][]byte) {
	if name != c.stream {
		c.finish()
		c.stream, c.wanted = name, c.store.lastEpochs(name)
	}
	if !c.wanted.Has(p.Epoch) {
		return
	}
	block := slices.Concat(parts...)
	if !p.IsCheckpoint() {
		var err error
		if block, err = chain.RunWithoutData(block); err != nil {
			return // a reader then asks the remote store
		}
	}
	field := codec.Bytes(codec.I64(nil, p.Extents[0].Offset), block)
	c.newest = append(c.newest, field)
	c.bytes += len(field)
	for c.bytes-len(c.newest[0]) >= c.ofEach && len(c.newest) > 1 {
		c.bytes -= len(c.newest[0])
		c.newest = c.newest[1:]
	}
}

// finish ends the current stream, and returns all fields so far.
func (c *headersCollector) finish() []byte {
	for _, field := range c.newest {
		c.fields = append(c.fields, field...)
	}
	c.newest, c.bytes = nil, 0
	return c.fields
}

func (s *Store) lastEpochs(name chain.Stream) chain.Range {
	last := s.lastStored(name)
	return chain.Range{First: last - min(last, epochsWithHeaders), Last: last}
}

// appendLastHeaders goes backwards through an index, until it has added about so many bytes.
func (s *Store) appendLastHeaders(fields []byte, f *file, index frame.Extent, bytes int) ([]byte, error) {
	end := len(fields) + bytes
	err := s.layoutOf(f).EachIndex([]frame.Extent{index}, func(x *segment.Index, _ frame.Extent) error {
		d := decoder{store: s, stream: x.Stream, source: s.readBlock}
		wanted := intersect(s.lastEpochs(x.Stream), s.unexpired(x.Stream))
		for _, p := range slices.Backward(x.Pieces) {
			if !wanted.Has(p.Epoch) || len(fields) >= end {
				continue
			}
			block, err := d.block(&piece{Piece: p, file: f})
			if block != nil && !p.IsCheckpoint() {
				block, err = chain.RunWithoutData(block)
			}
			if err != nil {
				return err
			}
			if block != nil {
				fields = codec.Bytes(codec.I64(fields, p.Extents[0].Offset), block)
			}
		}
		return nil
	})
	return fields, err
}

// writeLastHeaders is for a remote segment that the caller has claimed.
func (s *Store) writeLastHeaders(f *file, fields []byte) error {
	if err := s.fs.MkdirAll(filepath.Join(s.dir, headersDir)); err != nil {
		return unlessFull(err)
	}
	encoded := append(frame.Begin(nil, f.id, frame.Headers), fields...)
	return unlessFull(durable.WriteFile(s.fs, s.pathOf(f, headersExt), frame.End(encoded, 0)))
}

// readLastHeaders returns those that are kept of a remote segment, by the offsets of their blocks.
func (s *Store) readLastHeaders(f *file) map[int64][]byte {
	encoded, err := durable.ReadFile(s.fs, s.pathOf(f, headersExt))
	if err != nil {
		return nil
	}
	blocks := map[int64][]byte{}
	r := frame.Fields(encoded, f.id, frame.Headers)
	for r.Err() == nil && r.Len() > 0 {
		offset := r.I64()
		blocks[offset] = r.Bytes(frame.MaxSize)
	}
	if r.Err() != nil {
		s.remove(s.pathOf(f, headersExt)) // so that it is made again
		return nil
	}
	return blocks
}

// useLastHeaders puts what the data folder has of some remote pieces in their place. They then have no data.
func (s *Store) useLastHeaders(pieces []piece) {
	kept := map[*file]map[int64][]byte{}
	for i, p := range pieces {
		if !isRemote(p) {
			continue
		}
		if _, isRead := kept[p.file]; !isRead {
			kept[p.file] = s.readLastHeaders(p.file)
		}
		if block := kept[p.file][p.Extents[0].Offset]; block != nil {
			pieces[i] = p.inMemory(p.Span, block)
		}
	}
}

// tendLastHeaders removes the files that a crash has left, and makes those that are missing from
// their objects: after a crash, a new data folder, or a release that did not keep them.
func (s *Store) tendLastHeaders() (failure error) {
	dir := filepath.Join(s.dir, headersDir)
	names, err := s.fs.List(dir)
	if unlessMissing(err) != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if f, _ := s.parseOwnName(strings.TrimSuffix(name, tmpExt)); f != nil && !s.view.Load().hasID(f.id) {
			failure = cmp.Or(failure, s.remove(filepath.Join(dir, name)))
		}
	}
	for _, f := range slices.Backward(s.view.Load().segments) {
		_, isThere := slices.BinarySearch(names, f.stem()+headersExt)
		if !f.remote || isThere || f.lacksObject() || s.Full() {
			continue
		}
		fields, err := s.collectLastHeaders(f) // without a claim, which would hold up expiry while the store is slow
		if err == nil {
			err = s.withClaim([]*file{f}, func() error { return s.writeLastHeaders(f, fields) })
		}
		err = unlessAway(unlessRetired(err))
		if err != nil && !errors.Is(err, errRefused) {
			return err // the others would fail alike
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}
