package store

import (
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// This file removes the remote objects of failed moves and of replaced segments.
//
// The proof that an object may go is that the store holds what is wanted of it. No file can carry that
// proof, since a data folder may be put back from any earlier moment. So it is kept in memory, and ends
// with the run or with a loss. An object that outlasts it is a stray, and is compared anew (importer_strays.go).

// An unwantedObject has the count of Store.Losses at which it was found unwanted.
type unwantedObject struct {
	file   *file
	losses uint64
	// refusedAt is when a bucket that locks has last kept it, or zero.
	refusedAt time.Time
}

// unwantedObjects are those that wait for their removal.
type unwantedObjects struct {
	mu   sync.Mutex
	byID map[uint64]unwantedObject
}

func (u *unwantedObjects) add(f *file, losses uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byID == nil {
		u.byID = map[uint64]unwantedObject{}
	}
	u.byID[f.id] = unwantedObject{file: f, losses: losses}
}

func (u *unwantedObjects) noteRefusal(object unwantedObject, at time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	object.refusedAt = at
	u.byID[object.file.id] = object
}

func (u *unwantedObjects) drop(f *file) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.byID, f.id)
}

func (u *unwantedObjects) has(f *file) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	_, found := u.byID[f.id]
	return found
}

func (u *unwantedObjects) oldestFirst() []unwantedObject {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.SortedFunc(maps.Values(u.byID), func(a, b unwantedObject) int { return compareFiles(a.file, b.file) })
}

// removeUnwanted must not run during a move, whose upload it would end.
//
// A bucket that locks each new object keeps that of a failed move too. That is no fault, unless it keeps what has expired.
func (s *Store) removeUnwanted() error {
	defer s.noteLockedPastExpiry()
	var stillLocked error // of an object that may go later, and need not keep the others
	for _, object := range s.unwanted.oldestFirst() {
		if s.opts.Now().Sub(object.refusedAt).Abs() < retryLockedEvery {
			continue
		}
		err := s.removeIfStillUnwanted(object)
		if errors.Is(err, errVersionStays) && s.remoteFaults.locks.Load() {
			s.opts.Logger.Warn("an object stays until its lock has ended", "file", object.file.stem(), "has_expired_records", s.hasExpiredRecords(object.file))
			s.unwanted.noteRefusal(object, s.opts.Now())
			continue
		}
		if errors.Is(err, errVersionStays) {
			stillLocked = err
			continue
		}
		if err == nil || errors.Is(err, errNotRevealed) {
			s.unwanted.drop(object.file)
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(s.endUploads(), stillLocked)
}

func (s *Store) noteLockedPastExpiry() {
	isOverdue := func(object unwantedObject) bool {
		return !object.refusedAt.IsZero() && s.hasExpiredRecords(object.file)
	}
	s.remoteFaults.keepsExpired.Store(slices.ContainsFunc(s.unwanted.oldestFirst(), isOverdue))
}

// hasExpiredRecords goes by the dates, which are unknown for the object of a move that failed in this run.
func (s *Store) hasExpiredRecords(f *file) bool {
	return f.Pieces > 0 && f.Oldest <= s.Cuts().latestDate
}

// isStillUnwanted reports whether the store has lost nothing since, or at least nothing of the object's replacement.
func (s *Store) isStillUnwanted(object unwantedObject) bool {
	replacement := object.file.replacement
	isReplacementWhole := replacement != nil && !replacement.hurt.Load() && !replacement.retired.Load()
	return isReplacementWhole || s.Losses() == object.losses
}

func (s *Store) removeIfStillUnwanted(object unwantedObject) error {
	if s.view.Load().hasID(object.file.id) {
		return nil // its indexes have been put back
	}
	if err := s.removeIndexesForGood(object.file); err != nil {
		return err
	}
	if !s.isStillUnwanted(object) {
		return nil
	}
	if object.file.hurt.Load() {
		return s.bucket.removeNewest(s.ctx, object.file.object())
	}
	return s.bucket.remove(s.ctx, object.file.object())
}

// removeIndexesForGood comes before the removal of an object, since no crash may bring back a file whose object has gone.
func (s *Store) removeIndexesForGood(f *file) error {
	if err := s.remove(s.path(f)); err != nil {
		return err
	}
	return s.fs.SyncDir(filepath.Join(s.dir, segmentDir))
}

// endUploads drops the parts of uploads that were cut off, which no listing of objects shows. It removes no object.
func (s *Store) endUploads() error {
	if !s.mayHaveUploads.Swap(false) {
		return nil
	}
	err := s.endNotedUploads()
	if err != nil {
		s.mayHaveUploads.Store(true)
	}
	return err
}

func (s *Store) endNotedUploads() error {
	names, err := s.sortedSegmentNames()
	if err != nil {
		return err
	}
	for _, name := range names {
		f, ext := s.parseOwnName(name)
		if f == nil || ext != unwantedExt {
			continue
		}
		if err := s.bucket.endUpload(s.ctx, f.object()); err != nil {
			return err
		}
		if err := s.remove(s.pathOf(f, unwantedExt)); err != nil {
			return err
		}
	}
	return nil
}
