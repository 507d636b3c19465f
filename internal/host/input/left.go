package input

import (
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
)

// A daemon writes to the file that it has open, whatever that is called. An intruder
// can rename a log as a rotation would, put a decoy in its place, and never tell the
// daemon. So a follower keeps the files that it has left open, and reads what is still
// added to them (R25).

// A leftFile is what decides when a follower closes a file.
type leftFile struct {
	activeAt  time.Time // when it was left or last grew; zero if it is from before the first start
	removedAt time.Time // when it was first seen without a name; zero while it has one
	grewLate  bool      // it has grown since it was left, and the operator has been told
}

// isSpent reports whether l should be closed, so that its blocks are freed.
func (l *leftFile) isSpent(now time.Time) bool {
	if l.removedAt.IsZero() {
		return false
	}
	return now.Sub(l.removedAt) > keepRemovedFor && now.Sub(l.activeAt) > keepRemovedFor
}

// leave is for a file that has had its turn, and that a later one has overtaken.
func (f *follower) leave(l *logFile, now time.Time) {
	if l.isCopy {
		f.close(l)
		return
	}
	if !l.isLeft {
		l.isLeft, l.activeAt = true, now
	}
	// File times are coarse, so only a time that is well past shows a later write by changing.
	l.isAtRest = l.at.offset == l.size && now.Sub(time.Unix(0, l.modified)) >= rotationQuiet && !l.hasGrown() && l.isChecked()
}

// watchLeft takes what l is like at the start of a round.
func (f *follower) watchLeft(l *logFile, info fs.FileInfo, now time.Time) {
	hasName := info.Sys().(*syscall.Stat_t).Nlink > 0
	if !hasName && l.removedAt.IsZero() {
		l.removedAt = now
	}
	if !l.isLeft || info.Size() <= l.size {
		return
	}
	if !l.grewLate {
		f.out.log.Warn("a rotated file is still being written to, and is read as well: have its writer reopen it")
	}
	l.grewLate, l.activeAt = true, now
}

func (f *follower) closeSpentFiles(now time.Time) {
	for _, l := range slices.Clone(f.files) {
		if l.isLeft && !l.isDue && l.isSpent(now) {
			f.giveUp(l)
		}
	}
}

// hasRoom reports whether another file may be opened. Members come and go, so they share one bound.
func (f *follower) hasRoom() bool {
	if f.isMember && len(f.files) >= minOpenFiles && f.owners.count() >= maxOpenFilesWithMembers {
		return false
	}
	return len(f.files) < f.maxFiles
}

// makeRoom reports whether another file may be opened. To that end it gives up the
// quietest of those that have nothing to be read.
func (f *follower) makeRoom() bool {
	if f.hasRoom() {
		return true
	}
	hasLines := func(l *logFile) bool { return l == f.head() || l.searched < l.size || l.hasGrown() }
	idle := slices.DeleteFunc(slices.Clone(f.files), hasLines)
	if len(idle) == 0 {
		return false
	}
	f.giveUp(slices.MinFunc(idle, func(a, b *logFile) int { return a.activeAt.Compare(b.activeAt) }))
	return true
}

// giveUp closes a file, and seals a note unless it can have no more lines. An intruder could
// otherwise remove the true log while its daemon is quiet, or push it out with a run of decoys.
func (f *follower) giveUp(l *logFile) {
	hasUnread := l.at.offset < l.size || l.hasGrown()
	if !l.isChecked() {
		l.readAgain(f.out.abort, lastRecheck) // the file is given up whatever comes of it
	}
	if l.hasFailedItsCheck() {
		f.note(emitter.SourceCut, "a file that is no longer read was rewritten")
	}
	isGone := closeForGood(l.file)
	if hasUnread || !isGone {
		f.note(emitter.SourceLost, "a rotated file is no longer read, although a writer may still add to it")
	}
	if l != f.head() {
		f.close(l)
		return
	}
	// The log is abandoned. The slot keeps the horizon, in case the log comes again.
	f.noteOwedChange(l)
	l.lag.end(&f.out.signs)
	facts := fileFacts{modified: time.Now().UnixNano(), turn: l.turn, horizon: max(l.horizon, l.born)}
	*l = logFile{fileFacts: facts, slot: l.slot, saved: l.saved, isStored: l.isStored, isMissed: true}
}

// closeForGood closes a file, and reports whether that was the end of it: it has no name,
// and no other program has it open. Only then does the kernel say that it is deleted.
func closeForGood(file *os.File) bool {
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		file.Close()
		return false
	}
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, nameInProc(file), unix.IN_DELETE_SELF)
	file.Close()
	if err != nil {
		return false
	}
	var event [4 * unix.SizeofInotifyEvent]byte
	n, _ := unix.Read(events, event[:])
	return n > 0
}

func (f *follower) close(l *logFile) {
	f.noteOwedChange(l)
	l.file.Close()
	l.lag.end(&f.out.signs)
	l.isDue = false
	f.files = slices.DeleteFunc(f.files, func(other *logFile) bool { return other == l })
	if l.isStored {
		f.vacated = append(f.vacated, l.slot)
	}
}
