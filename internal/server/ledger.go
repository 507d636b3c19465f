package server

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// The ledger knows which positions are taken. It keeps the epochs that are in
// use in memory, together with their records that are still on the way to the
// disk, and asks the store about all others.
type ledger struct {
	stopwatch
	store     *store.Store
	committer *committer
	now       func() int64

	mu      sync.RWMutex
	streams map[chain.Stream]*stream // only those with a verified checkpoint

	census census
}

type stream struct {
	*ledger
	id       chain.Stream
	hint     store.Hint
	verified atomic.Pointer[chain.Checkpoint] // saves most signature checks of the next

	mu        gate.Lock // held while a commit is waited for, if an answer has to be read from the disk
	last      uint32    // the highest epoch held
	epochs    map[uint32]*epoch
	past      past
	account   lifeAccount
	worked    atomic.Int64 // see spent
	fragments atomic.Int64 // spans that were begun apart from the others, since the start
}

// spent notes work that was done on the stream, beyond what every offer costs. It is
// not the stream's to pay: whoever holds the lock and asked for it is charged by how
// much work has grown meanwhile.
func (s *stream) spent(work budget.Work) { s.worked.Add(int64(work)) }

// lookUpWork returns what it takes to find one of the stream's epochs on the disk. The
// store reads an index for that, which a thief can make long with fragments.
func (s *stream) lookUpWork() budget.Work {
	return lookUp + fragmentWork*budget.Work(min(s.fragments.Load(), mostFragments))
}

// lookUpWork is the same for a stream of which nothing may be held.
func (l *ledger) lookUpWork(id chain.Stream) budget.Work {
	if s := l.find(id); s != nil {
		return s.lookUpWork()
	}
	return lookUp
}

func (s *stream) work() budget.Work { return budget.Work(s.worked.Load()) }

// An epoch is guarded by its stream's lock.
type epoch struct {
	outline chain.Outline
	span    [1]chain.Span // where the outline's usually only span lives
	prints  prints        // of all that was written since it was loaded, and of what had to be read back
	bytes   int           // of ciphertext
	weighed scale         // how much of what was stored before it was loaded is in bytes
	group   uint64        // the commit that its newest record is in
	used    time.Duration
	dropped atomic.Bool
}

// A scale is how well an epoch's size is known. Each step costs more to read.
type scale uint8

const (
	exactly scale = iota
	notYet
	atMost
)

func newEpoch(number uint32) *epoch {
	e := new(epoch)
	e.outline = chain.Outline{Epoch: number, Spans: e.span[:0]}
	return e
}

var errEnough = errors.New("enough")

func newLedger(s *store.Store, c *committer, now func() int64) *ledger {
	l := &ledger{stopwatch: c.stopwatch, store: s, committer: c, now: now, streams: map[chain.Stream]*stream{}}
	return l
}

// stream returns the entry of a stream that is known to exist.
func (l *ledger) stream(id chain.Stream) *stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.streams[id] == nil {
		l.streams[id] = &stream{ledger: l, id: id, last: l.store.Last(id), epochs: map[uint32]*epoch{}}
	}
	return l.streams[id]
}

// find returns nil for a stream of which nothing is held, so that made-up names
// take no memory.
func (l *ledger) find(id chain.Stream) *stream {
	l.mu.RLock()
	s := l.streams[id]
	l.mu.RUnlock()
	if s == nil && l.store.Last(id) > 0 {
		return l.stream(id)
	}
	return s
}

func (l *ledger) all() []*stream {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Collect(maps.Values(l.streams))
}

func (l *ledger) count() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return len(l.streams)
}

func cloneOutline(o chain.Outline) chain.Outline {
	o.Spans = slices.Clone(o.Spans)
	return o
}

// before returns the nearest epoch held below number, or nil.
func (s *stream) before(number uint32) (*epoch, error) {
	if e := s.epochs[number-1]; e != nil && len(e.outline.Spans) > 0 {
		return e, nil
	}
	nearest, err := s.store.Before(s.id, number)
	for n, e := range s.epochs {
		if nearest < n && n < number && len(e.outline.Spans) > 0 {
			nearest = n
		}
	}
	if nearest == 0 || err != nil {
		return nil, err
	}
	return s.peek(nearest)
}

