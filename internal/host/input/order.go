package input

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// Where two paths lead to one log, or a file is renamed to another log's name, one writer's files are with
// several followers. So the first line of a file waits until the others have read what they have of
// the files that had any of its names before it (R25).

// names remembers which files the followed paths have led to.
type names struct {
	mu     sync.Mutex
	byPath map[string]nameHistory
}

type nameHistory struct {
	last, before bornFile
}

// A bornFile stands for one file, also after its inode has been used again.
type bornFile struct {
	inodeOnDevice
	born int64
}

func (v version) bornFile() bornFile { return bornFile{v.onDevice(), v.born} }

func newNames() *names { return &names{byPath: map[string]nameHistory{}} }

// record takes the file that a path leads to at present.
func (n *names) record(v version) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if last := n.byPath[v.path].last; last.inodeOnDevice != v.onDevice() {
		n.byPath[v.path] = nameHistory{last: v.bornFile(), before: last}
	}
}

// forgetAllBut drops the names whose files no longer matter.
func (n *names) forgetAllBut(matters func(inodeOnDevice) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.byPath, func(_ string, h nameHistory) bool {
		return !matters(h.last.inodeOnDevice) && !matters(h.before.inodeOnDevice)
	})
}

// sharedBeside returns the paths that last led, together with another path, to some other file on a file's device.
func (n *names) sharedBeside(file inodeOnDevice) (paths []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	first := map[bornFile]string{}
	for path, h := range n.byPath {
		if h.last.device != file.device || h.last.inodeOnDevice == file {
			continue
		}
		if other, isShared := first[h.last]; isShared {
			paths = append(paths, other, path)
		}
		first[h.last] = path
	}
	return paths
}

// before returns the files from which a file has taken over its names.
func (n *names) before(file inodeOnDevice) (files []bornFile) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.byPath {
		if h.last.inodeOnDevice == file {
			files = append(files, h.before)
		}
	}
	return files
}

// earlierFiles are those that have to be read as far as they went at some time.
type earlierFiles struct {
	sizes map[bornFile]int64 // at that time, or the greatest if that is not known
	asOf  time.Time
}

// awaitsEarlierFiles reports whether the first line of l has to wait for another follower.
//
// A file waits only for older ones, and only if all that wait behind it are younger. So no wait goes round in a circle.
func (f *follower) awaitsEarlierFiles(l *logFile, later []*logFile) bool {
	isOlder := func(other *logFile) bool { return other.born < l.born }
	if l.searched > 0 || l.size == 0 || l.isLeft || slices.ContainsFunc(later, isOlder) {
		return false
	}
	if l.earlier == nil {
		l.earlier = f.earlierFilesOf(l)
	}
	for file, size := range l.earlier.sizes {
		if file.born < l.born && f.owners.isUnreadByOther(f, file, size, l.earlier.asOf) {
			return true
		}
	}
	return false
}

func (f *follower) earlierFilesOf(l *logFile) *earlierFiles {
	// A link may have moved on to l since its own follower has looked.
	for _, path := range f.names.sharedBeside(l.onDevice()) {
		if v, isRegular := versionAt(path); isRegular && l.is(v) {
			f.names.record(v)
		}
	}
	earlier := &earlierFiles{sizes: map[bornFile]int64{}, asOf: time.Now()}
	for _, file := range f.names.before(l.onDevice()) {
		earlier.sizes[file] = math.MaxInt64
	}
	for _, listed := range f.othersFiles {
		earlier.sizes[listed.bornFile()] = math.MaxInt64
		if present, _ := versionAt(listed.path); present.is(listed) {
			earlier.sizes[listed.bornFile()] = present.size
		}
	}
	return earlier
}

// markRead is for a file that has had its turn.
func (o *owners) markRead(f *follower, l *logFile) {
	l.readAsOf = l.dueAt
	file := l.onDevice()
	o.mu.Lock()
	defer o.mu.Unlock()
	if held := o.claims[file]; held.by == f {
		held.born, held.searched, held.readAsOf = l.born, l.searched, l.readAsOf
		o.claims[file] = held
	}
}

// isUnreadByOther reports whether a follower other than f has yet to read what a file had at some time.
func (o *owners) isUnreadByOther(f *follower, file bornFile, size int64, asOf time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	held, isHeld := o.claims[file.inodeOnDevice]
	isThatFile := held.born == file.born || held.born == 0
	isUnread := held.searched < size && held.readAsOf.Before(asOf)
	return isHeld && isThatFile && isUnread && held.by != f && !held.by.isStalled.Load()
}

func (o *owners) isHeld(file inodeOnDevice) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, isHeld := o.claims[file]
	return isHeld
}
