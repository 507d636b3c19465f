package store

import (
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A move writes a segment's indexes to the local disk before it frees the segment. The store's own
// writes leave room for that, but another program need not. So a ballast holds it.
const (
	ballastFile = "ballast"

	// Indexes are about a three-hundredth of a usual segment, and far more of one with tiny batches.
	ballastPartOfSegment = 16
	leastBallast         = 64 << 10
)

// roomToMove returns what the indexes of so many bytes of segments may take.
func roomToMove(bytes int64) int64 { return leastBallast + bytes/ballastPartOfSegment }

func (s *Store) findBallast() (err error) {
	s.ballast, err = durable.OpenBallast(s.fs, filepath.Join(s.dir, ballastFile))
	return err
}

// holdRoomToMove makes the ballast large enough for a segment, if the disk can spare that.
func (s *Store) holdRoomToMove(f *file) {
	needed := roomToMove(f.Size)
	if s.ballast == nil || f.isMoved() || needed <= s.ballast.Size() || s.free.Load() < 2*needed {
		return
	}
	if err := unlessFull(s.ballast.Hold(needed)); err != nil {
		s.opts.Logger.Warn("cannot set room aside for moves on a full disk", "error", err)
	}
}

// makeRoomToMove gives the ballast up, if the disk has less free than that holds.
func (s *Store) makeRoomToMove() error {
	if err := s.measureSpace(); err != nil || s.free.Load() >= s.ballast.Size() {
		return err
	}
	return s.ballast.Release()
}
