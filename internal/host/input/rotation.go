package input

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// bornAt returns when a file was made, or zero. An empty path is for dirfd itself.
func bornAt(dirfd int, path string) int64 {
	var stat unix.Statx_t
	err := unix.Statx(dirfd, path, unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat)
	if err != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*int64(time.Second) + int64(stat.Btime.Nsec)
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// A fileID says which file is meant, whatever its name, and tells nothing of its text.
type fileID struct {
	inode uint64
	born  int64 // zero if the file system does not say. Inodes are used again.
}

// A version is a file that has the log's name, or may have had it.
type version struct {
	fileID
	device   uint64
	user     uint32 // whose it is
	path     string
	modified int64
	changed  int64 // by a write, or by a renaming
	size     int64
	current  bool
	label    label // unless it is current
}

// versionAt describes the file that a path leads to.
func versionAt(path string) (_ version, isRegular bool) {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return version{}, false
	}
	return versionFrom(path, info), true
}

func versionFrom(path string, info fs.FileInfo) version {
	return version{
		fileID:   fileID{inode(info), bornAt(unix.AT_FDCWD, path)},
		device:   inodeOf(info).device,
		user:     info.Sys().(*syscall.Stat_t).Uid,
		path:     path,
		modified: info.ModTime().UnixNano(),
		changed:  info.Sys().(*syscall.Stat_t).Ctim.Nano(),
		size:     info.Size(),
	}
}

func (v version) is(other version) bool { return v.fileID == other.fileID && v.device == other.device }

func (v version) onDevice() inodeOnDevice { return inodeOnDevice{v.device, v.inode} }

// A listing is what a file that is not open is known again by.
type listing struct {
	fileID
	modified int64 // zero if the file system says when files were made
}

// listing adds v's time where its fileID is only an inode. A rotation removes the oldest
// file, and the next log may get that inode and be rotated too before the follower looks.
func (v version) listing() listing {
	if v.born != 0 {
		return listing{fileID: v.fileID}
	}
	return listing{v.fileID, v.modified}
}

// made returns when v was made, as nearly as the file system says.
func (v version) made() int64 { return cmp.Or(v.born, v.modified) }

// begun orders the versions. It is when v was made, unless its text is older than that,
// as that of a file which was unpacked or restored is.
func (v version) begun() int64 { return min(v.made(), v.modified) }

// A label is the count or the date in a rotated file's name.
type label string

func labelOf(suffix string) label { return label(strings.TrimLeft(suffix, "._-")) }

func (l label) count() (uint64, error) { return strconv.ParseUint(string(l), 10, 16) }

func (l label) isCount() bool {
	_, err := l.count()
	return err == nil
}

// isAfter reports whether l names a later file than other does: a lower count, or a
// higher date. A count and a date say nothing of each other.
func (l label) isAfter(other label) bool {
	if l.isCount() != other.isCount() {
		return false
	}
	if !l.isCount() {
		return l > other
	}
	own, _ := l.count()
	others, _ := other.count()
	return own < others
}

// rotatedSuffix fits app.log.1 and app.log-20270131, but nothing compressed.
var rotatedSuffix = regexp.MustCompile(`^[._-][0-9][0-9._-]*$`)

var errRotating = errors.New("the file is being rotated")

// A logName says which names in a folder are those of one log.
type logName struct {
	path    string
	given   *givenPaths
	folders *folders
}

// suffixes returns what the names of the log's other files add to its own.
//
// Another log may be named like a rotated file of this one, as web-2 is beside web. It has a follower
// of its own, to which it is left with its own rotated files.
func (n logName) suffixes() (suffixes []string, _ error) {
	folder, base := filepath.Dir(n.path), filepath.Base(n.path)
	names, err := n.folders.namesWith(folder, base)
	if errors.Is(err, fs.ErrPermission) {
		names = n.countedNames()
	}
	for _, name := range names {
		suffix := name[len(base):]
		if isSuffixOfRotation(suffix) && !n.isOfOtherLog(suffix) {
			suffixes = append(suffixes, suffix)
		}
	}
	return suffixes, err
}

// countedNames finds app.log.1 and those after it, in a folder that cannot be listed.
func (n logName) countedNames() (names []string) {
	for count := range maxOpenFiles {
		path := n.path + "." + strconv.Itoa(count)
		if _, err := os.Lstat(path); err == nil {
			names = append(names, filepath.Base(path))
		} else if missing := count + 1 - len(names); missing > 2 { // there may be no 0, and a rotation frees one name at a time
			break
		}
	}
	return names
}

func isSuffixOfRotation(suffix string) bool {
	return rotatedSuffix.MatchString(suffix) || compressedSuffix.MatchString(suffix)
}

func (n logName) isOfOtherLog(suffix string) bool {
	for end := 1; end <= len(suffix); end++ {
		rest := suffix[end:]
		if (rest == "" || isSuffixOfRotation(rest)) && n.given.covers(n.path+suffix[:end]) {
			return true
		}
	}
	return false
}

// listRotated returns the files that are named like app.log.1.
func (n logName) listRotated() (rotated []version, _ error) {
	suffixes, err := n.suffixes()
	if errors.Is(err, fs.ErrPermission) {
		_, err = os.Stat(n.path) // the log itself can be followed in a folder that cannot be listed
	}
	for _, suffix := range suffixes {
		if !rotatedSuffix.MatchString(suffix) {
			continue
		}
		if v, isRegular := versionAt(n.path + suffix); isRegular {
			v.label = labelOf(suffix)
			rotated = append(rotated, v)
		}
	}
	return rotated, err
}

