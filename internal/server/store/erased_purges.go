package store

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// This file remembers from which epoch on a purge may have erased each stream. After a start, the server does not
// know yet which purges may erase. This tells one that was carried out from one that only hides. It also bounds where
// a hole of the store's own can be, so that all other damage to a stream with an order is awaited.
//
// A purge does not wait for this file, since it must work on a full disk. If the file is behind, the holes are taken for damage.

const erasedFile = "erased"

// erasedPurges changes under the account's lock.
type erasedPurges struct {
	atomic.Pointer[purgeOrders]
	isUnknown bool // the file is missing or damaged, and the catalogue has not been read yet

	saving gate.Lock
	saved  *purgeOrders // under saving
}

// loadErased comes before the first orders are applied.
func (s *Store) loadErased() error {
	r, err := s.readState(erasedFile, frame.ErasedPurges)
	loaded := &purgeOrders{from: map[chain.Stream]uint32{}}
	for r != nil && r.Err() == nil && r.Len() > 0 {
		var name chain.Stream
		name.Read(r)
		if from := r.U32(); r.Err() == nil {
			loaded.from[name] = from
		}
	}
	s.erased.Store(loaded)
	s.erased.isUnknown = r == nil || r.Err() != nil
	if !s.erased.isUnknown {
		s.erased.saved = loaded
	}
	return err
}

// presumeErased takes the catalogue's word in the place of a file that is missing. The caller holds the account's lock.
func (s *Store) presumeErased() {
	if s.erased.isUnknown {
		s.erased.Store(s.erased.Load().widened(s.punchable.Load().from))
		s.erased.isUnknown = false
	}
}

// saveErased writes the file even if it is empty. Without it, a lost catalogue would have a first purge pass for carried out.
func (s *Store) saveErased() error {
	s.erased.saving.Lock()
	defer s.erased.saving.Unlock()
	erased := s.erased.Load()
	if erased == s.erased.saved || s.IsReadOnly() {
		return nil
	}
	var fields []byte
	for _, name := range slices.SortedFunc(maps.Keys(erased.from), chain.Stream.Compare) {
		fields = codec.U32(name.Append(fields), erased.from[name])
	}
	if err := s.writeState(erasedFile, frame.ErasedPurges, fields); err != nil {
		return unlessFull(err)
	}
	s.erased.saved = erased
	return nil
}

// narrowErased forgets what a lifted purge has erased, once its holes are mended. Under this note and these orders, all are marked.
func (s *Store) narrowErased(punchable, orders *purgeOrders) error {
	erased := s.erased.Load()
	narrower := maps.Clone(erased.from)
	for name, from := range erased.from {
		lifted := chain.Range{First: from, Last: orders.lastUnpurged(name)}
		if lifted.First > lifted.Last || !s.enrollments.of(name).oldestRead {
			continue // until a stream is examined, its purge only seems to be lifted
		}
		found := map[*file][]purgedIndex{}
		if err := s.findListing(found, name, lifted); err != nil {
			return err
		}
		if len(hurtOf(found)) > 0 {
			continue
		}
		delete(narrower, name)
		if first, isPurged := orders.from[name]; isPurged {
			narrower[name] = first
		}
	}
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	if s.punchable.Load() == punchable && s.purges.Load() == orders && !maps.Equal(narrower, erased.from) {
		s.erased.CompareAndSwap(erased, &purgeOrders{from: narrower})
	}
	return nil
}
