package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/server/store/segment"
	"github.com/shardwitness/shardwitness/internal/server/store/wal"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

const (
	maxUnindexed = 256  // commits; beyond that Commit does the indexing itself
	worthWaking  = 1024 // entries; fewer are left for later, or to the next reader
	spareCommits = 4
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

	mu     sync.Mutex      // held to index
	recent []recentRecords // by the number of the stream
}

// recentRecords are what the indexer remembers of a stream from one log to the next.
type recentRecords struct {
	epoch uint32 // the highest; it saves a look at the stream itself
	inRun uint32 // how many the last run had; the next will have about as many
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
	x.recent = withLength(x.recent, s.streams.count()+1)

	log.mu.Lock()
	defer log.mu.Unlock()
	var parts [warmAtOnce]*logPart
	for entries := range slices.Chunk(c.entries, warmAtOnce) {
		for i := range entries {
			prefetch.Value(&x.recent[entries[i].Number])
			parts[i] = log.latestOf(entries[i].Number)
		}
		warm(parts[:len(entries)])
		for i := range entries {
			e := &entries[i]
			e.At.Offset += c.offset
			recent := &x.recent[e.Number]
			part := log.part(e.Number, segment.ChapterOf(e.Epoch))
			records := part.add(c.log, e, c.written, int(recent.inRun))
			recent.inRun = uint32(records)
			if e.Epoch > recent.epoch {
				recent.epoch = e.Epoch
				raise(&s.streams.numbered(e.Number).last, e.Epoch)
			}
		}
	}
}

// warm fetches what adding to some parts will change, one pointer further in each loop,
// so that the processor waits for them together and not in turn. Some may be nil.
func warm(parts []*logPart) {
	for _, p := range parts {
		if p != nil {
			prefetch.Value(p)
		}
	}
	for _, p := range parts {
		if p != nil {
			extents := p.pieces[len(p.pieces)-1].Extents
			prefetch.ToRead(extents[len(extents):min(len(extents)+1, cap(extents))])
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
