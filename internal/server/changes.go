package server

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An epoch is listed for peers once it has been left alone for a moment: by then
// they have had the same offers, and most epochs are listed exactly once.
const (
	settleClosed = time.Second
	settleOpen   = 5 * time.Second
	// settleSlack covers the writes that a Mark was issued ahead of.
	settleSlack = 3 * settleOpen

	dropClosed = 10 * time.Second
	dropOpen   = 90 * time.Second // longer than an idle host's epoch

	keepChanges = 2 * time.Minute
	maxChanges  = 1 << 18
)

// changes is the recent past of the ledger, so that a peer that is up to date
// costs no disk reads.
type changes struct {
	mu          sync.Mutex
	from, until int64 // the period for which list is complete
	list        []change
}

type change struct {
	at int64
	wire.Listed
}

func (c *changes) add(id chain.Stream, o chain.Outline) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.list = append(c.list, change{c.until + 1, wire.Listed{Stream: id, Outline: cloneOutline(o)}})
}

// advance publishes what was added, and forgets what is old.
func (c *changes) advance(now int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.until = max(c.until+1, now)
	for len(c.list) > maxChanges || len(c.list) > 0 && c.list[0].at < now-keepChanges.Microseconds() {
		c.from, c.list = c.list[0].at, c.list[1:]
	}
}

// since returns the changes after a mark, the next mark, and whether memory
// reaches back far enough. If not, from says where the store must take over.
func (c *changes) since(mark int64) (list []change, next, from int64, complete bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if mark < c.from || mark > c.until {
		return nil, c.until, min(mark, c.from), false
	}
	first := sort.Search(len(c.list), func(i int) bool { return c.list[i].at > mark })
	return slices.Clip(c.list[first:]), c.until, mark, true
}

// sweep lists the epochs that have settled, and drops the idle ones from memory.
func (l *ledger) sweep() {
	now, began, durable := l.now(), l.uptime(), l.committer.done.Load()
	for _, s := range l.all() {
		s.mu.Lock()
		for _, e := range s.epochs {
			settle, drop := settleOpen, dropOpen
			if n := len(e.outline.Spans); n == 0 || e.outline.Epoch < s.last || e.outline.Spans[n-1].End != chain.More {
				settle, drop = settleClosed, dropClosed
			}
			if e.changed && e.group <= durable && began-e.written > settle {
				e.changed = false
				l.changes.add(s.id, e.outline)
			}
			if !e.changed && began-e.used > drop {
				s.past.add(e.outline)
				s.unload(e)
			}
		}
		s.mu.Unlock()
	}
	l.changes.advance(now)
}

// listChanges answers AskChanges, and returns the next mark.
func (l *ledger) listChanges(q *wire.AskChanges, each func(*wire.Listed) error, charge func(int) error) (int64, error) {
	// The open epochs come first: one that settles meanwhile is then in both
	// parts, and not in neither.
	if q.Open {
		for _, s := range l.all() {
			for _, o := range s.unsettled() {
				if err := each(&wire.Listed{Stream: s.id, Outline: o}); err != nil {
					return 0, err
				}
			}
		}
	}
	list, next, from, complete := l.changes.since(q.Since)
	for i := range list {
		if err := each(&list[i].Listed); err != nil {
			return 0, err
		}
	}
	if complete {
		return next, nil
	}
	for _, id := range l.store.Streams("") {
		ranges, err := l.store.WrittenSince(id, max(from, 0)-settleSlack.Microseconds())
		for i := 0; i < len(ranges) && err == nil; i++ {
			err = l.listForPeer(id, ranges[i], each)
		}
		if err == nil {
			err = charge(lookUp)
		}
		if err != nil {
			return 0, err
		}
	}
	return next, nil
}

func (s *stream) unsettled() (outlines []chain.Outline) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.epochs {
		if e.changed {
			outlines = append(outlines, cloneOutline(e.outline))
		}
	}
	return outlines
}

func (l *ledger) listOutlines(id chain.Stream, epochs chain.Range, each func(*wire.Listed) error) error {
	return l.store.Outlines(id, epochs, func(o chain.Outline) error { return each(&wire.Listed{Stream: id, Outline: o}) })
}

// listForPeer is listOutlines, but from memory where it can. It may include what
// is still on its way to the disk.
func (l *ledger) listForPeer(id chain.Stream, epochs chain.Range, each func(*wire.Listed) error) error {
	s := l.find(id)
	if s == nil || epochs.Last-epochs.First >= pastEpochs {
		return l.listOutlines(id, epochs, each)
	}
	for i := range epochs.Last - epochs.First + 1 {
		o, err := s.outline(epochs.First + i)
		if err == nil && len(o.Spans) > 0 {
			err = each(&wire.Listed{Stream: id, Outline: o})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// head returns the outline of a stream's highest epoch.
func (l *ledger) head(id chain.Stream) (chain.Outline, error) {
	s := l.find(id)
	if s == nil {
		return chain.Outline{}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == 0 || s.last < l.store.Floor(id) {
		return chain.Outline{}, nil
	}
	e, err := s.load(s.last) // nine peers will ask
	return cloneOutline(e.outline), err
}
