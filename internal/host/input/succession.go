package input

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file decides which files a follower opens (R25). A file is one of the log's if it is
// seen with the log's name, or if it may have had that name between two looks. So a file
// that is seen under a rotated name while the head still has the log's name is never one.

var (
	errNotRegular = errors.New("not a regular file")
	errNoRoom     = errors.New("too many rotated files are waiting to be read")
)

// A folder is what a follower knows of the one that its log is in.
type folder struct {
	versions []version // at the last listing
	listedAt time.Time
	modified time.Time        // the folder's own time, just before that
	known    map[listing]bool // rotated files that are not waiting to be opened
}

// look opens the files that have had the log's name since the last look.
func (f *follower) look(now time.Time) error {
	dir, err := os.Stat(filepath.Dir(f.path))
	var modified time.Time
	if err == nil {
		modified = dir.ModTime()
	}
	// A folder's time is coarse, and says nothing of where a link leads.
	isAsListed := modified.Equal(f.folder.modified) && now.Sub(f.folder.listedAt) < lookEvery
	if isAsListed && f.headHasName() {
		return nil
	}
	if !f.isMember {
		f.watch.watch(f.visits, filepath.Dir(f.path), f.out)
	}
	f.watch.watchTarget(f.visits, f.path, f.out)
	all, err := f.versions()
	if err != nil {
		return err
	}
	f.folder.versions, f.folder.listedAt, f.folder.modified = all, now, modified

	_, hasName := currentOf(all)
	f.hasLog.Store(hasName || f.nameIsOthers)
	f.isNameless = false
	before := f.head()
	if before != nil {
		before.renewBirth()
	}
	// If another follower has the log, that also deals with its copies and with what is rotated from now on.
	// But a head that has only just lost the name may have successors which the other cannot find.
	isOthersBusiness := f.nameIsOthers && (f.nameWasOthers || f.head() == nil || f.head().file == nil)
	if !isOthersBusiness {
		err = f.openSuccessors(all, now)
	}
	if hasName || !f.isMember { // a member's log may go for good, and is missed only if another takes its place
		f.noteIfMissing(before, all)
	}
	if err != nil {
		return err
	}
	f.folder.known = map[listing]bool{}
	for _, v := range slices.Concat(all, f.othersFiles) { // a copy that another has read and closed is not new
		f.folder.known[v.listing()] = true
	}
	if f.nameIsOthers {
		f.leaveLogToOther(all, now)
		return nil
	}
	f.nameWasOthers = false
	if hasName {
		f.rememberLinks()
		f.passStrangers(all, now)
		f.noteEmptyCopies(all, now)
		f.noteCompressedCopies(all)
		return nil
	}
	f.noteCompressedWhileMissing()
	err = f.whyNameIsUnusable(all)
	if f.isMember && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		f.isNameless = true
		return nil
	}
	return err
}

// leaveLogToOther is for a name that leads to another follower's file.
func (f *follower) leaveLogToOther(all []version, now time.Time) {
	f.isNameless = true
	if head := f.head(); head != nil {
		head.horizon = max(head.horizon, f.othersBorn, horizonOf(all, now), f.lastCompressed(now))
	}
	if f.nameWasOthers {
		return
	}
	f.nameWasOthers = true
	if f.othersRank == fromItsEnd {
		f.note(emitter.SourceLost, chain.PassedOver, "another input has the file as a rotated one, and reads only what is added to it")
	} else {
		f.out.log.Info("another input reads the file, and its entries have that source")
	}
}

// noteCompressedWhileMissing is for a head that stands for a missing log. A new compressed file
// then shows that the log has been there between two looks, with lines that were never read.
func (f *follower) noteCompressedWhileMissing() {
	head := f.head()
	if head == nil || head.file != nil {
		return
	}
	now := time.Now() // the look may have begun before a pause
	dealtWith := max(head.modified, head.horizon)
	isUnread := func(at int64) bool { return at > dealtWith && at <= now.UnixNano() && !f.hasRotatedFileOf(at) }
	unread := slices.DeleteFunc(f.compressedTimes(), func(at int64) bool { return !isUnread(at) })
	if len(unread) > 0 {
		f.note(emitter.SourceLost, chain.PassedOver, "a file was begun, rotated and compressed before it could be opened")
		head.modified = slices.Max(unread)
	}
}

