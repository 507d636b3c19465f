package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// The folders of a store, and the endings of the files in them.
const (
	logDir       = "log"
	segmentDir   = "segments"
	catalogueDir = "catalogue"

	logExt      = ".log"
	logIndexExt = ".index"
	segmentExt  = ".segment"
	remoteExt   = ".remote"
	tmpExt      = ".tmp"
)

// A file is a log or a segment. Logs are numbered from 1, and a segment's name
// says which logs' records it holds. So a file that has been replaced is told
// by its name, and one that has been deleted by the gap that it leaves.
type file struct {
	first, last uint64 // log numbers
	generation  uint32 // 0 for a log and its first rewrite; above all that it replaces
	id          uint64 // random

	log *logIndex // nil for a segment
	segmentInfo

	remote  atomic.Bool // the bytes are in the remote store
	retired atomic.Bool // replaced: a reader who misses it must look again

	mu   sync.RWMutex
	bad  map[int64]bool // offsets of the blocks and indexes found damaged
	hurt atomic.Bool    // something in it is damaged
}

// segmentInfo is what is known of a segment without reading it.
type segmentInfo struct {
	size           int64
	pieces         uint64
	since, written int64 // when its records were appended
	oldest, newest int64 // when they were received
}

func newFile(first, last uint64, generation uint32) *file {
	var id [8]byte
	rand.Read(id[:])
	id[0] |= 0x80 // padding must never look like an id
	return &file{first: first, last: last, generation: generation, id: binary.BigEndian.Uint64(id[:])}
}

func (f *file) stem() string {
	return fmt.Sprintf("%012d-%012d-%d-%016x", f.first, f.last, f.generation, f.id)
}

// parseName returns nil for a name that the store did not make.
func parseName(name string) (f *file, ext string) {
	f, ext = new(file), filepath.Ext(name)
	stem := strings.TrimSuffix(name, ext)
	_, err := fmt.Sscanf(stem, "%d-%d-%d-%x", &f.first, &f.last, &f.generation, &f.id)
	if err != nil || f.stem() != stem || f.first == 0 || f.first > f.last || f.last > math.MaxInt64 {
		return nil, ext
	}
	return f, ext
}

func (s *Store) pathOf(f *file, ext string) string {
	if ext == logExt || ext == logIndexExt {
		return filepath.Join(s.dir, logDir, f.stem()+ext)
	}
	return filepath.Join(s.dir, segmentDir, f.stem()+ext)
}

// path returns where the local copy of f is.
func (s *Store) path(f *file) string {
	if f.log != nil {
		return s.pathOf(f, logExt)
	}
	return s.pathOf(f, segmentExt)
}

func (f *file) isBad(offset int64) bool {
	if !f.hurt.Load() {
		return false
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.bad[offset]
}

// markBad reports whether the damage is news.
func (f *file) markBad(offset int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.bad == nil {
		f.bad = map[int64]bool{}
	}
	known := f.bad[offset]
	f.bad[offset] = true
	f.hurt.Store(true)
	return !known
}

// compareFiles puts a file before all that it replaces.
func compareFiles(a, b *file) int {
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last), cmp.Compare(b.generation, a.generation))
}

// A view is the files of a store at one moment. It never changes.
type view struct {
	logs     []*file // oldest first; the last one is being appended to
	segments []*file // oldest first
	byID     map[uint64]*file
	merges   uint64 // how often segments have been replaced
}

// publish makes a new view in which added takes the place of replaced.
func (s *Store) publish(added *file, replaced ...*file) {
	s.viewMu.Lock()
	defer s.viewMu.Unlock()
	old := s.view.Load()
	gone := func(f *file) bool { return slices.Contains(replaced, f) }
	logs := slices.DeleteFunc(slices.Clone(old.logs), gone)
	segments := slices.DeleteFunc(slices.Clone(old.segments), gone)
	merges := old.merges
	if len(segments) < len(old.segments) {
		merges++
	}
	if added.log != nil {
		logs = append(logs, added)
	} else {
		at, _ := slices.BinarySearchFunc(segments, added, compareFiles)
		segments = slices.Insert(segments, at, added)
	}
	s.view.Store(newView(logs, segments, merges))
	for _, f := range replaced {
		f.retired.Store(true)
	}
}

func newView(logs, segments []*file, merges uint64) *view {
	v := &view{logs, segments, make(map[uint64]*file, len(segments)), merges}
	for _, f := range segments {
		v.byID[f.id] = f
	}
	return v
}

// backlog returns the bytes that wait to be rewritten.
func (v *view) backlog() (n int64) {
	for _, f := range v.logs {
		n += f.log.size.Load()
	}
	return n
}
