package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A purge punches out blocks and leaves the indexes that list them, and a move takes the holes along
// to the remote store. If a join then suspends the order (R34), or a narrower one takes its place, the store
// would claim those epochs again, and comparing with the peers would show nothing.
//
// The invariant is that Store.punchable covers every hole that is not marked as damage. It is widened as
// a purge takes effect, and narrowed only once the epochs in between have been read. The store vouches for
// no stream of which it covers an epoch that is not purged.
//
// The catalogue saves it in the same batch as the segments' marks and the times at which they were verified.
// So where a crash leaves an older one, a local segment that was punched since is not verified, and a
// remote one that was moved since is not listed.

// widenPunchable adds the epochs from some first ones on. The caller holds the account's lock.
func (s *Store) widenPunchable(from map[chain.Stream]uint32) {
	old := s.punchable.Load()
	if wider := old.widened(from); wider != old {
		s.punchable.Store(wider)
		s.account.hasPunchableChanged = true
	}
}

// searchAgain is for a remote segment that readers have just got back. It may have holes in any stream with an
// order or a suspended cut. The note is replaced even if it is wide enough, since a search that is under way has passed over
// that segment. The caller holds the account's lock.
func (s *Store) searchAgain(ordered []chain.Stream) {
	s.doubtBelowSuspendedCuts()
	s.widenPunchable(fromFirstEpoch(ordered))
	s.punchable.Store(&purgeOrders{from: s.punchable.Load().from})
}

// restorePunchable takes what the catalogue has saved, which is nil if it has nothing. If that may be too old,
// any stream with an order may have holes anywhere. The caller holds the account's lock.
func (s *Store) restorePunchable(saved map[chain.Stream]uint32, unlisted []*file, ordered []chain.Stream) {
	s.widenPunchable(saved)
	s.account.hasPunchableChanged = !maps.Equal(saved, s.punchable.Load().from) || saved == nil

	isUnknown := saved == nil && len(s.view.Load().segments) > 0
	hasMovedSince := slices.ContainsFunc(unlisted, func(f *file) bool { return f.isMoved() })
	if isUnknown || hasMovedSince {
		s.widenPunchable(fromFirstEpoch(ordered))
	}
	s.presumeErased()
}

func fromFirstEpoch(streams []chain.Stream) map[chain.Stream]uint32 {
	from := map[chain.Stream]uint32{}
	for _, name := range streams {
		from[name] = 1
	}
	return from
}

// streamsWithUnseenHoles returns those that may have holes in epochs which are not purged.
func (s *Store) streamsWithUnseenHoles() (streams []chain.Stream) {
	for name, from := range s.punchable.Load().from {
		if from <= s.lastUnpurged(name) {
			streams = append(streams, name)
		}
	}
	slices.SortFunc(streams, chain.Stream.Compare)
	return streams
}

// verifySuspended reads those streams. Any hole is then reported as damage, and repaired.
func (s *Store) verifySuspended() error {
	// Until a stream is examined, its purge only seems to be lifted.
	for _, name := range s.streamsWithUnseenHoles() {
		if err := s.examine(name, true); err != nil {
			return err
		}
	}
	punchable, orders := s.punchable.Load(), s.purges.Load()
	unread := s.streamsWithUnseenHoles()
	if len(unread) == 0 {
		return s.narrowErased(punchable, orders)
	}
	found, err := s.findPurged(&purgeOrders{from: fromFirstEpoch(unread)})
	if err != nil {
		return err
	}
	areAllRead, err := s.scrubFound(found)
	if areAllRead {
		s.narrowPunchable(punchable, orders)
	}
	return err
}

// scrubFound checks the blocks that some indexes list. It passes over a segment that is being worked on.
func (s *Store) scrubFound(found map[*file][]purgedIndex) (areAllRead bool, err error) {
	pace, areAllRead := s.behindRewriting(), true
	for f, indexes := range found {
		// The claim keeps it from reading a segment while holes are still being punched in it.
		isRead := false
		err := s.withClaim([]*file{f}, func() error {
			isRead = true
			return s.scrubIndexes(f, indexes, pace)
		})
		if err != nil && !errors.Is(err, errNoObject) {
			return false, err
		}
		areAllRead = areAllRead && isRead
	}
	return areAllRead, nil
}

// narrowPunchable ends a search that began with this note and these orders, unless either has been replaced.
func (s *Store) narrowPunchable(punchable, orders *purgeOrders) {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	if s.punchable.Load() == punchable && s.purges.Load() == orders {
		s.punchable.Store(orders)
		s.account.hasPunchableChanged = true
	}
}

// scrubIndexes checks the blocks that some indexes of a segment list.
func (s *Store) scrubIndexes(f *file, indexes []purgedIndex, pace pacer) error {
	in := s.sweepBlocks(f, pace)
	d := decoder{store: s, source: func(_ *file, e frame.Extent) ([]byte, error) { return in.get(e) }}
	for _, listed := range indexes {
		encoded, err := s.readExtent(f, listed.at)
		if err != nil {
			return err
		}
		x, err := segment.ParseIndex(encoded, f.id)
		if err != nil {
			return s.scrubSegment(f, pace) // which reports that index
		}
		if err := s.scrubIndex(&d, f, x); err != nil {
			return err
		}
	}
	return nil
}
