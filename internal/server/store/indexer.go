package store

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/server/store/segment"
	"github.com/shardwitness/shardwitness/internal/server/store/wal"
)

const (
	maxUnindexed = 256  // commits; beyond that Commit does the indexing itself
	worthWaking  = 1024 // entries; fewer are left for later, or to the next reader
	spareCommits = 16

	// While an entry is indexed, the parts of a later one are fetched, and the extents of one halfway there.
	indexAhead = 16
)

// A commit is on the disk, and waits to be indexed.
type commit struct {
	log     *file
	written int64
	offset  int64 // in the log; those of the entries count from here
	entries []wal.Entry
}

// An indexer takes indexing off the path of a commit: with many streams it is
// mostly waiting for memory, and took longer than the write. Whoever reads an
// index calls catchUp first, so nothing that Commit has returned from is missed.
type indexer struct {
	queue, spare    chan *commit
	queued, indexed atomic.Uint64
	unannounced     int // entries since it was last woken; guarded by the log writer

	mu sync.Mutex // held to index
	// runs has, by stream, how many records its last run had. The next will have about as many.
	runs []uint8
}

// recycle keeps an indexed commit's memory. A sync.Pool would drop it at each
// collection, and the next groups would have to grow again while offers wait.
func (x *indexer) recycle(c *commit) {
	c.log = nil
	select {
	case x.spare <- c:
	default:
	}
}

func (x *indexer) newCommit() *commit {
	select {
	case c := <-x.spare:
		return c
	default:
		return new(commit)
	}
}

// enqueue is called by the holder of the log writer.
func (s *Store) enqueue(c *commit) {
	x := &s.indexer
	if len(x.queue) == cap(x.queue) {
		s.catchUp()
	}
	x.unannounced += len(c.entries)
	x.queue <- c
	x.queued.Add(1)
	if x.unannounced >= worthWaking || len(x.queue) >= cap(x.queue)/2 {
		x.unannounced = 0
		wake(s.committed)
	}
}

// catchUp returns once every commit that was made before the call is indexed.
func (s *Store) catchUp() {
	x := &s.indexer
	for target := x.queued.Load(); x.indexed.Load() < target; {
		x.mu.Lock()
		if x.indexed.Load() < target {
			c := <-x.queue
			s.index(c)
			x.recycle(c)
			x.indexed.Add(1)
		}
		x.mu.Unlock()
	}
}

func (s *Store) index(c *commit) {
	x, log := &s.indexer, c.log.log
	s.numberStreams(c.entries)
	x.runs = withLength(x.runs, s.streams.count()+1)

	log.mu.Lock()
	defer log.mu.Unlock()
	for i := -indexAhead; i < len(c.entries); i++ {
		if later := i + indexAhead; later < len(c.entries) {
			log.fetchPart(c.entries[later].Number)
		}
		if next := i + indexAhead/2; 0 <= next && next < len(c.entries) {
			log.fetchExtents(c.entries[next].Number)
		}
		if i < 0 {
			continue
		}
		e := &c.entries[i]
		e.At.Offset += c.offset
		part := log.part(e.Number, segment.ChapterOf(e.Epoch))
		records := part.add(c.log, e, c.written, int(x.runs[e.Number]))
		x.runs[e.Number] = uint8(min(records, math.MaxUint8))
		if records == 1 { // any other has the epoch of the one before
			raise(&s.streams.numbered(e.Number).last, e.Epoch)
		}
	}
}

// numberStreams gives each entry the number of its stream.
func (s *Store) numberStreams(entries []wal.Entry) {
	for i := range entries {
		if e := &entries[i]; e.Number == 0 {
			e.Number = s.streams.ensure(e.Stream).number
			e.Hint.Set(e.Number)
		}
	}
}

// withLength returns a list with zeros added up to a length.
func withLength[T any](list []T, length int) []T {
	if length <= len(list) {
		return list
	}
	return slices.Grow(list, length-len(list))[:length]
}
