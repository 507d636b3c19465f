package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A checker is the state of checkFiles, which compares what the store believes
// with the files that exist (R24). Anyone with access to the disk may delete
// them, cut them, or put back older copies, and need not stop the server first.
type checker struct {
	folder uint64         // the identity of the segments' folder
	watch  *durable.Watch // nil if there is none
	next   uint64         // the log number at which the next turn begins
	failed []*file        // segments that could not be checked at the last look

	// allDue says that changes may have been missed, so that every segment must
	// be checked at once.
	allDue bool

	// hasMetUnreadable says that a segment may come back without the kernel reporting a change.
	hasMetUnreadable bool
}

func (c *checker) stopWatching() {
	if c.watch != nil {
		c.watch.Close()
		c.watch = nil
	}
}

// isMissing reports whether an error says that a name leads nowhere.
func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// keepChecking never rests longer after a failure, unlike other background work:
// a loss must be noticed in time, whatever else is wrong with the disk.
func (s *Store) keepChecking() error {
	err := s.checkFiles()
	if err != nil && s.ctx.Err() == nil {
		s.opts.Logger.Warn("cannot check all of the store's files", "error", err)
	}
	return nil
}

// checkFiles takes one look at the files. Each step runs even if others fail.
func (s *Store) checkFiles() error {
	return errors.Join(s.checkFolders(), s.checkLogs(), s.checkSegments(), s.checkSmallFiles(), s.importer.checkCopies(),
		s.catalogue.CheckFiles(), s.catalogue.Use(s.saveIfDue))
}

// makeFolders also syncs them. After a kill, names may be visible that a power
// cut would still undo.
func (s *Store) makeFolders() error {
	for _, dir := range []string{logDir, segmentDir} {
		dir = filepath.Join(s.dir, dir)
		if err := errors.Join(s.fs.MkdirAll(dir), s.fs.SyncDir(dir)); err != nil {
			return err
		}
	}
	return s.fs.SyncDir(s.dir)
}

func (s *Store) checkFolders() error {
	c := &s.checker
	folder, err := s.fs.Stat(filepath.Join(s.dir, segmentDir))
	if err != nil && !isMissing(err) {
		return err
	}
	if err == nil && folder.Identity == c.folder {
		return nil
	}
	// A watch would go on reporting on the old folder, wherever that is now.
	c.stopWatching()
	c.folder, c.allDue = folder.Identity, true
	if err != nil {
		return s.makeFolders()
	}
	return nil
}

func (s *Store) checkLogs() (err error) {
	logs := s.view.Load().logs
	for _, f := range logs {
		err = errors.Join(err, s.checkLog(f))
		if f.hurt.Load() {
			err = errors.Join(err, s.saveLogIndex(f))
		}
	}
	if logs[len(logs)-1].hurt.Load() && !s.IsReadOnly() {
		err = errors.Join(err, s.turn())
	}
	return err
}

// checkLog looks at a log that may be growing. An older copy of a log is a
// shorter one, so what it still has stays readable.
func (s *Store) checkLog(f *file) error {
	committed := f.log.size.Load() // before the look, so that a commit cannot seem lost
	found, err := s.fs.Stat(s.path(f))
	if isMissing(err) {
		s.loseFile(f)
		return nil
	} else if err != nil {
		return err
	}
	sound := min(found.Size, committed)
	replaced := found.Identity != f.log.identity
	if replaced && !f.isCutAt(sound+1) {
		s.handles.drop(f)
		first, err := s.readExtent(f, frame.Extent{Offset: 0, Length: 8})
		if err != nil {
			return unlessRetired(err)
		}
		if len(first) < 8 || binary.BigEndian.Uint64(first) != f.id {
			sound = 0
		}
	}
	if replaced || sound < committed {
		s.loseBlocks(f, sound)
	}
	return nil
}

func unlessRetired(err error) error {
	if errors.Is(err, errRetired) {
		return nil
	}
	return err
}

