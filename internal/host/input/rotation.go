package input

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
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

	"github.com/shardwitness/shardwitness/emitter"
)

// sampleSize bounds the two samples by which a file is recognised.
const sampleSize = 1 << 10

// fileFacts say which file is being read, and tell nothing of its text.
type fileFacts struct {
	Inode    uint64
	Born     int64 // zero if the file system does not say. Inodes are used again.
	Modified int64 // the file's time at the last read. Older files have been read already.
	// NewestRotated is when the newest rotated file was made, of those that there
	// were when this one was begun. It is zero if this one had been rotated by then.
	NewestRotated int64
	// LeftModified is the latest time that an earlier file had when it was last read.
	LeftModified int64
}

func (facts fileFacts) isOf(v version) bool { return v.inode == facts.Inode && v.born == facts.Born }

// withoutFile returns the facts that still hold between two files.
func (facts fileFacts) withoutFile() fileFacts {
	return fileFacts{Modified: facts.Modified, LeftModified: facts.LeftModified}
}

// A place is where a followed file has been read to. It has checksums of the bytes
// at the file's start and before Offset, by which a truncation is noticed whatever
// follows it. They stay in memory, and only while those bytes are in a file: what
// goes on the disk is a position.
type place struct {
	fileFacts
	Offset     int64
	Lines      int64 // before Offset
	Unended    bool  // the last of them had no newline
	Head, Tail sample
}

type sample struct{ Size, Sum uint32 }

func sampleOf(f *os.File, offset, size int64) (sample, error) {
	var buf [sampleSize]byte
	defer clear(buf[:])
	_, err := f.ReadAt(buf[:size], offset)
	return sample{uint32(size), crc32.ChecksumIEEE(buf[:size])}, err
}

// startOf returns the place at which a version of path begins, given how far the
// earlier ones have been read.
func startOf(path string, f *os.File, read fileFacts) place {
	facts := read.withoutFile()
	facts.Inode = inodeOf(f)
	facts.Born = bornAt(int(f.Fd()), "")
	all, _ := listVersions(path) // in a folder that cannot be listed, no copy is found either
	isCurrent := slices.ContainsFunc(all, func(v version) bool { return v.current && facts.isOf(v) })
	for _, v := range all {
		if isCurrent && !v.current {
			facts.NewestRotated = max(facts.NewestRotated, v.made())
		}
	}
	return place{fileFacts: facts}
}

// after returns the place that follows a line that begins at start, and is the
// file's number-th.
func (p place) after(start int64, line []byte, number, modified int64) place {
	if start == int64(p.Head.Size) {
		head := line[:min(len(line), sampleSize-int(start))]
		p.Head = sample{p.Head.Size + uint32(len(head)), crc32.Update(p.Head.Sum, crc32.IEEETable, head)}
	}
	tail := line[max(0, len(line)-sampleSize):]
	p.Tail = sample{uint32(len(tail)), crc32.ChecksumIEEE(tail)}
	p.Offset, p.Modified = start+int64(len(line)), modified
	p.Lines, p.Unended = number, line[len(line)-1] != '\n'
	return p
}

// isIn reports whether f has the bytes that led up to p.
func (p place) isIn(f *os.File) bool {
	has := func(want sample, offset int64) bool {
		got, err := sampleOf(f, offset, int64(want.Size))
		return err == nil && got == want
	}
	return has(p.Head, 0) && has(p.Tail, p.Offset-int64(p.Tail.Size))
}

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

func inodeOf(f *os.File) uint64 {
	info, err := f.Stat()
	if err != nil {
		return 0 // the samples still tell
	}
	return inode(info)
}

// A version is the followed file, or one that it was rotated into.
type version struct {
	path     string
	inode    uint64
	born     int64
	modified int64
	size     int64
	current  bool
	label    label // unless it is current
}

func (v version) is(other version) bool { return v.inode == other.inode && v.born == other.born }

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

// versions lists those of path, oldest first.
func versions(path string) ([]version, error) {
	// A rotation renames several files, and a listing made meanwhile can miss one.
	first, err := listVersions(path)
	if err != nil {
		return nil, err
	}
	second, err := listVersions(path)
	if err == nil && !slices.EqualFunc(first, second, func(a, b version) bool { return a.path == b.path && a.inode == b.inode }) {
		err = errRotating
	}
	return second, err
}

func listVersions(path string) ([]version, error) {
	dir, base := filepath.Split(path)
	names, err := os.ReadDir(dir)
	var rotated, current []version
	for _, name := range names {
		suffix, ok := strings.CutPrefix(name.Name(), base)
		if !ok || suffix != "" && !rotatedSuffix.MatchString(suffix) {
			continue
		}
		info, err := os.Stat(path + suffix)
		if err != nil || !info.Mode().IsRegular() {
			continue
		}
		v := version{
			path:     path + suffix,
			inode:    inode(info),
			born:     bornAt(unix.AT_FDCWD, path+suffix),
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
	return append(rotated, current...), err
}

func (v version) open() (*os.File, error) {
	f, err := openRegular(v.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && inodeOf(f) != v.inode {
		f.Close()
		return nil, errRotating
	}
	return f, err
}

// openRegular opens nothing but a regular file. /dev/null would pass for a log with
// nothing in it, and a plain open of a named pipe would never return.
func openRegular(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file", path)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// oldestAfter returns the first version that has anything and was written after a time.
func oldestAfter(all []version, modified int64) (version, bool) {
	for _, v := range all {
		if v.size > 0 && (v.current || v.modified > modified) {
			return v, true
		}
	}
	return version{}, false
}

// copySlack is how much older than the last read a copy may be: the file goes on
// growing, and being read, between its copying and its truncation.
const copySlack = int64(time.Minute)

// reopen opens the version that has p: the same file under whatever name, or else
// the copy made before it was truncated. Failing both, it says what has become of
// the file instead.
func reopen(all []version, p place) (*os.File, place, emitter.Trouble, error) {
	for _, same := range []bool{true, false} {
		for _, v := range slices.Backward(all) {
			mayBeCopy := p.Offset > 0 && v.modified >= p.Modified-copySlack
			if same != p.isOf(v) || !same && !mayBeCopy {
				continue
			}
			f, err := v.open()
			if err != nil {
				return nil, p, 0, err
			}
			if p.isIn(f) {
				p.Inode, p.Born = v.inode, v.born
				return f, p, 0, nil
			}
			f.Close()
		}
	}
	if slices.ContainsFunc(all, p.isOf) {
		return nil, p, emitter.SourceCut, nil
	}
	return nil, p, emitter.SourceLost, nil
}

// openNext opens the oldest version of path that was written after a time, or the
// current one if there is no such time, or no such version. It passes over the rotated
// files that have been left, whose later lines are read anyway.
func openNext(path string, modified int64, hasLeft func(version) bool) (*os.File, error) {
	if modified == 0 {
		return openRegular(path)
	}
	all, err := versions(path)
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(v version) bool { return !v.current && hasLeft(v) })
	if v, ok := oldestAfter(all, modified); ok {
		return v.open()
	}
	return openRegular(path)
}
