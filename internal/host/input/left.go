package input

import (
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

// A daemon writes to the file that it has open, whatever that is called. An intruder
// can rename a log as a rotation would, put a decoy in its place, and never tell the
// daemon. So a follower keeps the files that it has left open, and reads what is still
// added to them (R25). Such lines have no position: only the newest file has one.

// A leftFile is an earlier version of a followed file.
type leftFile struct {
	file      *os.File
	inode     uint64
	offset    int64     // just after the last line that was handed over
	size      int64     // at the last look
	activeAt  time.Time // when it was left or last grew; zero if an earlier run left it
	removedAt time.Time // when it was first seen without a name; zero while it has one
	grewLate  bool      // it has grown since it was left
}

// isSpent reports whether l should be closed, so that its blocks are freed. Rotated
// files are removed all the time, and nothing says whether a writer still has one open.
func (l *leftFile) isSpent(now time.Time) bool {
	if l.removedAt.IsZero() {
		return false
	}
	return now.Sub(l.removedAt) > keepRemovedFor && now.Sub(l.activeAt) > keepRemovedFor
}

// mayHaveAWriter reports whether giving l up has to be sealed. An intruder could
// otherwise push the true log out with a run of decoys.
func (l *leftFile) mayHaveAWriter(now time.Time) bool {
	return l.grewLate || now.Sub(l.activeAt) < keepRemovedFor
}

// leave keeps a file that has been read up to offset.
func (f *follower) leave(file *os.File, offset int64, activeAt time.Time) {
	left := &leftFile{file: file, inode: inodeOf(file), offset: offset, size: offset, activeAt: activeAt}
	f.left = append(f.left, left)
	if len(f.left) > maxLeftFiles {
		quietest := slices.MinFunc(f.left, func(a, b *leftFile) int { return a.activeAt.Compare(b.activeAt) })
		f.giveUp(quietest, time.Now())
	}
}

// adoptLeftFiles keeps the files that earlier runs have left, from their present ends.
//
// Those were made before the file that is being read. Later ones are still to be read
// from their starts, or are copies, which copytruncate may be writing just now.
//
// Nothing says where the last run stopped in them. So if one has been written to since,
// lines are missing, and that is sealed.
func (f *follower) adoptLeftFiles() {
	readUntil := max(f.at.Modified, f.at.LeftModified) // zero at the first start
	all, _ := listVersions(f.path)                     // in a folder that cannot be listed, no rotation is followed either
	for _, v := range all {
		isEarlier := v.born != 0 && v.born < f.at.Born
		if v.current || !isEarlier {
			continue
		}
		if readUntil != 0 && v.size > 0 && v.modified > readUntil {
			f.out.warn("a rotated file was written to while the emitter was down: those lines are lost")
			f.out.input.Report(emitter.SourceLost, 0)
		}
		file, err := v.open()
		if err == nil {
			f.leave(file, v.size, time.Time{})
		}
	}
}

// hasLeft reports whether v is one of the files that the follower has left.
func (f *follower) hasLeft(v version) bool {
	return slices.ContainsFunc(f.left, func(l *leftFile) bool { return l.inode == v.inode })
}

// takeBack closes the left file, if there is one, that is being followed again.
func (f *follower) takeBack(inode uint64) {
	i := slices.IndexFunc(f.left, func(l *leftFile) bool { return l.inode == inode })
	if i >= 0 {
		f.left[i].file.Close()
		f.left = slices.Delete(f.left, i, i+1)
	}
}

func (f *follower) giveUp(l *leftFile, now time.Time) {
	if l.mayHaveAWriter(now) {
		f.out.warn("a rotated file is no longer read, although its writer may still have it open")
		f.out.input.Report(emitter.SourceLost, 0)
	}
	f.takeBack(l.inode)
}

func (f *follower) closeLeftFiles() {
	for _, l := range f.left {
		l.file.Close()
	}
}

// readLeftFiles hands over what was added to the left files, if it is time to look.
func (f *follower) readLeftFiles() {
	now := time.Now()
	if now.Sub(f.leftReadAt) < lookEvery {
		return
	}
	f.leftReadAt = now
	for _, l := range slices.Clone(f.left) {
		err := f.readLeftFile(l, now)
		if err != nil {
			f.out.warn("cannot read what was added to a rotated file", "error", err)
			f.out.input.Report(emitter.SourceUnreadable, 0)
		}
		if l.isSpent(now) {
			f.giveUp(l, now)
		}
	}
}

// readLeftFilesOnceMore is for a stop, since the next run begins at their ends.
func (f *follower) readLeftFilesOnceMore() {
	f.leftReadAt = time.Time{}
	f.readLeftFiles()
	hasHalfALine := func(l *leftFile) bool { return l.offset < l.size }
	if slices.ContainsFunc(f.left, hasHalfALine) {
		f.out.refuse(1, errCut)
	}
}

func (f *follower) readLeftFile(l *leftFile, now time.Time) error {
	info, err := l.file.Stat()
	if err != nil {
		return err
	}
	hasName := info.Sys().(*syscall.Stat_t).Nlink > 0
	if !hasName && l.removedAt.IsZero() {
		l.removedAt = now
	}
	// No position is spooled until the lines below have been handed over.
	f.at.LeftModified = max(f.at.LeftModified, info.ModTime().UnixNano())
	if info.Size() == l.size {
		return nil
	}
	if info.Size() < l.size {
		f.out.input.Report(emitter.SourceCut, 0)
		l.offset = 0
	}
	if !l.grewLate {
		f.out.log.Warn("a rotated file is still being written to, and is read as well: have its writer reopen it")
	}
	l.grewLate = true
	l.activeAt = now
	l.size = info.Size()

	// The newest file is not read meanwhile.
	f.out.signs.blocked.Add(1)
	defer f.out.signs.blocked.Add(-1)
	return f.handOverAddedLines(l)
}

// handOverAddedLines takes the whole lines between l's offset and its size.
func (f *follower) handOverAddedLines(l *leftFile) error {
	added := io.NewSectionReader(l.file, l.offset, l.size-l.offset)
	in := newScanner(unfinished{added}, 64<<10)
	defer in.wipe()
	in.offset = l.offset
	for {
		line, err := in.line()
		if in.err == errMayGrow {
			return nil // what is left has no newline yet
		}
		if in.err != nil {
			return in.err
		}
		if err == errTooLarge {
			f.out.refuse(1, err)
		} else if _, err := f.out.put(f.out.abort, line); err != nil {
			return err
		}
		l.offset = in.offset
	}
}

var errMayGrow = errors.New("the file may still grow")

// An unfinished reader never says that its last line is whole. It gives an error only
// when it has no bytes to give.
type unfinished struct{ file io.Reader }

func (u unfinished) Read(p []byte) (int, error) {
	n, err := u.file.Read(p)
	if n > 0 {
		return n, nil
	}
	if err == io.EOF {
		return 0, errMayGrow
	}
	return 0, err
}
