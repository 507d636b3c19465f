package input

import (
	"cmp"
	"errors"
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
	// were when this one was begun.
	NewestRotated int64
}

func (facts fileFacts) isOf(v version) bool { return v.inode == facts.Inode && v.born == facts.Born }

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

// startOf returns the place at which a version of path begins, given that all
// which was last modified by some time has been read.
func startOf(path string, f *os.File, modified int64) place {
	facts := fileFacts{Inode: inodeOf(f), Born: bornAt(int(f.Fd()), ""), Modified: modified}
	all, _ := listVersions(path) // in a folder that cannot be listed, no copy is found either
	for _, v := range all {
		if !v.current {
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
}

// made returns when v was made, as nearly as the file system says.
func (v version) made() int64 { return cmp.Or(v.born, v.modified) }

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
		}
		if v.current {
			current = append(current, v)
		} else {
			rotated = append(rotated, v)
		}
	}
	// File times are coarse. Among equals, a higher count is older, and so is a lower date.
	count := func(v version) int64 {
		n, _ := strconv.ParseUint(v.path[len(path)+1:], 10, 16)
		return int64(n)
	}
	slices.SortStableFunc(rotated, func(a, b version) int {
		return cmp.Or(cmp.Compare(a.modified, b.modified), cmp.Compare(count(b), count(a)))
	})
	return append(rotated, current...), err
}

func (v version) open() (*os.File, error) {
	f, err := os.Open(v.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && inodeOf(f) != v.inode {
		f.Close()
		return nil, errRotating
	}
	return f, err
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

// successor opens the version after the one described by info. There is none
// until it has some bytes, since until then the writer may be using the old one.
// It also reports whether the old one is gone from the versions, and not rotated.
//
// Rotated files that have been left are passed over. One that is still written to
// looks newer than it is, and would be read again from its start.
func successor(path string, info fs.FileInfo, hasLeft func(version) bool) (next *os.File, gone bool, err error) {
	if now, err := os.Stat(path); err == nil && os.SameFile(now, info) {
		return nil, false, nil
	}
	all, err := versions(path)
	if err != nil {
		return nil, false, err
	}
	all = slices.DeleteFunc(all, func(v version) bool { return !v.current && hasLeft(v) })
	since, gone := info.ModTime().UnixNano(), true
	for i, v := range slices.Backward(all) {
		if v.inode == inode(info) {
			all, since, gone = all[i+1:], 0, false
			break
		}
	}
	if v, ok := oldestAfter(all, since); ok {
		next, err = v.open()
	}
	return next, gone, err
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
// current one if there is no such time, or no such version.
func openNext(path string, modified int64) (*os.File, error) {
	if modified == 0 {
		return os.Open(path)
	}
	all, err := versions(path)
	if err != nil {
		return nil, err
	}
	if v, ok := oldestAfter(all, modified); ok {
		return v.open()
	}
	return os.Open(path)
}
