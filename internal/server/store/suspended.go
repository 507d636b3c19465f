package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A purge punches out blocks and leaves the indexes that list them, and a move takes the holes along
// to the remote store. If a join then suspends the order (R34), the store would claim those epochs again, and
// comparing with the peers would show nothing. So it vouches for such a stream only once it has read it.
//
// It keeps no note of that, and reads the stream again after each start for as long as the order is suspended.

// noteSuspended adds to the streams that are to be read. It is given the new orders, the earlier ones, and what
// was purged under those. The caller holds the lock of the enrollments.
func (s *Store) noteSuspended(orders, earlierOrders map[chain.Stream][]trust.Purge, before *purgeOrders) {
	unread := &purgeOrders{from: map[chain.Stream]uint32{}}
	if earlier := s.suspended.Load(); earlier != nil {
		maps.Copy(unread.from, earlier.from)
	}
	isSuspended := func(order trust.Purge) bool { return order.FromEpoch == trust.Suspended }
	for name := range orders {
		isAtStart := before == nil
		isLifted := isAtStart || s.lastUnpurged(name) > before.lastUnpurged(name)
		if isLifted && slices.ContainsFunc(orders[name], isSuspended) || isNarrowed(earlierOrders[name], orders[name]) {
			unread.from[name] = 1
		}
	}
	if len(unread.from) > 0 {
		s.suspended.Store(unread)
	}
}

// isNarrowed reports whether an order takes less than it did. A server that has missed
// the suspension sees only that, if the life was purged again from a later epoch.
func isNarrowed(earlier, later []trust.Purge) bool {
	for _, was := range earlier {
		takesLess := func(now trust.Purge) bool { return now.Enrollment == was.Enrollment && now.FromEpoch > was.FromEpoch }
		if slices.ContainsFunc(later, takesLess) {
			return true
		}
	}
	return false
}

// verifySuspended reads those streams. Any hole is then reported as damage, and repaired.
func (s *Store) verifySuspended() error {
	unread := s.suspended.Load()
	if unread == nil {
		return nil
	}
	found, err := s.findPurged(unread)
	if err != nil {
		return err
	}
	pace, areAllRead := s.behindRewriting(), true
	for f, indexes := range found {
		// The claim keeps it from reading a segment while the purge is still punching holes in it.
		isRead := false
		err := s.withClaim([]*file{f}, func() error {
			isRead = true
			return s.scrubIndexes(f, indexes, pace)
		})
		if err != nil && !errors.Is(err, errNoObject) {
			return err
		}
		areAllRead = areAllRead && isRead
	}
	if areAllRead {
		s.suspended.CompareAndSwap(unread, nil)
	}
	return nil
}

// scrubIndexes checks the blocks that some indexes of a segment list.
func (s *Store) scrubIndexes(f *file, indexes []purgedIndex, pace pacer) error {
	in := s.sweepBlocks(f, pace)
	d := decoder{store: s, source: func(_ *file, e extent) ([]byte, error) { return in.get(e) }}
	for _, listed := range indexes {
		frame, err := s.readExtent(f, listed.at)
		if err != nil {
			return err
		}
		x, err := parseIndex(frame, f)
		if err != nil {
			return s.scrubSegment(f, pace) // which reports that index
		}
		if err := s.scrubIndex(&d, x); err != nil {
			return err
		}
	}
	return nil
}
