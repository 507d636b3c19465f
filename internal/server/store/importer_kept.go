package store

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A file that the disk has failed to read is deleted only once the store holds all that is still
// wanted of it in other files.
//
// A bad sector and a fault that will pass look alike for as long as they last. Rewriting cannot
// wait to find out, since its backlog would stop all writes. So it goes on with what it can read,
// and the old file is kept: it stays where it is, outside the view, and a note says that it must
// not be removed. What can be read of it later is appended to the log. More often repair has
// brought the same records by then, and the file goes without being read again.

// keepUnread writes the note on a file that is about to be replaced. That of a log has its index,
// if that is whole. Otherwise nothing would say what the unread part holds.
func (i *importer) keepUnread(f *file) error {
	s := i.store
	if f.onDisk {
		f.isKept = true // as a stray, which needs no note
		return nil
	}
	var note []byte
	if f.log != nil && !f.isBad(segment.UnknownMark) {
		for encoded := range s.framesOfLogIndex(f, 0) {
			note = append(note, encoded...)
		}
	}
	if err := durable.WriteFile(s.fs, s.pathOf(f, keptExt), note); err != nil {
		return err
	}
	f.isKept = true
	s.opts.Logger.Warn("the disk cannot read all of a file, which is kept until it can, or until the rest is repaired", "file", f.stem())
	return nil
}

// hasNote reports whether f is kept, given the names in the segments' folder.
func hasNote(f *file, sortedNames []string) bool {
	_, found := slices.BinarySearch(sortedNames, f.stem()+keptExt)
	return found
}

func (i *importer) retryKeptFiles() error {
	return errors.Join(i.retryKept(func(*file) bool { return true }), i.compareLeftovers())
}

// isReadAtStart chooses among the kept files. A start reads logs anyway, but a segment can be far larger.
func isReadAtStart(f *file) bool { return f.log != nil }

// retryKept tries again to read some of the kept files.
func (i *importer) retryKept(isWanted func(*file) bool) error {
	s := i.store
	names, err := s.sortedSegmentNames()
	if err != nil {
		return unlessMissing(err)
	}
	for _, name := range names {
		noted, ext := s.parseOwnName(name)
		if noted == nil || ext != keptExt || s.view.Load().hasID(noted.id) {
			continue
		}
		if f := i.findKept(noted); f != nil && isWanted(f) {
			err = errors.Join(err, i.retryKeptFile(f, i.eachKeptIndex))
		}
	}
	return err
}

// findKept returns the file that a note is about. It returns nil if that is away or
// cannot even be looked at. The note stays, since the file may come back.
func (i *importer) findKept(noted *file) *file {
	s := i.store
	for _, ext := range []string{logExt, remoteExt, segmentExt} {
		found, err := s.fs.Stat(s.pathOf(noted, ext))
		if err != nil || ext == remoteExt && s.bucket == nil {
			continue
		}
		f, _ := parseName(noted.stem() + ext)
		if ext == logExt {
			f.log = newLogIndex()
			f.log.size.Store(found.Size)
		}
		return f
	}
	return nil
}

// retryKeptFile takes back what the store lacks of f, and removes f unless a read has failed.
func (i *importer) retryKeptFile(f *file, eachIndex func(*file, func(*segment.Index) error) error) error {
	s := i.store
	defer s.handles.drop(f)
	before := s.look(f)
	if f.log != nil {
		f.log.size.Store(before.Size)
	}
	if durable.IsBeingWritten(s.fs, s.path(f)) {
		i.awaitCopy(f)
		return nil
	}
	isAllHeld, err := i.drain(f, func(visit func(*segment.Index) error) error { return eachIndex(f, visit) })
	if err != nil && err != errUnreadable {
		return err
	}
	if err == errUnreadable || f.gone.Load() {
		i.awaitedFiles.Delete(s.path(f)) // it now waits for the disk
		return nil
	}
	if i.mayHaveMore(f, before) {
		i.awaitCopy(f)
		return nil
	}
	i.awaitedFiles.Delete(s.path(f)) // it has been read, even if it cannot be removed
	if !isAllHeld {
		return nil
	}
	if err := s.syncCuts(); err != nil { // what they hide was not taken back
		return err
	}
	s.opts.Logger.Info("all that is wanted of a kept file is held again", "file", f.stem())
	if f.remote && f.hasDamagedIndexes() {
		err = s.removeLarge(f) // its object is then a stray
	} else {
		err = s.removeSegment(f)
	}
	if err != nil {
		return err
	}
	return s.remove(s.pathOf(f, keptExt))
}

func (i *importer) eachKeptIndex(f *file, visit func(*segment.Index) error) error {
	s := i.store
	if f.log == nil {
		_, err := s.eachIndex(f, s.behindCommits(), func(x *segment.Index, _ frame.Extent) error { return visit(x) })
		return err
	}
	note, _ := durable.ReadFile(s.fs, s.pathOf(f, keptExt)) // without it, the log is scanned
	if _, isWhole := s.decodeLogIndex(f, note); !isWhole {
		f.log.logParts = logParts{}
		scan := func(b []byte) error {
			s.scanLog(f, b)
			return nil
		}
		if err := s.withLog(f, s.behindCommits(), scan); err != nil {
			return err
		}
	}
	for _, x := range s.indexesOf(f) {
		if err := visit(&x); err != nil {
			return err
		}
	}
	return nil
}