// after returns the nearest epoch held above number, or nil.
func (s *stream) after(number uint32) (*epoch, error) {
	if number >= s.last {
		return nil, nil
	}
	if e := s.epochs[number+1]; e != nil && len(e.outline.Spans) > 0 {
		return e, nil
	}
	nearest := s.last
	err := s.store.Outlines(s.id, chain.Range{First: number + 1, Last: s.last}, func(o chain.Outline) error {
		nearest = o.Epoch
		return errEnough
	})
	if err != nil && !errors.Is(err, errEnough) {
		return nil, err
	}
	for n, e := range s.epochs {
		if number < n && n < nearest && len(e.outline.Spans) > 0 {
			nearest = n
		}
	}
	return s.load(nearest)
}

// holds reports whether e has this very checkpoint or batch.
func (s *stream) holds(e *epoch, checkpoint chain.Hash, index uint32, hash chain.Hash) (bool, error) {
	if !e.outline.Holds(checkpoint, index) {
		return false, nil
	}
	if e.remembers(checkpoint, index, hash) {
		return true, nil
	}
	_, known := e.prints.recall(index, hash)
	if index == 0 || known >= e.candidates(index) {
		return false, nil
	}
	err := s.readHeaders(e, chain.Only(index), func(h *chain.SignedHeader) { e.prints.remember(h.Index, h.Fingerprint) })
	found, _ := e.prints.recall(index, hash)
	return found, err
}

// remembers is holds without the disk, so it may fail to find what is held.
func (e *epoch) remembers(checkpoint chain.Hash, index uint32, hash chain.Hash) bool {
	if !e.outline.Holds(checkpoint, index) {
		return false
	}
	if index == 0 {
		return hash == checkpoint
	}
	endsSpan := slices.ContainsFunc(e.outline.Spans, func(s chain.Span) bool { return s.Indexes.Last == index && s.Tip == hash })
	found, _ := e.prints.recall(index, hash)
	return endsSpan || found
}

// candidates returns how many things e has at index.
func (e *epoch) candidates(index uint32) (n int) {
	for i := range e.outline.Spans {
		if e.outline.Spans[i].Indexes.Has(index) {
			n++
		}
	}
	return n
}

// fits reports whether e has room for so much more ciphertext. What is on the
// disk counts too, or a thief could swell an epoch by letting it go idle.
func (s *stream) fits(e *epoch, size int) (bool, error) {
	if e.weighed == notYet {
		stored, err := s.store.Size(s.id, e.outline.Epoch)
		if err != nil {
			return false, err
		}
		e.bytes, e.weighed = e.bytes+disperse.Needed*int(stored), atMost
	}
	if e.weighed == atMost && e.bytes+size > chain.MaxEpochBytes {
		if err := s.committer.wait(e.group); err != nil {
			return false, err
		}
		bytes, seen := 0, map[chain.Hash]bool{}
		err := s.readHeaders(e, chain.Everything, func(h *chain.SignedHeader) {
			if !seen[h.Fingerprint] {
				bytes, seen[h.Fingerprint] = bytes+int(h.Size), true
			}
		})
		if err != nil {
			return false, err
		}
		e.bytes, e.weighed = bytes, exactly
	}
	return e.bytes+size <= chain.MaxEpochBytes, nil
}

// readHeaders passes on e's stored headers at and around the given indexes.
func (s *stream) readHeaders(e *epoch, indexes chain.Range, each func(*chain.SignedHeader)) error {
	var shares []chain.Share
	s.spent(s.lookUpWork())
	return s.store.Read(s.id, chain.Only(e.outline.Epoch), indexes, false, func(b store.Block) (err error) {
		if b.Checkpoint {
			return nil
		}
		shares, err = chain.ParseRun(shares[:0], b.Bytes)
		for i := range shares {
			s.spent(answerCost + budget.Work(shares[i].Size/disperse.Needed)) // the store reads the data too
			each(&shares[i].SignedHeader)
		}
		return err
	})
}

