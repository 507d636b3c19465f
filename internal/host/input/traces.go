package input

import (
	"cmp"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

// A follower learns where a log's rotated files go from where its head has gone. That fails if the log
// was missing or empty before a time without looks, or if it has begun again with all that was read. So after
// such a time it searches the folders nearby for new files that are named like the log's. A name does not
// prove whose lines a file has, so the file is not read, and a note is sealed (R25).

// A gap is a time in which a follower did not look: a stop, or a pause.
type gap struct {
	since           int64 // as files' times go
	mayHideFiles    bool  // others may have had the log's name
	mayHideCopies   bool  // the log has changed, and so little of it was read that nothing in it need show a truncation
	readSize        int64 // how much that was. A copy from before a truncation begins with it.
	clockWentBack   bool  // so the times do not show which copies are new
	folderIsAnother bool  // so there may have been any number of others, which no watch has seen
}

// wasAway reports whether the look that is under way ends a gap.
func (f *follower) wasAway() bool { return len(f.gaps) > 0 || time.Since(f.glancedAt) > longestGap }

// gapUntil returns the gap since the last glance. In a folder that was watched throughout, the visits show all files.
func (f *follower) gapUntil(after glance) gap {
	before := f.lastGlance
	isUnwatched := before.folder != after.folder || f.watch.hasFailed
	hadFolders := before.folder != inodeOnDevice{} && after.folder != inodeOnDevice{}
	g := gap{
		since:           f.glancedAt.Add(-fileTimeLag).UnixNano(),
		mayHideFiles:    before.named != after.named && isUnwatched,
		folderIsAnother: hadFolders && before.folder != after.folder,
	}
	if head := f.head(); head != nil && before.named == after.named {
		g.readSize = min(before.size, head.at.offset)
	}
	g.mayHideCopies = after.named != inodeOnDevice{} && before.changed != after.changed && g.readSize <= longestBanner
	return g
}

// gapSince takes the position of the head that a start has found, and how far that head has been read.
func gapSince(head position, readSize int64, all []version) gap {
	g := gap{since: max(head.modified, head.horizon), readSize: readSize}
	if g.since == 0 || time.Since(time.Unix(0, g.since)) <= longestGap && head.inode == 0 {
		return gap{}
	}
	named, _ := currentOf(all)
	g.mayHideFiles = head.inode == 0
	g.mayHideCopies = head.size <= longestBanner && named.fileID == head.fileID && named.modified != head.modified
	g.clockWentBack = g.mayHideCopies && named.current && named.modified < g.since-int64(rotationQuiet)
	return g
}

// noteTraces comes after a look, which has opened the files that it could find, and before any position moves.
func (f *follower) noteTraces() {
	for _, g := range f.gaps {
		if g.folderIsAnother && !f.isMember { // a pattern notes that of its own folders
			f.note(emitter.SourceLost, whyFolderIsAnother)
			continue
		}
		if !g.mayHideFiles && !g.mayHideCopies || f.nameIsOthers {
			continue
		}
		if g.clockWentBack {
			f.note(emitter.SourceCut, "the clock was put back, so nothing shows whether the file was copied and truncated while the emitter was down")
			continue
		}
		trouble := emitter.SourceCut
		if g.mayHideFiles {
			trouble = emitter.SourceLost
		}
		if trace, isFound := f.findTrace(g); isFound {
			f.note(trouble, "the log may have been rotated unseen to "+trace.path+", which is not read")
			if head := f.head(); head != nil && head.file == nil {
				head.modified = time.Now().UnixNano() // or each start would find it again
			}
		} else if _, err := f.suffixes(); g.mayHideFiles && errors.Is(err, fs.ErrPermission) {
			f.note(trouble, "the log's folder cannot be listed, so nothing shows whether another file has had its name")
		}
	}
	f.gaps = nil
}

// findTrace returns a file that was made in a gap, may have lines of the log, and is read by nobody.
func (f *follower) findTrace(g gap) (_ version, isFound bool) {
	own := f.ownFolders()
	log := filepath.Base(f.path)
	target := cmp.Or(targetOf(f.path), f.target.path, f.path)
	named, hasName := versionAt(f.path)
	left := mostSearchedNames
	for folder := range foldersForTraces(own) {
		names := f.folders.namesIfChanged(folder, g.since)
		isHomeOfALog := slices.Contains(names, log) || f.given.has(filepath.Join(folder, log))
		hasOtherLog := isHomeOfALog && !slices.Contains(own, folder)
		for _, name := range names {
			suffix, hasPrefix := strings.CutPrefix(name, log)
			isListed := folder == own[0] && hasPrefix && isSuffixOfRotation(suffix) // so the look has dealt with it
			isLikely := !hasOtherLog && (isNamedAsRotated(name, log) || isNamedAsRotated(name, filepath.Base(target)))
			if isListed || !isLikely {
				continue
			}
			v, isRegular := versionAt(filepath.Join(folder, name))
			isOfGap := v.begun() > g.since && !f.isNewerThanLook(v)
			isAfterAnyTruncation := !g.mayHideFiles && hasName && v.begun() > named.changed
			if isRegular && v.size > 0 && isOfGap && !isAfterAnyTruncation && !f.isAccountedFor(v, g) {
				return v, true
			}
		}
		f.out.signs.showLife()
		if left -= 1 + len(names); left <= 0 {
			break
		}
	}
	return version{}, false
}

// isNewerThanLook reports whether v may come from a rotation since the last look, so that the next will find it.
func (f *follower) isNewerThanLook(v version) bool {
	head := f.head()
	isAfterHead := head != nil && head.file != nil && v.made() >= head.born
	return !f.headHasName() && (isAfterHead || v.made() > f.folder.listedAt.UnixNano())
}

// foldersForTraces adds to foldersAround those one step further that are named like the log's own, as
// /var/log/archive/app is for /var/log/app. Any other so far away is more likely another log's.
func foldersForTraces(own []string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for folder := range foldersAround(own...) {
			if !yield(folder) {
				return
			}
			for _, home := range own {
				namesake := filepath.Join(folder, filepath.Base(home))
				if namesake != home && !yield(namesake) {
					return
				}
			}
		}
	}
}