func (f *follower) headHasName() bool {
	head := f.head()
	named, err := os.Stat(f.path)
	return err == nil && head != nil && head.file != nil && inodeOf(named) == head.onDevice()
}

// fileOf returns the open file that is v, or nil.
func (f *follower) fileOf(v version) *logFile {
	i := slices.IndexFunc(f.files, func(l *logFile) bool { return l.file != nil && l.is(v) })
	if i < 0 {
		return nil
	}
	return f.files[i]
}

// openSuccessors opens the versions that come after the head, oldest first.
func (f *follower) openSuccessors(all []version, now time.Time) error {
	named, _ := currentOf(all)
	head := f.head()
	if head != nil && f.fileOf(named) == head && !head.isLeft {
		return nil
	}
	for _, v := range all {
		// A file that was unpacked or restored is new, but its text is older than the head.
		isOld := f.folder.known[v.listing()] || f.fileOf(v) != nil || head != nil && v.modified < head.born
		if isOld && !v.current {
			continue
		}
		err := f.openSuccessor(v, all, now)
		if err != nil && (v.current || err == errRotating || err == errNoRoom) {
			return err
		}
		if err != nil {
			f.note(emitter.SourceLost, chain.PassedOver, fmt.Sprint("a rotated file cannot be read: ", err))
		}
		f.folder.known[v.listing()] = true
	}
	return nil
}

// openSuccessor makes v the head.
func (f *follower) openSuccessor(v version, all []version, now time.Time) error {
	before := f.head()
	next := f.fileOf(v) // it may have been given the name back
	if next == nil {
		if !f.makeRoom() {
			return errNoRoom
		}
		file, err := f.open(v)
		if err != nil {
			return err
		}
		next = &logFile{file: file, fileFacts: fileFacts{fileID: v.fileID, modified: v.modified, neverHadName: true}, arrival: f.arrivalOf(v)}
		if !v.current && f.mayBeBackup(next, v, all) {
			file.Close()
			f.note(emitter.SourceLost, chain.PassedOver, "a rotated file has nothing but what another begins with, and is passed over as a backup")
			return nil
		}
		if !v.current && f.wasUnpacked(file, v) {
			file.Close()
			f.note(emitter.SourceLost, chain.PassedOver, "a rotated file has the text of an old compressed one, and is passed over as unpacked")
			return nil
		}
		f.noteCompressedWhileMissing()
		if !v.current && (f.nameWasOthers || f.nameIsOthers) {
			f.note(emitter.SourceLost, chain.Copied, "a rotated file is read that may be a copy of what another input has read")
		}
		if isYoungerThanLog(v, all) {
			f.note(emitter.SourceCut, chain.Copied, "the file was copied before it could be opened: if it was then truncated, any lines that came in between are lost")
		}
		if before != nil && before.fileID == v.fileID {
			f.note(emitter.SourceLost, chain.Gone, "a snapshot of the file has taken its place, and is read from its start")
		}
		f.add(next)
	}
	f.moveToEnd(next)
	next.isLeft, next.isAtRest, next.isCopy, next.isMissed = false, false, false, false
	if v.current {
		next.neverHadName = false
	}
	next.waitingSince = time.Time{}
	next.horizon = max(next.horizon, v.born-1)
	if v.current {
		next.horizon = max(next.horizon, horizonOf(all, now), f.lastCompressed(now))
	}
	if before == nil || before == next {
		return nil
	}
	next.horizon = max(next.horizon, before.horizon)
	own, isListed := before.versionIn(all)
	if isListed && f.isCompressedBetween(own, v) {
		f.note(emitter.SourceLost, chain.PassedOver, "a rotated file was compressed before it was read: use delaycompress")
	}
	if before.file == nil {
		f.close(before)
	}
	return nil
}

