package input

import (
	"cmp"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/shardwitness/shardwitness/internal/host/descriptors"
)

// Rotations give names of every shape, and in other folders. So a file that has had the log's name is
// found by what it is: the kernel says where an open one has gone, and a start searches for its inode.
// The new name of the head then shows what the files after it are called (R25).

// movedVersions returns the files of the log that are not among those which were found by their names.
func (f *follower) movedVersions(byName []version) (moved []version) {
	for _, path := range f.foundByStart {
		if v, isRegular := versionAt(path); isRegular {
			moved = append(moved, v)
		}
	}
	for _, l := range f.files {
		_, isListed := l.versionIn(byName)
		if isListed || l.file == nil || l.isCopy || l.isLeft && l != f.head() {
			continue
		}
		path, _ := os.Readlink(nameInProc(l.file))
		v, isRegular := versionAt(path)
		if !isRegular || !l.is(v) || !isRotatedName(filepath.Base(path), filepath.Base(f.path)) {
			continue
		}
		moved = append(moved, v)
		if l == f.head() {
			moved = append(moved, f.namedLike(v)...)
		}
	}
	return moved
}

// isRotatedName reports whether a rotation may have given a name to a log. An editor's backup, and
// logrotate's renamecopy, also move the log away. What then has its name may repeat it, and that needs a note.
func isRotatedName(name, log string) bool {
	return name == log || name == log+".old" || strings.ContainsFunc(name[commonStart(name, log):], unicode.IsDigit)
}

// addedLabel fits what a rotation puts into a name.
var addedLabel = regexp.MustCompile(`^([._-][0-9][0-9._:TZ-]*|\.old)$`)

// isLabelled reports whether a name is a log's with a count or a date added, at its end or before its extension.
func isLabelled(name, log string) bool {
	for _, extension := range []string{"", filepath.Ext(log)} {
		rest, hasStem := strings.CutPrefix(name, strings.TrimSuffix(log, extension))
		added, hasExtension := strings.CutSuffix(rest, extension)
		if hasStem && hasExtension && addedLabel.MatchString(added) {
			return true
		}
	}
	return false
}

// commonStart returns the length of what two names begin with alike, less any digits at its end.
func commonStart(a, b string) int {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return len(strings.TrimRight(a[:n], "0123456789"))
}

var digits = regexp.MustCompile(`[0-9]+`)

// namedLike returns the files that may have had the log's name after the head, which is now v. Their
// names differ from v's only in digits, and only where v's differs from the log's.
func (f *follower) namedLike(v version) (later []version) {
	folder, name := filepath.Split(v.path)
	common := max(commonStart(name, filepath.Base(f.path)), commonStart(name, filepath.Base(f.target.path)))
	shapeOf := func(name string) string { return digits.ReplaceAllString(name[common:], "0") }
	names, _ := f.folders.namesWith(filepath.Clean(folder), name[:common]) // without them, only the head is read
	since := cmp.Or(v.born, v.modified)
	for _, other := range names {
		if other == name || shapeOf(other) != shapeOf(name) || f.given.covers(folder+other) {
			continue
		}
		// Whoever has moved the head could otherwise have another user's files read.
		if like, isRegular := versionAt(folder + other); isRegular && like.user == v.user && like.begun() >= since {
			like.label = label(strings.Join(digits.FindAllString(other[common:], -1), ""))
			later = append(later, like)
		}
	}
	return later
}

// A target is the file that a log's name leads to, if that is a link.
type target struct {
	path string
	user uint32
}

// learnTarget takes the file that has the log's name. While none has, as in a rotation, the last target stays.
func (f *follower) learnTarget(named version) {
	path, err := filepath.EvalSymlinks(f.path)
	if err != nil {
		return
	}
	f.hasLinks = path != f.path
	if path == filepath.Join(realPath(filepath.Dir(f.path)), filepath.Base(f.path)) {
		f.target = target{}
		return
	}
	// The paths beside it have no link that could be refused. So this link has to be allowed.
	info, err := os.Stat(path)
	defer descriptors.Borrow()()
	if err == nil && inodeOf(info) == named.onDevice() && checkLinks(f.path, info) == nil {
		f.target = target{path, named.user}
	}
}

// versionsOfTarget returns the rotated files beside the target that are of the same user.
func (f *follower) versionsOfTarget() []version {
	if f.target.path == "" {
		return nil
	}
	rotated, _ := logName{path: f.target.path, given: f.given, folders: f.folders}.listRotated()
	return slices.DeleteFunc(rotated, func(v version) bool { return v.user != f.target.user })
}

// searchFor looks for the files of the last run that no longer have one of the log's usual names. Where the file
// system does not say when files were made, any other file could have got the inode, and none is looked for.
func (f *follower) searchFor(stored []storedFile) {
	f.foundByStart = nil
	all, _ := f.listVersions() // the start lists them again, and reports any trouble
	sought := map[fileID]bool{}
	for _, s := range stored {
		if _, isListed := versionOf(all, s.fileID); !isListed && s.inode != 0 && s.born != 0 {
			sought[s.fileID] = true
		}
	}
	f.missedByStart = sought
	if len(sought) == 0 {
		return
	}
	left := mostSearchedNames
	for folder := range foldersAround(f.ownFolders()...) {
		if len(sought) == 0 || left <= 0 {
			return
		}
		left -= 1 + f.searchIn(folder, sought)
		f.out.signs.showLife()
	}
}

// searchIn takes the files that it finds out of those that are sought, and returns how many names the folder has.
// A rotation can hide a file from one reading, so a folder that has changed meanwhile is read again.
func (f *follower) searchIn(folder string, sought map[fileID]bool) (names int) {
	for range mostReadingsOfAFolder {
		found, isWhole := f.folders.index(folder)
		names = found.names
		for id := range sought {
			if path := found.paths[id]; path != "" {
				delete(sought, id)
				f.foundByStart = append(f.foundByStart, path)
			}
		}
		if len(sought) == 0 || isWhole {
			break
		}
	}
	return names
}

// ownFolders returns the folder of the log, and that of its link's target.
func (f *follower) ownFolders() []string {
	own := []string{realPath(filepath.Dir(f.path))}
	if target, err := os.Readlink(f.path); err == nil { // which may lead nowhere just now
		if !filepath.IsAbs(target) {
			target = filepath.Join(own[0], target)
		}
		own = append(own, filepath.Dir(realPath(target)))
	}
	return own
}

// foldersAround yields some folders. Then come the folders in those, the ones above them, and the ones beside them.
func foldersAround(own ...string) iter.Seq[string] {
	return func(yield func(string) bool) { visitAround(own, yield) }
}

func visitAround(own []string, yield func(string) bool) {
	var above []string
	for _, folder := range own {
		above = append(above, filepath.Dir(folder))
	}
	seen := map[string]bool{}
	visit := func(folder string) (goesOn bool) {
		wasSeen := seen[folder]
		seen[folder] = true
		return wasSeen || yield(folder)
	}
	for _, level := range [][]string{own, above} {
		for _, folder := range level {
			if !visit(folder) {
				return
			}
		}
		for _, folder := range level {
			entries, _ := descriptors.ReadDir(folder)
			for _, entry := range slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return !e.IsDir() }) {
				if !visit(filepath.Join(folder, entry.Name())) {
					return
				}
			}
		}
	}
}
