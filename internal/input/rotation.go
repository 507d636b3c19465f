package input

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/codec"
)

// sampleSize bounds the two samples by which a file is recognised.
const sampleSize = 1 << 10

// A place is a position in a followed file. Names change and inodes are reused,
// so it also has checksums of the bytes at the file's start and before Offset.
type place struct {
	Inode      uint64
	Offset     int64
	Modified   int64 // the file's time then. Older files have been read already.
	Head, Tail sample
}

type sample struct{ Size, Sum uint32 }

// after returns the place that follows a line that begins at start.
func (p place) after(start int64, line []byte, modified int64) place {
	if start == int64(p.Head.Size) {
		head := line[:min(len(line), sampleSize-int(start))]
		p.Head = sample{p.Head.Size + uint32(len(head)), crc32.Update(p.Head.Sum, crc32.IEEETable, head)}
	}
	tail := line[max(0, len(line)-sampleSize):]
	p.Tail = sample{uint32(len(tail)), crc32.ChecksumIEEE(tail)}
	p.Offset, p.Modified = start+int64(len(line)), modified
	return p
}

// isIn reports whether f has the bytes that led up to p.
func (p place) isIn(f *os.File) bool {
	var buf [sampleSize]byte
	defer clear(buf[:])
	has := func(s sample, offset int64) bool {
		_, err := f.ReadAt(buf[:s.Size], offset)
		return err == nil && crc32.ChecksumIEEE(buf[:s.Size]) == s.Sum
	}
	return has(p.Head, 0) && has(p.Tail, p.Offset-int64(p.Tail.Size))
}

func (p place) encode() []byte {
	b := codec.U64(codec.U64(codec.U64(make([]byte, 0, 40), p.Inode), uint64(p.Offset)), uint64(p.Modified))
	return codec.U32(codec.U32(codec.U32(codec.U32(b, p.Head.Size), p.Head.Sum), p.Tail.Size), p.Tail.Sum)
}

func (p *place) decode(b []byte) error {
	r := codec.NewReader(b)
	*p = place{r.U64(), int64(r.U64()), int64(r.U64()), sample{r.U32(), r.U32()}, sample{r.U32(), r.U32()}}
	if r.Done() != nil || max(p.Head.Size, p.Tail.Size) > sampleSize || p.Offset < int64(p.Tail.Size) {
		return errors.New("the position in the spool is not one of a followed file")
	}
	return nil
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
	modified int64
	current  bool
	empty    bool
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
		v := version{path + suffix, inode(info), info.ModTime().UnixNano(), suffix == "", info.Size() == 0}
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
		if !v.empty && (v.current || v.modified > modified) {
			return v, true
		}
	}
	return version{}, false
}

// successor opens the version after the one described by info. There is none
// until it has some bytes, since until then the writer may be using the old one.
func successor(path string, info fs.FileInfo) (*os.File, error) {
	if now, err := os.Stat(path); err == nil && os.SameFile(now, info) {
		return nil, nil
	}
	all, err := versions(path)
	if err != nil {
		return nil, err
	}
	since := info.ModTime().UnixNano()
	for i, v := range slices.Backward(all) {
		if v.inode == inode(info) {
			all, since = all[i+1:], 0
			break
		}
	}
	if v, ok := oldestAfter(all, since); ok {
		return v.open()
	}
	return nil, nil
}

// copySlack is how much older than the last read a copy may be: the file goes on
// growing, and being read, between its copying and its truncation.
const copySlack = int64(time.Minute)

// resume opens the version that has p: the same file under whatever name, or else
// the copy made before it was truncated. Failing both, it starts on the next one.
func resume(path string, p place, log *slog.Logger) (*os.File, place, error) {
	if p.Inode == 0 && p.Offset == 0 {
		f, err := os.Open(path)
		return f, place{Inode: inodeOf(f)}, err
	}
	all, err := versions(path)
	if err != nil {
		return nil, p, err
	}
	for _, same := range []bool{true, false} {
		for _, v := range slices.Backward(all) {
			if same != (v.inode == p.Inode) || !same && (p.Offset == 0 || v.modified < p.Modified-copySlack) {
				continue
			}
			f, err := v.open()
			if err != nil {
				return nil, p, err
			}
			if p.isIn(f) {
				p.Inode = v.inode
				return f, p, nil
			}
			f.Close()
		}
	}
	v, ok := oldestAfter(all, p.Modified)
	if !ok {
		return nil, p, errors.New("it is empty or missing")
	}
	f, err := v.open()
	if err != nil {
		return nil, p, err
	}
	log.Warn("the file last read was truncated, compressed or removed: any lines added to it since are lost", "next", v.path)
	return f, place{Inode: v.inode, Modified: p.Modified}, nil
}
