package catalogue

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A compactionScheduler lets Pebble run only so many compactions at a time, and only
// while its database is open and has not failed.
//
// Pebble's own scheduler starts inside Open. If Open then fails, as it does when
// the process has no file descriptors left, that scheduler runs on. It starts a
// compaction in the database that has been torn down, which panics.
type compactionScheduler struct {
	failed func() bool
	extra  atomic.Int64 // how many may run beside the first

	mu       sync.Mutex
	db       pebble.DBForCompaction
	open     bool
	running  int64
	wanted   bool           // Pebble waits for an offer, and will not ask
	offering sync.WaitGroup // calls into the database
}

var _ pebble.CompactionScheduler = (*compactionScheduler)(nil)

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.db = db
}

// start is called once the database has opened.
func (s *compactionScheduler) start() {
	s.mu.Lock()
	s.open = true
	s.mu.Unlock()
	s.offerTurns()
}

// Unregister is called by the database as it closes.
func (s *compactionScheduler) Unregister() {
	s.mu.Lock()
	s.open = false
	s.mu.Unlock()
	s.offering.Wait()
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isFree() {
		s.wanted = true
		return false, nil
	}
	s.running++
	return true, s
}

// Done is called by a compaction as it ends.
func (s *compactionScheduler) Done() {
	s.endTurn()
	s.offerTurns()
}

func (s *compactionScheduler) isFree() bool {
	return s.open && s.running <= s.extra.Load() && !s.failed()
}

func (s *compactionScheduler) offerTurns() {
	for s.beginOffer() {
		taken := s.db.Schedule(s)
		s.offering.Done()
		if taken {
			s.offerAgainLater()
		} else {
			s.endTurn()
		}
	}
}

// offerAgainLater is for a turn that Pebble has taken. Once refused, Pebble asks for no turn
// until it has declined one, so it has to be offered the next too.
func (s *compactionScheduler) offerAgainLater() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted = true
}

func (s *compactionScheduler) beginOffer() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.wanted || !s.isFree() {
		return false
	}
	s.wanted = false
	s.running++
	s.offering.Add(1)
	return true
}

func (s *compactionScheduler) endTurn() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running--
}

// The rest is for schedulers that weigh one compaction against another.

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (s *compactionScheduler) Started()                                          {}
func (s *compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (s *compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
