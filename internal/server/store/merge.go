package store

import (
	"errors"
	"slices"
	"time"
)

// mergePeriod bounds the time that one segment covers, and so how long an
// expired record waits for its segment to go.
const mergePeriod = int64(24 * time.Hour / time.Microsecond)

// A segment of several logs is large from one part in largeFromPart of the most that a segment has, and final from one in finalFromPart.
const (
	largeFromPart = 16
	finalFromPart = 2
)

const remoteGrace = time.Hour

// mergeSegments does all the merging that is due.
func (s *Store) mergeSegments() error {
	for {
		before := s.view.Load()
		group := s.nextMerge(before.segments)
		if group == nil {
			return s.mendSegments(s.behindRewriting())
		}
		err := s.withClaim(group, func() error {
			return s.merge(group, s.aheadOfRewriting(before.freshBytesAfter(group)))
		})
		if err != nil || s.view.Load().merges == before.merges {
			return err
		}
	}
}

// mendSegments rewrites damaged segments, to be rid of their marks. A remote
// one gets time first, in case its store stops giving wrong bytes. One whose
// object is missing is left as it is, so that the object can be put back.
// So is one whose object is cut short or damaged, until the rest is repaired.
func (s *Store) mendSegments(pace pacer) error {
	for _, f := range s.view.Load().segments {
		if !f.hurt.Load() || isGone(f) || f.lacksObject() || f.Size+f.RemoteSize > s.free.Load()-s.reserve() {
			continue
		} else if f.remote && !s.opts.manual && f.hurtFor() < remoteGrace {
			continue
		}
		if s.importer.hasUnreadObject(f) {
			if err := s.importer.readObjectOf(f); err != nil {
				return err
			}
		}
		if err := s.withClaim([]*file{f}, func() error { return s.merge([]*file{f}, pace) }); err != nil {
			return err
		}
	}
	return nil
}

// freshBytesAfter returns the size of the fresh segments that are newer than a group.
func (v *view) freshBytesAfter(group []*file) (bytes int64) {
	for _, f := range v.segments {
		if f.generation == 0 && f.first > group[len(group)-1].last {
			bytes += f.Size
		}
	}
	return bytes
}

func (s *Store) merge(group []*file, pace pacer) error {
	for _, g := range group {
		if s.importer.awaitsItsIndexes(g) {
			return nil
		}
		if isAwaited, err := s.awaitsRestOfObject(g); isAwaited || err != nil {
			return err
		}
	}
	err := s.replace(s.successorOf(group), group, pace)
	if errors.Is(err, errGone) {
		return nil // tidySegments takes it out of the view
	}
	if errors.Is(err, errNoObject) || errors.Is(err, errAwaited) {
		return nil // it stays until its object is back, or nothing in it is wanted
	}
	return err
}

// Segments are merged with neighbours of their own rank, so that a record is
// copied once for each rank, however long the server runs.
const (
	rankFresh = iota // rewritten from one log
	rankSmall        // of several logs, but a quiet server's
	rankLarge        // enough for the data folder, so it is merged only as it moves
	rankFinal
	rankEmpty
)

func (s *Store) rank(f *file) int {
	switch {
	case f.isMoved():
		return rankFinal
	case f.generation == 0:
		return rankFresh
	case f.Pieces == 0:
		return rankEmpty
	case f.generation == 1 && f.Size < s.opts.SegmentSize/largeFromPart:
		return rankSmall
	case f.generation == 1 && f.Size < s.opts.SegmentSize/finalFromPart:
		return rankLarge
	}
	return rankFinal
}

// nextMerge returns the oldest segments that should become one, if any.
func (s *Store) nextMerge(segments []*file) []*file {
	room := s.free.Load() - s.reserve() // a merge must not make the store Full, whatever comes while it lasts
	for i, first := range segments {
		if rank := s.rank(first); rank == rankLarge || rank == rankFinal {
			continue
		}
		group, complete := s.group(segments[i:], min(s.opts.SegmentSize, room/4))
		if len(group) > 1 && complete {
			return group
		}
	}
	return nil
}

// group returns the leading segments that can be merged, and whether waiting
// would bring no more.
func (s *Store) group(segments []*file, limit int64) (group []*file, complete bool) {
	first := segments[0]
	rank, size, since := s.rank(first), first.Size, first.Since
	for n := 1; n < len(segments); n++ {
		f := segments[n]
		if since == 0 {
			since = f.Since
		}
		late := rank != rankEmpty && f.Written-since > mergePeriod
		if size += f.Size; n == s.opts.FanIn || size > limit || late {
			return segments[:n], true
		} else if f.first != segments[n-1].last+1 {
			// A log between them is still being rewritten, or files have been
			// deleted. No merge covers such a gap, so that they can be put back.
			isBetween := func(log *file) bool { return segments[n-1].last < log.first && log.first < f.first }
			return segments[:n], !slices.ContainsFunc(s.view.Load().logs, isBetween)
		} else if s.rank(f) != rank {
			return segments[:n], s.rank(f) > rank || rank == rankEmpty
		}
	}
	return segments, len(segments) >= s.opts.FanIn || rank == rankEmpty
}
