package input

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

// This file decides when a follower moves on, and to which file. It keeps three rules (R25):
//
//   - Versions are read in the order in which they were begun. Writing to one, or
//     touching it, does not change its place.
//   - Nothing that is done to one version keeps the next waiting for over rotationQuiet.
//   - A later version that is known of, and cannot be read, is sealed as a note.

// A succession is what a follower knows of the files that come after its own.
type succession struct {
	heir        version   // the latest to have had the log's name; without an inode if that is our own
	overtakenAt time.Time // when a later file was first seen to have bytes
	isWaiting   bool      // one has, and that counts in the input's signs
}

// moveOn sets f.next if it is time to leave the file described by info. It then
// returns io.EOF if that file is finished, or errOvertaken if it is still being written to.
func (f *follower) moveOn(info fs.FileInfo, now time.Time) error {
	own, later, err := f.laterVersions(info)
	if err != nil {
		return err
	}
	f.watchHeir(later)

	// Until a later file has bytes, the writer may not have changed over.
	isOvertaken := slices.ContainsFunc(later, func(v version) bool { return v.size > 0 })
	f.setWaiting(isOvertaken)
	if !isOvertaken {
		f.overtakenAt = time.Time{}
		return nil
	}
	if f.overtakenAt.IsZero() {
		f.overtakenAt = now
	}
	isFinished := info.Size() == f.offset && now.Sub(info.ModTime()) >= rotationQuiet
	if !isFinished && now.Sub(f.overtakenAt) < rotationQuiet {
		return nil
	}

	// An empty version gets its turn too, since a daemon may have it open.
	f.next, err = later[0].open()
	if err != nil {
		return err
	}
	if isCompressedBetween(f.path, own, later[0]) {
		f.out.warn("a rotated file was compressed before it was read: use delaycompress")
		f.out.input.Report(emitter.SourceLost, 0)
	}
	if isFinished {
		return io.EOF
	}
	return errOvertaken
}

// setWaiting marks the input as held back while a later file waits. Each file can hold
// up the next for only a moment, but an intruder can put any number of them in a row.
func (f *follower) setWaiting(isWaiting bool) {
	if isWaiting == f.isWaiting {
		return
	}
	f.isWaiting = isWaiting
	if isWaiting {
		f.out.signs.blocked.Add(1)
	} else {
		f.out.signs.blocked.Add(-1)
	}
}

// watchHeir seals a note if a file has had the log's name, and is gone before its turn.
// A daemon that opened it meanwhile now writes where nobody reads.
func (f *follower) watchHeir(later []version) {
	if f.heir.inode != 0 && !slices.ContainsFunc(later, f.heir.is) {
		f.out.warn("a file had the log's name, and was removed or moved away before it was read")
		f.out.input.Report(emitter.SourceLost, 0)
		f.heir = version{}
	}
	if len(later) > 0 && later[len(later)-1].current {
		f.heir = later[len(later)-1]
	}
}

// laterVersions returns the version described by info, and those that are still to be read
// after it. One that was removed or replaced is read on for as long as it is written to,
// but the stream has to say what happened.
func (f *follower) laterVersions(info fs.FileInfo) (own version, later []version, err error) {
	named, err := os.Stat(f.path)
	if err == nil && os.SameFile(named, info) {
		return version{}, nil, nil
	}
	all, err := versions(f.path)
	if err != nil {
		return version{}, nil, err
	}
	i := slices.IndexFunc(all, func(v version) bool { return v.inode == inode(info) })
	isGone := i < 0
	if isGone && !f.gone {
		f.gone = true
		f.out.log.Warn("the file was removed or replaced, and not rotated")
		f.out.input.Report(emitter.SourceLost, 0)
	}
	if isNameUnusable(f.path, isGone) {
		f.out.warn("the log's name is not that of a regular file")
		f.out.input.Report(emitter.SourceUnreadable, 0)
	}
	if !isGone {
		own = all[i]
	}

	for _, v := range all[i+1:] {
		wasThereBefore := v.made() <= f.at.NewestRotated
		if isGone {
			wasThereBefore = v.modified <= info.ModTime().UnixNano()
		}
		isOld := wasThereBefore || f.hasLeft(v) || !isGone && isBackupOf(own, v)
		if v.current || !isOld {
			later = append(later, v)
		}
	}
	return own, later, nil
}

// isNameUnusable reports whether what is logged under a name would go unread, as it
// does through a link to /dev/null. After a rotation the name may be free for a long
// time: many daemons make the new file only when they have a line for it.
func isNameUnusable(path string, wasRemoved bool) bool {
	if _, err := os.Lstat(path); os.IsNotExist(err) {
		return wasRemoved
	}
	info, err := os.Stat(path)
	return err != nil || !info.Mode().IsRegular()
}

// isBackupOf reports whether someone has made v as a copy of own. Its text alone does not
// show that, since a log may begin just as the one before it did. It must also be named
// in another manner than the rotated file is.
func isBackupOf(own, v version) bool {
	if v.current || v.label.isCount() == own.label.isCount() {
		return false
	}
	isCopy, err := beginsWith(own, v)
	return err == nil && isCopy && v.size > 0
}

// compressedSuffix fits app.log.1.gz and app.log-20270131.zst.
var compressedSuffix = regexp.MustCompile(`^([._-][0-9][0-9._-]*)\.[A-Za-z][A-Za-z0-9]*$`)

// isCompressedBetween reports whether a version between two others is left only in
// compressed form. Both its name and its time have to say so: some tools count their
// files upwards, and some date a compressed file by when it was compressed.
func isCompressedBetween(path string, own, next version) bool {
	if own.inode == 0 {
		return false // that it is gone has been sealed already
	}
	dir, base := filepath.Split(path)
	names, _ := os.ReadDir(dir) // it was listed a moment ago
	for _, name := range names {
		suffix, isOfLog := strings.CutPrefix(name.Name(), base)
		match := compressedSuffix.FindStringSubmatch(suffix)
		if !isOfLog || match == nil {
			continue
		}
		label := labelOf(match[1])
		isBetween := label.isAfter(own.label) && (next.current || next.label.isAfter(label))
		info, err := name.Info()
		if isBetween && err == nil && info.ModTime().UnixNano() > own.begun() {
			return true
		}
	}
	return false
}
