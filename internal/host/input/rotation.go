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

// A version is a file that has the log's name, or a name that a rotation gives.
type version struct {
	fileID
	path     string
	modified int64
	size     int64
	current  bool
	label    label // unless it is current
}

func (v version) is(other version) bool { return v.fileID == other.fileID }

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

// A logName says which files in a folder are versions of one log.
type logName struct {
	path string
	// longer are the paths of other followed logs whose names begin with this one's. Such a log may be named
	// like a rotated file of this one, as web-2 is beside web, and it has a follower of its own.
	longer []string
	// targets are the files that the followed paths lead to, for which the same holds.
	targets *targets
}

// suffixOf returns what a name in the log's folder adds to the log's, unless it is not of this log.
func (n logName) suffixOf(name string) (suffix string, isOfLog bool) {
	suffix, isOfLog = strings.CutPrefix(name, filepath.Base(n.path))
	if !isOfLog {
		return suffix, false
	}
	folder := filepath.Dir(n.path)
	isOfOther := func(other string) bool { return isNameOfLog(name, other) && isSameFolder(folder, filepath.Dir(other)) }
	// A target's folder is not looked at again, since its owner may have put a link in its place.
	isOfTarget := func(target string) bool { return isNameOfLog(name, target) && filepath.Dir(target) == realPath(folder) }
	isFollowed := slices.ContainsFunc(n.longer, isOfOther) || slices.ContainsFunc(n.targets.longerThan(n.path), isOfTarget)
	return suffix, !isFollowed
}

// isNameOfLog reports whether name is the last one in a log's path, or one that a rotation makes of that.
func isNameOfLog(name, path string) bool {
	rest, hasPrefix := strings.CutPrefix(name, filepath.Base(path))
	return hasPrefix && (rest == "" || rotatedSuffix.MatchString(rest) || compressedSuffix.MatchString(rest))
}

// isSameFolder reports whether two paths lead to one folder at present, by whatever links or mounts.
func isSameFolder(a, b string) bool {
	if a == b {
		return true
	}
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// versions lists those of the log, oldest first.
func (n logName) versions() ([]version, error) {
	// A rotation renames several files, and a listing made meanwhile can miss one.
	first, err := n.listVersions()
	if err != nil {
		return nil, err
	}
	second, err := n.listVersions()
	if err == nil && !slices.EqualFunc(first, second, func(a, b version) bool { return a.path == b.path && a.is(b) }) {
		err = errRotating
	}
	return second, err
}

func (n logName) listVersions() ([]version, error) {
	path := n.path
	dir := filepath.Dir(path)
	names, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrPermission) {
		_, err = os.Stat(path) // the log itself can be followed in a folder that cannot be listed
	}
	var suffixes []string
	for _, name := range names {
		suffix, isOfLog := n.suffixOf(name.Name())
		if isOfLog && rotatedSuffix.MatchString(suffix) {
			suffixes = append(suffixes, suffix)
		}
	}
	var rotated, current []version
	for _, suffix := range append(suffixes, "") {
		info, err := os.Stat(path + suffix)
		if err != nil || !info.Mode().IsRegular() {
			continue
		}
		v := version{
			fileID:   fileID{inode(info), bornAt(unix.AT_FDCWD, path+suffix)},
			path:     path + suffix,
			modified: info.ModTime().UnixNano(),
			size:     info.Size(),
			current:  suffix == "",
			label:    labelOf(suffix),
		}
		if v.current {
			current = append(current, v)
			continue
		}
		// A file that is listed under two names would pass for its own successor.
		if !slices.ContainsFunc(rotated, v.is) {
			rotated = append(rotated, v)
		}
	}
	// File times are coarse. Among equals, a higher count is older, and so is a lower date.
	count := func(v version) uint64 {
		n, _ := v.label.count()
		return n
	}
	slices.SortStableFunc(rotated, func(a, b version) int {
		return cmp.Or(cmp.Compare(a.begun(), b.begun()), cmp.Compare(count(b), count(a)))
	})
	// A second name of the log itself is no rotated file.
	if len(current) > 0 {
		rotated = slices.DeleteFunc(rotated, current[0].is)
	}
	return append(rotated, current...), err
}

// versionOf returns the version that is a given file, if one is.
func versionOf(all []version, id fileID) (_ version, isListed bool) {
	i := slices.IndexFunc(all, func(v version) bool { return v.fileID == id })
	if i < 0 {
		return version{}, false
	}
	return all[i], true
}

// compressedSuffix fits app.log.1.gz and app.log-20270131.zst.
var compressedSuffix = regexp.MustCompile(`^([._-][0-9][0-9._-]*)\.[A-Za-z][A-Za-z0-9]*$`)

// compressedTimes returns the times of the versions that are left only in compressed form.
// One that is still being compressed is not among them, since it has yet to get its original's time.
func (n logName) compressedTimes() (times []int64) {
	dir, base := filepath.Split(n.path)
	names, _ := os.ReadDir(dir) // it was listed a moment ago
	for _, name := range names {
		suffix, isOfLog := n.suffixOf(name.Name())
		if !isOfLog {
			continue
		}
		match := compressedSuffix.FindStringSubmatch(suffix)
		if match == nil {
			continue
		}
		_, hasOriginal := slices.BinarySearchFunc(names, base+match[1], func(other fs.DirEntry, original string) int {
			return strings.Compare(other.Name(), original)
		})
		if info, err := name.Info(); err == nil && !hasOriginal {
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
	dir := filepath.Dir(n.path)
	names, _ := os.ReadDir(dir) // it was listed a moment ago
	for _, name := range names {
		suffix, isOfLog := n.suffixOf(name.Name())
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
