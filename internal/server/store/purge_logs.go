package store

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// A log usually loses its purged records when it is rewritten. But that takes room, so on a
// full disk they are punched out, as in a segment.
//
// They are first marked like damage. So the store never claims a hole, even if the order is
// suspended later, and a start scans the log, and finds only the records that are whole.

// freePurgedLogs goes from the newest record to the oldest. A crash then leaves no share
// without its checkpoint, which is the proof that it may go.
func (s *Store) freePurgedLogs() (failure error) {
	orders := s.purges.Load()
	if len(orders.from) == 0 || s.free.Load() >= s.reserve() {
		return nil
	}
	for _, f := range slices.Backward(s.view.Load().logs) {
		if f.purgedUnder.Load() == orders {
			continue
		}
		err := unlessMissing(unlessRetired(s.freePurgedInLog(f, orders)))
		if err == nil || errors.Is(err, errors.ErrUnsupported) {
			f.purgedUnder.Store(orders)
		} else {
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

func (s *Store) freePurgedInLog(f *file, orders *purgeOrders) error {
	var purged []piece
	var frames []frame.Extent
	for name, from := range orders.from {
		pieces := s.piecesInLog(f, name, chain.Range{First: from, Last: math.MaxUint32})
		if err := s.provePurged(&decoder{store: s, stream: name, source: s.readBlock}, pieces); err != nil {
			return err
		}
		for _, p := range pieces {
			if s.isProvenPurged(name, &p.Piece) {
				purged = append(purged, p)
				frames = append(frames, p.Extents...)
			}
		}
	}
	if len(purged) == 0 || !s.markUnlessLifted(f, purged, orders) {
		return nil
	}

	slices.SortFunc(frames, func(a, b frame.Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	var holes []frame.Extent
	for _, e := range frames {
		holes = addExtent(holes, e)
	}
	slices.Reverse(holes)
	return s.punchFile(f, holes)
}

// piecesInLog includes those that are marked.
func (s *Store) piecesInLog(f *file, name chain.Stream, epochs chain.Range) (pieces []piece) {
	s.catchUp()
	_ = f.readParts(s.streams.find(name), func(part *logPart) { // a log that has been replaced has nothing to free
		before := len(pieces)
		pieces = appendPieces(pieces, f, part.pieces)
		ownExtents(pieces[before:])
	})
	return slices.DeleteFunc(pieces, func(p piece) bool { return !epochs.Has(p.Epoch) })
}

// markUnlessLifted reports no loss. Orders change under the same lock, so no reader sees these pieces just now.
func (s *Store) markUnlessLifted(f *file, purged []piece, orders *purgeOrders) (areMarked bool) {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	if s.isAnyLifted(orders) {
		return false
	}
	f.mark(func() {
		for _, p := range purged {
			f.bad[p.Extents[0].Offset] = true
		}
	})
	return true
}