// checkSegments costs the same however many there are, as long as the kernel
// reports changes. The turns through all of them are for what it does not report,
// such as changes from another machine, or through another name for the file.
func (s *Store) checkSegments() (err error) {
	c, v := &s.checker, s.view.Load()
	due := append(s.reportedSegments(v), c.failed...)
	atOnce := checkedAtOnce
	if c.watch == nil {
		atOnce = max(atOnce, len(v.segments)/unwatchedTurns+1)
	}
	if c.allDue {
		c.next, atOnce = 0, len(v.segments)
	}
	first, _ := slices.BinarySearchFunc(v.segments, c.next, func(f *file, next uint64) int { return cmp.Compare(f.last, next) })
	end := min(first+atOnce, len(v.segments))
	due = append(due, v.segments[first:end]...)
	if end < len(v.segments) {
		c.next = v.segments[end].last
	} else {
		c.next = 0
		if c.watch == nil || c.allDue || c.hasMetUnreadable {
			s.mayHaveReturned.Store(true)
		}
	}

	c.allDue, c.failed = false, nil
	for _, f := range slices.Backward(due) {
		failure := s.checkSegment(f)
		if failure != nil && !f.retired.Load() && !slices.Contains(c.failed, f) && len(c.failed) < checkedAtOnce {
			c.failed = append(c.failed, f)
		}
		err = cmp.Or(err, failure)
		if s.ctx.Err() != nil {
			return ErrClosed
		}
	}
	return err
}

// reportedSegments returns the segments that the kernel says have changed.
func (s *Store) reportedSegments(v *view) (reported []*file) {
	c := &s.checker
	if c.watch != nil {
		names, complete := c.watch.Changes()
		for _, name := range slices.Sorted(maps.Keys(names)) {
			f, ext := parseName(name)
			if f == nil || ext != segmentExt && !f.isMoved() {
				continue
			}
			if f.owner != s.opts.Owner {
				s.mayHaveReturned.Store(true)
			} else if known := s.view.Load().byID[f.id]; known != nil {
				reported = append(reported, known)
			} else if !s.view.Load().overlaps(f) {
				s.mayHaveReturned.Store(true)
			}
		}
		if complete {
			return reported
		}
		c.stopWatching()
		c.allDue = true
	}
	if len(v.segments) > checkedAtOnce*unwatchedTurns {
		watch, err := durable.WatchFolder(s.fs, filepath.Join(s.dir, segmentDir))
		if err == nil {
			c.watch, c.allDue = watch, true
		}
	}
	return reported
}

// checkSegment reads nothing of a file that has not been touched since the last
// look. Of one that has, it checks the length and the trailer, and leaves the
// blocks to verifySegments.
func (s *Store) checkSegment(f *file) error {
	found, err := s.fs.Stat(s.path(f))
	if isUnreadable(err) {
		s.checker.hasMetUnreadable = true
	}
	if isMissing(err) || isUnreadable(err) {
		s.loseFile(f) // that deletes nothing, and a file that can be read again is taken in again
		return nil
	} else if err != nil {
		return err
	}
	if f.isBad(segment.UnknownMark) {
		s.importer.awaitIfCopied(f, found)
	}
	seen, _ := f.ofFile.get()
	hasChanged := found.Changed != seen.Mounted
	if found.Size == f.Size && !hasChanged {
		s.see(f, &f.ofFile, found)
		return nil
	}
	s.handles.drop(f)
	whole, err := s.hasTrailer(f, f.Size)
	if err != nil {
		return unlessRetired(err)
	}
	if whole && hasChanged && f.isBad(segment.UnknownMark) {
		s.importer.awaitReading(f) // its end has come since, perhaps while the store was closed
	}
	if whole {
		s.see(f, &f.ofFile, found)
		return nil
	}
	s.importer.awaitIfCopied(f, found)
	s.importer.awaitObjectsIndexes(f)
	if found.Size < f.Size && !f.isMoved() {
		s.loseBlocks(f, found.Size)
	}
	s.see(f, &f.ofFile, found)
	// Each change may have taken more than the one before.
	if hasChanged || !f.isBad(segment.UnknownMark) {
		s.hurt(f, lossOfAnything, "a segment has been changed", func() { f.bad[segment.UnknownMark] = true })
	}
	return nil
}

func (s *Store) hasTrailer(f *file, size int64) (bool, error) {
	b, err := s.readExtent(f, segment.Trailer(size))
	kind, _, _ := frame.Parse(b, f.id)
	return kind == frame.Trailer, err
}

func unlessMissing(err error) error {
	if isMissing(err) {
		return nil
	}
	return err
}