// bareDate fits the beginning of one that no separator comes before. A shorter number names another log, as in web2.log.
var bareDate = regexp.MustCompile(`^[0-9]{4}[._-]?[0-9]{2}`)

func isNamedAsRotated(name, log string) bool {
	stem := strings.TrimSuffix(log, filepath.Ext(log))
	if !strings.HasPrefix(name, stem) {
		return false
	}
	if isPacked(name) {
		name = strings.TrimSuffix(name, filepath.Ext(name))
	}
	for _, start := range []string{log, stem} {
		if added, hasStart := strings.CutPrefix(name, start); hasStart && bareDate.MatchString(added) {
			return true
		}
	}
	return isLabelled(name, log)
}

// isAccountedFor reports whether some follower reads v, or f has its text in another file, or its beginning shows that it is no copy of the log.
func (f *follower) isAccountedFor(v version, g gap) bool {
	if _, isHeld := f.owners.heldByOther(nil, v); isHeld || f.folder.known[v.listing()] || f.given.covers(v.path) {
		return true
	}
	var isAccounted bool
	err := f.peek(v, func(file *os.File) { isAccounted = f.isAccountedForByText(file, v, g) })
	return err == nil && isAccounted
}

func (f *follower) isAccountedForByText(file *os.File, v version, g gap) bool {
	if head := f.head(); g.readSize > 0 && !isPacked(v.path) && head != nil && !beginsWith(file, head.file, g.readSize) {
		return true
	}
	if isPacked(v.path) {
		if original, isBeingPacked := versionAt(strings.TrimSuffix(v.path, filepath.Ext(v.path))); isBeingPacked {
			return original.size > 0 // it is judged by itself
		}
	}
	return slices.ContainsFunc(f.files, func(l *logFile) bool { return l.isOriginalOf(file, v) })
}

// isOriginalOf reports whether v is a copy of l, or l compressed. A compressed file has the time of its original.
func (l *logFile) isOriginalOf(file *os.File, v version) bool {
	if !isPacked(v.path) {
		return beginsWith(l.file, file, v.size)
	}
	info, err := l.file.Stat()
	return err == nil && isRemoved(info) && info.ModTime().UnixNano() == v.modified
}
