package store

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// An account says what the segments hold of each stream, so that Stretches has
// only the logs to add. It is the catalogue's content in memory: the catalogue
// saves it in the same write as the list of segments that it is true of.
type account struct {
	// mu is held to change what segments hold: the view's segments, the marks
	// of a file, or a stream's holdings. Readers thus see these change together.
	mu sync.RWMutex

	loaded   bool             // false until the account agrees with the catalogue
	untraced []*file          // hurt, and it is not yet known in which streams
	unread   map[*stream]bool // those with doubts, or digests that are not known

	// What the catalogue does not have yet.
	changedStreams      []*stream
	changedFiles        map[uint64]*file
	hasPunchableChanged bool

	dropped  []*file // lost, and their rows are still in the catalogue
	vanished int64   // how many of those nothing has replaced; see vanished.go

	counting gate.Lock // held to add a segment's pieces to the holdings
	tracing  gate.Lock
	saving   gate.Lock // held to write it to the catalogue
}

// A streamAccount is one stream's part of the account, under the same lock.
type streamAccount struct {
	holdings  *chain.Holdings // nil if there are none; never changed once it is here
	isUnsaved bool            // it is among the account's changedStreams

	// The epochs that have changed since readAgain began, if it is at work.
	watched bool
	changed []chain.Range
}

// cloneOf returns holdings that may be changed.
func cloneOf(h *chain.Holdings) *chain.Holdings {
	if h == nil {
		return new(chain.Holdings)
	}
	return h.Clone()
}

// set replaces a stream's holdings. The caller holds mu.
func (a *account) set(st *stream, h *chain.Holdings) {
	st.account.holdings = h
	a.streamChanged(st)
	a.noteIfUnread(st)
}

// change is set, for holdings that differ in some epochs.
func (a *account) change(st *stream, h *chain.Holdings, epochs chain.Range) {
	if st.account.watched {
		st.account.changed = append(st.account.changed, epochs)
	}
	a.set(st, h)
}

// doubt notes that the segments may hold less of some epochs, or more. The
// caller holds mu.
func (a *account) doubt(st *stream, epochs chain.Range) {
	h := cloneOf(st.account.holdings)
	h.Doubt(epochs)
	a.change(st, h, epochs)
}

func (a *account) noteIfUnread(st *stream) {
	h := st.account.holdings
	if h == nil || len(h.Doubts()) == 0 && len(h.Undigested()) == 0 {
		delete(a.unread, st)
		return
	}
	if a.unread == nil {
		a.unread = map[*stream]bool{}
	}
	a.unread[st] = true
}

func (a *account) streamChanged(st *stream) {
	if !st.account.isUnsaved {
		st.account.isUnsaved = true
		a.changedStreams = append(a.changedStreams, st)
	}
}

func (a *account) fileChanged(f *file) {
	if a.changedFiles == nil {
		a.changedFiles = map[uint64]*file{}
	}
	a.changedFiles[f.id] = f
}

// Stretches sums up all that is committed of a stream, and not damaged,
// expired or purged. It reads nothing from the disk, unless the stream has just had a
// loss, a rival or a record twice.
func (s *Store) Stretches(name chain.Stream) ([]chain.Stretch, error) {
	room := spareCopies.Get().(*chain.HoldingsCopy)
	defer spareCopies.Put(room)
	held, err := s.holdings(name, room)
	if err != nil {
		return nil, err
	}
	return held.Stretches(), nil
}

// Tallies counts the entries of a stream that Stretches sums up. It returns none if Stretches would fail.
func (s *Store) Tallies(name chain.Stream) []chain.Tally {
	room := spareCopies.Get().(*chain.HoldingsCopy)
	defer spareCopies.Put(room)
	held, err := s.holdings(name, room)
	if err != nil {
		return nil
	}
	return held.Tallies()
}

// WholeEpoch returns the one span of an epoch that is held without a hole or a rival, if that is
// known without an index. So it is for the last two epochs of an ordinary stream. It reads the
// disk only when Stretches would.
func (s *Store) WholeEpoch(name chain.Stream, epoch uint32) (span chain.Span, isKnown bool, err error) {
	room := spareCopies.Get().(*chain.HoldingsCopy)
	defer spareCopies.Put(room)
	held, err := s.holdings(name, room)
	if err != nil || !s.unexpired(name).Has(epoch) {
		return chain.Span{}, false, err
	}
	span, isKnown = held.WholeEpoch(epoch)
	return span, isKnown, nil
}

var spareCopies = sync.Pool{New: func() any { return new(chain.HoldingsCopy) }}