// versions lists those of the log that no other follower has, oldest first.
func (f *follower) versions() ([]version, error) {
	// A rotation renames several files, and a listing made meanwhile can miss one.
	first, err := f.listVersions()
	if err != nil {
		return nil, err
	}
	second, err := f.listVersions()
	if err == nil && !slices.EqualFunc(first, second, func(a, b version) bool { return a.path == b.path && a.is(b) }) {
		err = errRotating
	}
	return f.withoutOthersFiles(second), err
}

func (f *follower) listVersions() ([]version, error) {
	found, err := f.listRotated()
	if f.isMember && errors.Is(err, fs.ErrNotExist) {
		err = nil // its folder may go with it
	}
	named, hasName := versionAt(f.path)
	named.current = true
	if hasName {
		f.learnTarget(named)
	}
	found = append(found, f.versionsOfTarget()...)
	found = append(found, f.movedVersions(append(slices.Clip(found), named))...)

	// A file that is listed under two names would pass for its own successor.
	var all []version
	for _, v := range found {
		if !v.is(named) && !slices.ContainsFunc(all, v.is) {
			all = append(all, v)
		}
	}
	// File times are coarse. Among equals, a higher count is older, and so is a lower date.
	count := func(v version) uint64 {
		n, _ := v.label.count()
		return n
	}
	slices.SortStableFunc(all, func(a, b version) int {
		return cmp.Or(cmp.Compare(a.begun(), b.begun()), cmp.Compare(count(b), count(a)))
	})
	if hasName {
		all = append(all, named)
	}
	return all, err
}

// withoutOthersFiles leaves out those that another follower has.
func (f *follower) withoutOthersFiles(all []version) []version {
	f.nameIsOthers, f.othersFiles = false, nil
	if named, hasName := currentOf(all); hasName {
		f.othersRank, f.nameIsOthers = f.owners.heldByOther(f, named)
		f.othersBorn, f.othersSize = named.born, named.size
		f.names.record(named)
	}
	return slices.DeleteFunc(all, func(v version) bool {
		_, isOthers := f.owners.heldByOther(f, v)
		if isOthers {
			f.othersFiles = append(f.othersFiles, v)
		}
		return isOthers
	})
}

// currentOf returns the version that has the log's name, if one has.
func currentOf(all []version) (_ version, hasName bool) {
	if len(all) == 0 || !all[len(all)-1].current {
		return version{}, false
	}
	return all[len(all)-1], true
}

// versionOf returns the version that is a given file, if one is.
func versionOf(all []version, id fileID) (_ version, isListed bool) {
	i := slices.IndexFunc(all, func(v version) bool { return v.fileID == id })
	if i < 0 {
		return version{}, false
	}
	return all[i], true
}

// is reports whether v is the file l. While that is open, its device and inode say so. Its fileID
// does not: a snapshot has the same, and overlayfs changes it at the first write.
func (l *logFile) is(v version) bool {
	if l.file == nil {
		return l.fileID == v.fileID
	}
	return l.onDevice() == v.onDevice()
}

// versionIn returns the version that is l, if one is.
func (l *logFile) versionIn(all []version) (_ version, isListed bool) {
	i := slices.IndexFunc(all, l.is)
	if i < 0 {
		return version{}, false
	}
	return all[i], true
}

// renewBirth gives l the birth time by which the next start will find it.
func (l *logFile) renewBirth() {
	if l.file != nil {
		l.born = cmp.Or(bornAt(int(l.file.Fd()), ""), l.born)
	}
}

// compressedSuffix fits app.log.1.gz and app.log-20270131.zst.
var compressedSuffix = regexp.MustCompile(`^([._-][0-9][0-9._-]*)\.[A-Za-z][A-Za-z0-9]*$`)

// compressedTimes returns the times of the versions that are left only in compressed form.
// One that is still being compressed is not among them, since it has yet to get its original's time.
func (n logName) compressedTimes() (times []int64) {
	suffixes, _ := n.suffixes() // the folder was listed a moment ago
	for _, suffix := range suffixes {
		match := compressedSuffix.FindStringSubmatch(suffix)
		if match == nil || slices.Contains(suffixes, match[1]) {
			continue
		}
		if info, err := os.Lstat(n.path + suffix); err == nil {
			times = append(times, info.ModTime().UnixNano())
		}
	}
	return times
}

// lastCompressed returns the latest of the compressedTimes, up to a limit.
func (n logName) lastCompressed(limit time.Time) (last int64) {
	for _, at := range n.compressedTimes() {
		if at <= limit.UnixNano() {
			last = max(last, at)
		}
	}
	return last
}

// isCompressedBetween reports whether a version between two others is left only in
// compressed form. Both its name and its time have to say so: some tools count their
// files upwards, and some date a compressed file by when it was compressed.
func (n logName) isCompressedBetween(own, next version) bool {
	suffixes, _ := n.suffixes() // the folder was listed a moment ago
	for _, suffix := range suffixes {
		match := compressedSuffix.FindStringSubmatch(suffix)
		if match == nil {
			continue
		}
		label := labelOf(match[1])
		isBetween := label.isAfter(own.label) && (next.current || next.label.isAfter(label))
		info, err := os.Lstat(n.path + suffix)
		if isBetween && err == nil && info.ModTime().UnixNano() > own.begun() {
			return true
		}
	}
	return false
}
