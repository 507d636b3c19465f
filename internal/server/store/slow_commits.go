package store

import (
	"slices"
	"time"
)

// A disk that is given more than it can write for long delays every write, however politely they take turns. With three
// servers out, each save then waits for that disk. So a large merge rests after each slow commit, for as long as it can afford to.
//
// That bridges a peak, and no more. On a disk that is too slow for good, merging goes on at the cost of the commits.

const (
	// A commit is slow if it takes at least slowCommit, and so many times as long as a quick sync.
	slowCommit  = 8 * time.Millisecond
	slowAtTimes = 4
	// Merging rests so many times as long as that has taken, up to longestMergeRest. It so causes about one slow commit in a hundred.
	restForSlowCommit = 50
	longestMergeRest  = 2 * time.Second

	// A smaller merge is over before a disk's cache is full.
	leastRestingMerge = 1 << 30
	// mostWaitingSegments is about as many of the fleet's as the catalogue has packs for. Those come in four minutes.
	mostWaitingSegments = 128
)

// noteCommitTook is called by the holder of the log writer.
func (s *Store) noteCommitTook(took time.Duration) {
	if took < max(slowCommit, slowAtTimes*s.QuickSync()) {
		return
	}
	now := s.elapsed()
	from := max(now, time.Duration(s.writer.mergesRestUntil.Load()))
	s.writer.mergesRestUntil.Store(int64(min(from+restForSlowCommit*took, now+longestMergeRest)))
}

// sparingSlowCommits adds those rests to the pace of one merge.
func (s *Store) sparingSlowCommits(group []*file, pace pacer) pacer {
	var left int64 // bytes to read and to write
	for _, f := range group {
		left += 2 * f.Size
	}
	if left < 2*leastRestingMerge {
		return pace
	}
	mayRest := func() bool {
		segments := s.view.Load().segments
		waiting := len(segments) - slices.Index(segments, group[0])
		// The rest of the copy is half of what is left, and fewer new bytes than that come until it ends.
		hasRoomToFinish := s.free.Load()-s.reserve() > left
		return waiting < mostWaitingSegments && hasRoomToFinish
	}
	return func(bytes int, took time.Duration) error {
		const lookEvery = 50 * time.Millisecond
		left -= int64(bytes)
		for s.elapsed() < time.Duration(s.writer.mergesRestUntil.Load()) && mayRest() {
			if err := s.sleep(lookEvery); err != nil {
				return err
			}
		}
		return pace(bytes, took)
	}
}