// holdings adds the logs to what the segments hold of a stream. The result may lie in the room.
func (s *Store) holdings(name chain.Stream, room *chain.HoldingsCopy) (held *chain.Holdings, err error) {
	err = againIfRetired(func() (err error) {
		held, err = s.holdingsInOneView(name, room)
		return err
	})
	return held, err
}

func (s *Store) holdingsInOneView(name chain.Stream, room *chain.HoldingsCopy) (*chain.Holdings, error) {
	s.catchUp()
	st := s.streams.find(name)
	if st == nil {
		return new(chain.Holdings), nil
	}
	v, inSegments, err := s.accountOf(st)
	if err != nil {
		return nil, err
	}
	if inSegments != nil && len(inSegments.Doubts()) > 0 {
		settled := s.settleBriefly(st, inSegments, segmentsOnly)
		s.keepIfUnchanged(st, inSegments, settled)
		inSegments = settled
	}

	for _, f := range v.logs {
		f.log.fetchPartOf(st)
	}
	held := room.Of(inSegments)
	kept := chain.Range{First: st.firstKept(), Last: s.lastUnpurged(name)}
	for _, f := range v.logs {
		if err := addLog(held, f, st, kept); err != nil {
			return nil, err
		}
	}
	held.Expire(kept.First)
	if len(held.Doubts()) > 0 {
		held = s.settleBriefly(st, held, segmentsAndLogs)
	}
	return held, nil
}

// accountOf returns a view, and what its segments hold of a stream.
func (s *Store) accountOf(st *stream) (*view, *chain.Holdings, error) {
	a := &s.account
	for {
		a.mu.RLock()
		v, held, upToDate := s.view.Load(), st.account.holdings, a.loaded && len(a.untraced) == 0
		a.mu.RUnlock()
		if upToDate {
			return v, held, nil
		}
		if err := s.catalogue.Use(s.traceLosses); err != nil {
			return nil, nil, err
		}
	}
}

func addLog(held *chain.Holdings, f *file, st *stream, kept chain.Range) error {
	return f.readParts(st, func(part *logPart) {
		for i := range part.pieces {
			if p := &part.pieces[i]; kept.Has(p.Epoch) && !f.hasLost(p) {
				held.Add(p.Epoch, &p.Span)
			}
		}
	})
}

// keepIfUnchanged saves the next caller from settling the same doubts.
func (s *Store) keepIfUnchanged(st *stream, old, settled *chain.Holdings) {
	if settled == old {
		return
	}
	a := &s.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if st.account.holdings == old {
		a.set(st, settled)
	}
}

// A scope says which files some holdings are of.
type scope bool

const (
	segmentsOnly    scope = false
	segmentsAndLogs scope = true
)

// settleBriefly returns holdings without those doubts that a few reads can end.
// The others stay, and make the answer vague, which is safe. So do all of a
// stream that has used up its time for reading.
func (s *Store) settleBriefly(st *stream, held *chain.Holdings, files scope) *chain.Holdings {
	began := s.elapsed()
	if !st.briefReads.allows(began) {
		return held
	}
	defer s.chargeSince(began, &st.briefReads, briefReadsShare)
	for _, epochs := range held.Doubts() {
		if !s.isBrief(st, epochs) {
			continue
		}
		settled, err := s.reread(st, held, epochs, files)
		if err != nil {
			s.opts.Logger.Debug("cannot tell yet what is held", "stream", st.name, "error", err)
			break
		}
		held = settled
	}
	return held
}

// isBrief reports whether only a few chapters hold any of the epochs.
func (s *Store) isBrief(st *stream, epochs chain.Range) bool {
	epochs = intersect(epochs, s.unexpired(st.name))
	if epochs.First > epochs.Last || segment.ChapterOf(epochs.Last)-segment.ChapterOf(epochs.First) < chaptersStep {
		return true
	}
	_, done, err := s.parts(st.name, epochs, chaptersStep)
	return done && err == nil
}

// A timeShare lets one stream have a part of the time, and some more in a burst.
type timeShare struct {
	paidOffAt atomic.Int64 // on the clock of Store.elapsed
}

func (t *timeShare) allows(now time.Duration) bool {
	return time.Duration(t.paidOffAt.Load()) <= now+readsCredit
}

// chargeSince charges for work, of which a stream may do one part in so many.
// The debt is bounded, since the process may have been paused meanwhile.
func (s *Store) chargeSince(began time.Duration, t *timeShare, oneIn time.Duration) {
	if s.opts.manual {
		return // what such a test sees must not depend on the machine's load
	}
	now := s.elapsed()
	paidOffAt := max(time.Duration(t.paidOffAt.Load()), now) + oneIn*(now-began)
	t.paidOffAt.Store(int64(min(paidOffAt, now+maxReadsDebt)))
}

