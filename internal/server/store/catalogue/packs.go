package catalogue

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// A large fleet makes a fresh segment every two seconds, with a row for each host, and merges it a minute or two later. To write,
// compact and delete a key for each of those rows would cost as much as rewriting the log. So the rows of a fresh segment
// are one value, a pack, and are searched in memory. A fresh segment for whose pack there is no room gets keys like any other.

const (
	packsInCache = 2   // the packs may take so many times the memory of the cache
	mostPacks    = 256 // since a look-up searches each
)

// A pack has all rows of one fresh segment, in the order of their keys. It never changes.
type pack struct {
	id     uint64
	rows   []byte  // each has its key without the id, and its value
	starts []int32 // of those
}

func appendPackedRow(rows, key, value []byte) []byte {
	return codec.Bytes(codec.Bytes(rows, key), value)
}

func readPackedRow(r *codec.Reader) (key, value []byte) {
	return r.Bytes(frame.MaxSize), r.Bytes(frame.MaxSize)
}

// newPack keeps rows. It has room for about so many.
func newPack(id uint64, rows []byte, count int) (*pack, error) {
	p := &pack{id: id, rows: rows, starts: make([]int32, 0, count)}
	r := codec.NewReader(rows)
	for r.Len() > 0 {
		p.starts = append(p.starts, int32(len(rows)-r.Len()))
		if key, _ := readPackedRow(r); len(key) < chapterSize {
			r.Fail()
		}
	}
	return p, r.Err()
}

func (p *pack) row(i int) (key, value []byte) {
	return readPackedRow(codec.NewReader(p.rows[p.starts[i]:]))
}

func (p *pack) memory() int64 { return int64(cap(p.rows) + 4*cap(p.starts)) }

// search returns the first row whose key is at least the given one. It begins at a guess, and takes steps that double.
func (p *pack) search(key []byte, guess int) int {
	isReached := func(i int) bool {
		found, _ := p.row(i)
		return bytes.Compare(found, key) >= 0
	}
	low, high := min(guess, len(p.starts)), min(guess, len(p.starts))
	for step := 1; low > 0 && isReached(low-1); step *= 2 {
		low, high = max(0, low-step), low-1
	}
	for step := 1; high < len(p.starts) && !isReached(high); step *= 2 {
		low, high = high+1, min(high+step, len(p.starts))
	}
	return low + sort.Search(high-low, func(i int) bool { return isReached(low + i) })
}

// scan calls each for the rows from first on whose keys are below upper, until it returns false.
func (p *pack) scan(first int, upper []byte, each rowVisitor) error {
	var value codec.Reader
	for i := first; i < len(p.starts); i++ {
		key, encoded := p.row(i)
		if bytes.Compare(key, upper) >= 0 {
			break
		}
		value = *codec.NewReader(encoded)
		chapter := codec.NewReader(key[len(key)-chapterSize:]).U32()
		if more := each(chapter, p.id, &value); !more || value.Err() != nil {
			break
		}
	}
	return value.Err()
}

// A packSet has in memory exactly the packs that Pebble has.
type packSet struct {
	changing sync.Mutex
	list     atomic.Pointer[[]*pack] // it is replaced, and never changed
}

func (s *packSet) all() []*pack {
	if list := s.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (s *packSet) has(id uint64) bool {
	return slices.ContainsFunc(s.all(), func(p *pack) bool { return p.id == id })
}

// add reports whether there was room. A segment that has a pack always gets its new one, so that it never has an old one beside keys.
func (s *packSet) add(p *pack, room int64) bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	others := s.without(p.id)
	memory := p.memory()
	for _, other := range others {
		memory += other.memory()
	}
	if !s.has(p.id) && (memory > room || len(others) >= mostPacks) {
		return false
	}
	s.list.Store(new(append(others, p)))
	return true
}

// remove reports whether a segment had a pack.
func (s *packSet) remove(id uint64) bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	had := s.has(id)
	s.list.Store(new(s.without(id)))
	return had
}

func (s *packSet) without(id uint64) []*pack {
	return slices.DeleteFunc(slices.Clone(s.all()), func(p *pack) bool { return p.id == id })
}

// writeFreshRows writes all rows of a fresh segment: as a pack if there is room, and otherwise with a key for each.
func (c *Catalogue) writeFreshRows(p *pack) error {
	if c.packs.add(p, packsInCache*c.cache) {
		return errors.Join(c.db.Set(packsMarkKey(), nil, pebble.NoSync), c.db.Set(packKey(p.id), p.rows, pebble.NoSync))
	}
	batch := c.db.NewBatch()
	defer batch.Close()
	var key []byte
	for i := range p.starts {
		prefix, value := p.row(i)
		key = codec.U64(append(key[:0], prefix...), p.id)
		if err := errors.Join(batch.Set(key, value, nil), commitIfLarge(batch)); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// loadPacks reads those of the segments that count. Any other was left by a crash, and would take room for good.
func (c *Catalogue) loadPacks(counted map[uint64]*Segment) error {
	var packs []*pack
	var failure error
	err := c.scanAll(keyPack, func(key, value *codec.Reader) {
		id := key.U64()
		if counted[id] == nil {
			failure = errors.Join(failure, c.db.Delete(packKey(id), pebble.NoSync))
			return
		}
		p, err := newPack(id, slices.Clone(value.Rest()), 0)
		failure = errors.Join(failure, err)
		packs = append(packs, p)
	})
	c.packs.list.Store(&packs)
	return errors.Join(err, failure)
}