// isYoungerThanLog reports whether a rotated file was made after the one that has the log's name.
// It is then a copy of that, and never had the name itself.
func isYoungerThanLog(v version, all []version) bool {
	named := all[len(all)-1]
	return named.current && named.born != 0 && v.born > named.born
}

// horizonOf returns a time by which all the rotated files had been begun, and last written to.
func horizonOf(all []version, now time.Time) (horizon int64) {
	for _, v := range all {
		for _, at := range [...]int64{v.begun(), v.modified} {
			if !v.current && at <= now.UnixNano() {
				horizon = max(horizon, at)
			}
		}
	}
	return horizon
}

// mayBeBackup reports whether the head, or the file with the log's name, begins with all of a
// rotated file that was never seen with that name. A log may also begin just as the one before
// it did, so one that is counted like the rotated head is not taken for a backup of that.
func (f *follower) mayBeBackup(rotated *logFile, v version, all []version) bool {
	if v.size == 0 {
		return false
	}
	if head := f.head(); head != nil && head.file != nil {
		own, isListed := head.versionIn(all)
		isNamedAlike := isListed && own.label.isCount() && v.label.isCount()
		if !isNamedAlike && beginsWith(head.file, rotated.file, v.size) {
			return true
		}
	}
	named := all[len(all)-1]
	if !named.current || v.made() < named.made() {
		return false
	}
	var hasIt bool
	err := f.peek(named, func(file *os.File) { hasIt = beginsWith(file, rotated.file, v.size) })
	return err == nil && hasIt
}

// add gives a file a slot, and the last turn.
func (f *follower) add(l *logFile) {
	l.slot, l.openedAt = f.freeSlot(), time.Now().UnixNano()
	f.moveToEnd(l)
}

func (f *follower) moveToEnd(l *logFile) {
	head := f.head()
	if head == l {
		return
	}
	if head != nil {
		l.turn = head.turn + 1
	}
	f.files = append(slices.DeleteFunc(f.files, func(other *logFile) bool { return other == l }), l)
}

// noteIfMissing takes the head of the last look, and seals a note if that was removed or moved away.
// It is still read, but a writer that opens the log anew may find something else. Each earlier file
// was seen rotated, so its removal is no news, and giveUp says whether it has a writer.
func (f *follower) noteIfMissing(l *logFile, all []version) {
	if l == nil || l.isLeft || l.isMissed {
		return
	}
	if _, isListed := l.versionIn(all); isListed {
		return
	}
	l.isMissed = true
	if !f.wasRemovedAsRotated(l) {
		f.note(emitter.SourceLost, chain.Gone, "the file was removed or replaced, and not rotated")
	}
}

// wasRemovedAsRotated reports whether the last name of an open file was a rotated one, as the kernel still says.
// A rotation that compresses at once must get the same answer whether or not a look falls between its two steps.
func (f *follower) wasRemovedAsRotated(l *logFile) bool {
	path, isRemoved := strings.CutSuffix(f.presentPath(l), " (deleted)")
	log := cmp.Or(f.target.path, f.path)
	return isRemoved && isLabelled(filepath.Base(path), filepath.Base(log))
}

// whyNameIsUnusable is for a log's name that no regular file has. It returns an error if what is
// logged under it would go unread, as it does through a link to /dev/null. After a rotation
// the name may be free for a long time: many daemons make the new file only when they have a line for it.
func (f *follower) whyNameIsUnusable(all []version) error {
	_, err := os.Lstat(f.path)
	if err == nil {
		info, err := os.Stat(f.path)
		if err == nil && info.Mode().IsRegular() {
			return errRotating // it has come since the listing
		}
		if err != nil {
			return err
		}
		return fmt.Errorf("%s is %w", f.path, errNotRegular)
	}
	if head := f.head(); head != nil && os.IsNotExist(err) {
		if _, wasRotated := head.versionIn(all); wasRotated {
			return nil
		}
	}
	return err
}