// readCheckpoint returns one of e's checkpoints, or nil if the disk has lost it.
func (s *stream) readCheckpoint(e *epoch, hash chain.Hash) (found *chain.Checkpoint, err error) {
	// A liar can ask for this again and again, and the stream's writes wait meanwhile.
	if newest := s.verified.Load(); newest != nil && newest.Hash() == hash {
		return newest, nil
	}
	if err := s.committer.wait(e.group); err != nil {
		return nil, err
	}
	s.spent(s.lookUpWork())
	err = s.store.Read(s.id, chain.Only(e.outline.Epoch), chain.Only(0), false, func(b store.Block) error {
		if c, err := chain.ParseCheckpoint(b.Bytes); b.Checkpoint && err == nil && c.Hash() == hash {
			found = c
		}
		return nil
	})
	return found, err
}

// precedent returns a checkpoint of s that has passed its checks, or nil. Only
// such are stored, so after a restart, when the whole fleet offers its checkpoints
// again, one read saves each host eight signature checks of nine.
func (s *stream) precedent() *chain.Checkpoint {
	if s.verified.Load() == nil {
		// If the read fails, everything is checked.
		s.store.Read(s.id, chain.Only(s.store.Last(s.id)), chain.Only(0), false, func(b store.Block) error {
			if c, err := chain.ParseCheckpoint(b.Bytes); b.Checkpoint && err == nil && c.Stream() == s.id {
				s.verified.CompareAndSwap(nil, c)
			}
			return errEnough
		})
	}
	return s.verified.Load()
}

// put gives a record its position and queues it, with a claim if there is one.
// Both happen under the stream's lock, so whoever finds the position taken
// queues behind it.
func (s *stream) put(e *epoch, record *store.Record, claim *claim, now time.Duration) {
	record.Stream, record.Hint, record.Epoch = s.id, &s.hint, e.outline.Epoch
	if record.Checkpoint != nil {
		e.outline.Add(record.Checkpoint.Span())
	} else {
		spans := len(e.outline.Spans)
		e.outline.Add(record.Share.Span())
		if len(e.outline.Spans) > spans {
			s.fragments.Add(1)
		}
		e.prints.remember(record.Share.Index, record.Share.Fingerprint)
		e.bytes += int(record.Share.Size)
	}
	e.outline.Received = max(e.outline.Received, record.Received)
	s.account.Stored(now, diskFor(record))
	e.used = now
	s.last = max(s.last, record.Epoch)
	e.group = s.committer.add(record, claim)
}

// sweep drops from memory the epochs that are no longer in use.
func (l *ledger) sweep() {
	now := l.uptime()
	lastDurableGroup := l.committer.done.Load()
	for _, s := range l.all() {
		s.mu.Lock()
		for _, e := range s.epochs {
			keepFor := keepClosedEpoch
			if s.mayGrow(e) {
				keepFor = keepOpenEpoch
			}
			if e.group <= lastDurableGroup && now-e.used > keepFor {
				s.past.add(e.outline)
				s.unload(e)
			}
		}
		s.mu.Unlock()
	}
}

// mayGrow reports whether e is the epoch that the host is still writing.
func (s *stream) mayGrow(e *epoch) bool {
	spans := e.outline.Spans
	if len(spans) == 0 || e.outline.Epoch < s.last {
		return false
	}
	return spans[len(spans)-1].End == chain.More
}

// forget drops what memory says of some epochs, after the disk has lost parts of them.
func (s *stream) forget(epochs chain.Range) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.past.remove(epochs)
	for number, e := range s.epochs {
		if !epochs.Has(number) {
			continue
		}
		if err := s.committer.wait(e.group); err != nil {
			return err
		}
		s.unload(e)
	}
	return nil
}

// unload takes an epoch out of use. Openings may still point to it, so it is emptied,
// and must not be looked at afterwards.
func (s *stream) unload(e *epoch) {
	delete(s.epochs, e.outline.Epoch)
	e.prints, e.outline.Spans = prints{}, nil
	e.dropped.Store(true)
}