// reread returns a copy of held in which some epochs are as the indexes have them.
func (s *Store) reread(st *stream, held *chain.Holdings, epochs chain.Range, files scope) (*chain.Holdings, error) {
	held = held.Clone()
	held.Expire(st.firstKept())
	for {
		before, after, err := s.outlinesAround(st, epochs, files)
		if err != nil {
			return nil, err
		}
		if held.Remove(epochs, before, after) {
			break
		}
		epochs = tripled(epochs) // a neighbour is no longer whole either
	}
	return held, s.linkedOutlines(st, epochs, files, held.Put)
}

// tripled returns g with as much again on either side.
func tripled(g chain.Range) chain.Range {
	first, last := int64(g.First), int64(g.Last)
	length := last - first + 1
	return chain.Range{First: uint32(max(first-length, 0)), Last: uint32(min(last+length, math.MaxUint32))}
}

func (s *Store) outlinesAround(st *stream, epochs chain.Range, files scope) (before, after chain.Outline, err error) {
	if epochs.First > 0 {
		err = s.linkedOutlines(st, chain.Only(epochs.First-1), files, func(o chain.Outline) { before = o })
	}
	if err == nil && epochs.Last < math.MaxUint32 {
		err = s.linkedOutlines(st, chain.Only(epochs.Last+1), files, func(o chain.Outline) { after = o })
	}
	return before, after, err
}

func (s *Store) linkedOutlines(st *stream, epochs chain.Range, files scope, each func(chain.Outline)) error {
	return s.walk(st.name, epochs, func(parts []part, left *chain.Range) error {
		if files == segmentsOnly {
			parts = slices.DeleteFunc(slices.Clone(parts), func(p part) bool { return p.inLog > 0 })
		}
		pieces, err := s.untidyPieces(st.name, parts, *left)
		if err != nil {
			return err
		}
		return s.eachTidyEpoch(st.name, pieces, left, func(epoch []piece) error {
			each(linkedOutline(epoch))
			return s.sleep(0)
		})
	})
}

// readUnread ends the doubts that were too large for Stretches, and works out
// the digests that are not known. It leaves most of its time to others.
func (s *Store) readUnread() error {
	a := &s.account
	a.mu.RLock()
	streams := slices.Collect(maps.Keys(a.unread))
	a.mu.RUnlock()
	slices.SortFunc(streams, func(a, b *stream) int { return a.name.Compare(b.name) })

	// A lost disk puts every stream in doubt, and one reader would need days for a fleet.
	readers := min(1+len(streams)/streamsOfAReader, max(1, runtime.GOMAXPROCS(0)/2))
	var reading errgroup.Group
	for some := range slices.Chunk(streams, 1+len(streams)/readers) {
		reading.Go(func() error { return s.readEachAgain(some) })
	}
	return reading.Wait()
}

func (s *Store) readEachAgain(streams []*stream) (failure error) {
	var owed time.Duration // timers are coarse, so short rests are saved up
	for _, st := range streams {
		if err := s.outlastBacklog(func() bool { return true }); err != nil {
			return err
		}
		began := s.elapsed()
		if !st.longReads.allows(began) {
			continue
		}
		failure = cmp.Or(failure, s.readAgain(st))
		s.chargeSince(began, &st.longReads, longReadsShare)
		owed += restAfterLongRead * min(s.elapsed()-began, time.Second)
		if owed < shortestRest || s.opts.manual {
			continue
		}
		if err := s.sleep(owed); err != nil {
			return err
		}
		owed = 0
	}
	return failure
}

// readAgain may take longer than the stream stays unchanged. So it keeps its
// result in any case, and puts in doubt what has changed meanwhile.
func (s *Store) readAgain(st *stream) (err error) {
	a := &s.account
	a.mu.Lock()
	held := cloneOf(st.account.holdings)
	st.account.watched = true
	a.mu.Unlock()

	for _, epochs := range held.Undigested() {
		held.Doubt(epochs)
	}
	for err == nil && len(held.Doubts()) > 0 {
		held, err = s.reread(st, held, held.Doubts()[0], segmentsOnly)
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && st.account.watched { // loadAccount ends all watching
		for _, epochs := range st.account.changed {
			held.Doubt(epochs)
		}
		a.set(st, held)
	}
	st.account.watched, st.account.changed = false, nil
	return err
}
