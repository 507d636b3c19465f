package input

import (
	"context"
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

// Where two paths lead to one log, or a file is renamed to another log's name, one writer's files are with
// several followers. So the first line of a file waits until the others have read what they have of
// the files that had any of its names before it, or that may have had one while nobody looked (R25).

var errAwaitsOthers = errors.New("another follower has yet to read an earlier file")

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
	// nearby has what is still to be dealt with of each folder's survey.
	nearby [][]version
	asOf   time.Time
}

// awaitEarlierFiles returns errAwaitsOthers if the first line of l still has to wait for another follower when ctx ends.
//
// A file waits only for older ones, and only if all that wait behind it are younger. So no wait goes round in a circle.
func (f *follower) awaitEarlierFiles(ctx context.Context, l *logFile, later []*logFile) error {
	isOlder := func(other *logFile) bool { return other.file != nil && other.born < l.born }
	if l.searched > 0 || l.size == 0 || l.born == 0 || slices.ContainsFunc(later, isOlder) {
		return nil
	}
	if l.earlier == nil {
		if _, err := f.versions(); err == errRotating { // othersFiles may lack one
			return err
		}
		l.earlier = f.earlierFilesOf(l)
	}
	for file, size := range l.earlier.sizes {
		if file.born < l.born && !f.owners.awaitReading(ctx, f, file, size, l.earlier.asOf) {
			return errAwaitsOthers
		}
	}
	for folder, files := range l.earlier.nearby {
		for i, v := range slices.Backward(files) { // the youngest is read last, so one wait will mostly do
			if err := f.awaitNearbyFile(ctx, l, v); err != nil {
				return err
			}
			l.earlier.nearby[folder] = files[:i]
		}
	}
	l.earlier = new(earlierFiles) // which frees the surveys
	return nil
}

// awaitNearbyFile waits for v if that may have had l's name before l. What v is called now says nothing of that.
func (f *follower) awaitNearbyFile(ctx context.Context, l *logFile, v version) error {
	if v.born >= l.born || v.size == 0 {
		return nil
	}
	held, isHeld := f.owners.holderOf(v)
	wasRenamed := v.changed > v.modified || isHeld && held.by.path != v.path
	hadItsNameBefore := isHeld && held.madeAt.UnixNano() < l.born
	hasOtherWriter := v.modified > l.modified
	if !wasRenamed && (hadItsNameBefore || hasOtherWriter) {
		return nil
	}
	if !isHeld {
		return f.awaitFollowerOf(v, l)
	}
	if !f.owners.awaitReading(ctx, f, v.bornFile(), v.size, l.earlier.asOf) {
		return errAwaitsOthers
	}
	return nil
}

// awaitFollowerOf is for an earlier file that nobody has opened yet. It returns nil if nobody will.
func (f *follower) awaitFollowerOf(v version, l *logFile) error {
	err := f.tryOpen(v)
	switch {
	case err == errRotating:
		l.earlier = nil // the survey is out of date
		return err
	case err != nil || f.logCount.Load() >= mostMembers:
		return nil // its follower or its pattern seals that
	case time.Since(l.earlier.asOf) > heldBackAfter:
		f.out.warn("an older log nearby has not been opened, and is no longer waited for")
		f.out.input.Report(emitter.SourceUnreadable, 0)
		l.earlier.nearby = make([][]version, len(l.earlier.nearby))
	}
	return errAwaitsOthers
}

func (f *follower) earlierFilesOf(l *logFile) *earlierFiles {
	// A link may have moved on to l since its own follower has looked.
	for _, path := range f.names.sharedBeside(l.onDevice()) {
		if v, isRegular := versionAt(path); isRegular && l.is(v) {
			f.names.record(v)
		}
	}
	earlier := &earlierFiles{sizes: map[bornFile]int64{}, asOf: time.Now()}
	for _, file := range append(f.names.before(l.onDevice()), f.lastPassedOn.bornFile()) {
		earlier.sizes[file] = math.MaxInt64
	}
	for _, listed := range f.othersFiles {
		earlier.sizes[listed.bornFile()] = math.MaxInt64
		if present, _ := versionAt(listed.path); present.is(listed) {
			earlier.sizes[listed.bornFile()] = present.size
		}
	}
	for _, folder := range f.foldersOfFiles() {
		earlier.nearby = append(earlier.nearby, f.surveys.of(folder, f.logName))
	}
	return earlier
}

// foldersOfFiles returns the log's folder, and those to which its files have been moved.
func (f *follower) foldersOfFiles() []string {
	folders := []string{filepath.Dir(f.path)}
	if f.lastPassedOn.path != "" {
		folders = append(folders, filepath.Dir(f.lastPassedOn.path))
	}
	for _, l := range f.files {
		if l.file != nil {
			folders = append(folders, filepath.Dir(f.presentPath(l)))
		}
	}
	slices.Sort(folders)
	return slices.Compact(folders)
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
	o.wake(file)
}

// wake has those who wait for a file look again. The caller holds o.mu.
func (o *owners) wake(file inodeOnDevice) {
	if turn := o.turns[file]; turn != nil {
		close(turn)
		delete(o.turns, file)
	}
}

// awaitReading reports whether, before ctx has ended, no follower other than f has yet to read what a file had at some time.
func (o *owners) awaitReading(ctx context.Context, f *follower, file bornFile, size int64, asOf time.Time) bool {
	for {
		turn := o.nextTurnIfUnread(f, file, size, asOf)
		if turn == nil {
			return true
		}
		select {
		case <-turn:
		case <-ctx.Done():
			return false
		}
	}
}

func (o *owners) nextTurnIfUnread(f *follower, file bornFile, size int64, asOf time.Time) <-chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	held, isHeld := o.claims[file.inodeOnDevice]
	isUnread := held.searched < size && held.readAsOf.Before(asOf)
	if !isHeld || held.born != file.born || !isUnread || held.by == f || held.by.isStalled.Load() {
		return nil
	}
	if o.turns[file.inodeOnDevice] == nil {
		o.turns[file.inodeOnDevice] = make(chan struct{})
	}
	return o.turns[file.inodeOnDevice]
}

func (o *owners) holderOf(v version) (_ claim, isHeld bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.claimTo(v.bornFile())
}

func (o *owners) isHeld(file inodeOnDevice) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, isHeld := o.claims[file]
	return isHeld
}
