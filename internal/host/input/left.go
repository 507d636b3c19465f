package input

import (
	"context"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/descriptors"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A daemon writes to the file that it has open, whatever that is called. An intruder
// can rename a log as a rotation would, put a decoy in its place, and never tell the
// daemon. So a follower keeps the files that it has left open, and reads what is still
// added to them (R25).

// A leftFile is what decides when a follower closes a file.
type leftFile struct {
	activeAt     time.Time // when it was left or last grew; zero if it is from before the first start
	removedAt    time.Time // when it was first seen without a name; zero while it has one
	hurriedBytes int64     // how much of it is still to be read again at full pace, since it was removed
	grewLate     bool      // it has grown since it was left, and the operator has been told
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
	l.isAtRest = l.at.offset == l.size && now.Sub(time.Unix(0, l.modified)) >= rotationQuiet && !l.hasGrown() && l.isChecked() && !l.isPadded()
}

func isRemoved(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 0 }

// watchLeft takes what l is like at the start of a round.
func (f *follower) watchLeft(l *logFile, info fs.FileInfo, now time.Time) {
	if isRemoved(info) && l.removedAt.IsZero() {
		l.removedAt = now
		l.hurriedBytes = 2 * info.Size() // for the recheck that is under way, and one more
	}
	if !l.isLeft || l.textSize(info) <= l.size {
		return
	}
	if !l.grewLate {
		f.out.log.Warn("a rotated file is still being written to, and is read as well: have its writer reopen it")
	}
	l.grewLate, l.activeAt = true, now
}

func (f *follower) closeSpentFiles(now time.Time) {
	for _, l := range slices.Clone(f.files) {
		if l.isLeft && !l.isDue && l.isSpent(now) && l.isChecked() {
			f.giveUp(l)
		}
	}
}

// hasRoom reports whether another file may be opened. Members come and go, so they share one bound.
func (f *follower) hasRoom() bool {
	mostOfAll := descriptors.Limit() / 2 // so that old files do not keep live logs out
	if f.isMember {
		mostOfAll = min(mostOfAll, maxOpenFilesWithMembers)
	}
	if len(f.files) >= minOpenFiles && f.owners.count() >= mostOfAll {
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
	for range 2 { // the recheck that is under way may not reach the end
		if !l.isChecked() && !l.hasFailedItsCheck() {
			l.readAgain(context.Background(), lastRecheck) // after an error it is not checked
		}
	}
	if l.hasFailedItsCheck() {
		f.note(emitter.SourceCut, chain.Changed, "a file that is no longer read was rewritten")
	} else if !l.isChecked() {
		f.note(emitter.SourceCut, chain.Unchecked, "a file is closed before its second reading has shown that it was not rewritten")
	}
	if !l.removedAt.IsZero() {
		f.owners.release(l.onDevice())
	}
	closed := closeForGood(l.file)
	isGone := closed.isGone()
	if hasUnread || !isGone {
		f.note(emitter.SourceLost, chain.Closed, "a rotated file is no longer read, although a writer may still add to it")
	}
	if !isGone && !l.removedAt.IsZero() {
		f.closed = append(f.closed, closed)
	} else {
		closed.forget()
	}
	f.forget(l)
}

// forget is for a file that f no longer has open.
func (f *follower) forget(l *logFile) {
	if l != f.head() {
		f.close(l)
		return
	}
	// The log is gone. The slot keeps the horizon, in case the log comes again.
	f.noteOwedChange(l)
	l.lag.end(&f.out.signs)
	facts := fileFacts{modified: time.Now().UnixNano(), turn: l.turn, horizon: max(l.horizon, l.born)}
	*l = logFile{fileFacts: facts, slot: l.slot, saved: l.saved, isStored: l.isStored, isMissed: true}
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
