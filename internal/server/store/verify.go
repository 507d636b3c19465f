package store

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// The store vouches for a segment only if it has written or read all of its blocks,
// and the file has not changed since. A copy of a disk may have runs of zeros behind
// the right names, lengths and indexes, and comparing with the peers cannot show those.
// But a copy has a new time of change, which its maker cannot set, and an image has to be
// mounted. durable.Info.Changed shows both.
//
// A segment that is not verified is served like any other, since each read checks its
// own blocks. The server only does not tell the operator that it is ready, because the
// operator would then take the next server out.

// neverVerified is the file.verified of a segment that the store has not written, and
// of which the catalogue knows nothing.
const neverVerified = -1

func (f *file) isVerified() bool { return f.verified.Load() == f.changed.Load() }

// Unverified returns how many bytes the store claims to hold and cannot vouch for:
// those of the segments that it has yet to read, and all those in a remote store
// that did not answer the last check. Losses rises before this falls.
//
// A stream that verifySuspended has yet to read counts as one byte.
func (s *Store) Unverified() (bytes int64) {
	bytes = int64(len(s.streamsWithUnseenHoles()))
	objectsAreChecked := s.objectsAreChecked.Load()
	for _, f := range s.view.Load().segments {
		if !f.isVerified() {
			bytes += f.Size
		}
		if !objectsAreChecked {
			bytes += f.RemoteSize
		}
	}
	return bytes
}

// verifySegments reads the segments that are not verified. Unlike the scrub it has no
// rate of its own, since someone is waiting. It still gives way to commits.
func (s *Store) verifySegments() error {
	pace := s.behindRewriting()
	for _, f := range s.view.Load().segments {
		if f.isVerified() {
			continue
		}
		// The claim keeps it from reading a segment while a purge punches holes in it.
		err := s.withClaim([]*file{f}, func() error { return s.verifySegment(f, pace) })
		if err != nil && !errors.Is(err, errRetired) {
			return err
		}
	}
	return nil
}

func (s *Store) verifySegment(f *file, pace pacer) error {
	changed := f.changed.Load() // before the reading, so that a change during it counts
	var err error
	if f.remote {
		// Its blocks are not on the disk that was copied.
		_, err = s.eachIndex(f, pace, func(*segment.Index, frame.Extent) error { return nil })
	} else {
		err = s.scrubSegment(f, pace)
	}
	if err != nil {
		return err
	}
	s.vouchFor(f, changed)
	return nil
}

// vouchFor records that all damage is known that f had at a time of change.
func (s *Store) vouchFor(f *file, changed int64) {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	f.verified.Store(changed)
	s.account.fileChanged(f)
}

// changeKnowingly runs a change that the store itself makes to a segment, and that is
// therefore no reason to read it again. The caller has claimed the segment.
func (s *Store) changeKnowingly(f *file, change func() error) error {
	before, err := s.fs.Stat(s.path(f))
	if err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	after, err := s.fs.Stat(s.path(f))
	if err != nil {
		return err
	}
	if before.Changed == f.verified.Load() {
		f.changed.Store(after.Changed)
		s.vouchFor(f, after.Changed)
	}
	return nil
}
