package input

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/descriptors"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// The kernel reports a write to a removed file under that file's last name, and fanotify adds which file it was.
// So a write is lost if it is reported under a log's name, and its file neither has that name nor is open
// here. That takes no memory of earlier runs (R25). Where there is no fanotify, such a file is outside a report's scope.

// writtenFiles shares one instance of fanotify among all inputs. Nobody calls a file system while holding its lock.
type writtenFiles struct {
	mu       sync.Mutex
	fanotify int
	failure  error // why there is no instance
	folders  map[folderHandle][]*writtenFolder
	opened   map[fileHandle]*os.File // by a follower
	closed   map[fileHandle]bool     // lately, so writes that were read may still be reported
	sweptAt  time.Time
	buffer   [32 << 10]byte
}

// A writtenFolder has the reports of one folder for one input.
type writtenFolder struct {
	path    string
	handle  folderHandle
	isOfLog func(path string) bool

	// These are under the lock of the writtenFiles.
	writes         map[namedWrite]bool
	changed        map[string]bool // the paths that have come or gone since the last look
	changedEarlier map[string]bool // and between the two before it
}

type namedWrite struct {
	path string
	file fileHandle
}

func newWrittenFiles() *writtenFiles {
	w := &writtenFiles{folders: map[folderHandle][]*writtenFolder{}, opened: map[fileHandle]*os.File{}}
	w.fanotify, w.failure = openFanotify()
	return w
}

func (w *writtenFiles) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failure == nil {
		unix.Close(w.fanotify)
		w.failure = errStopped
	}
}

// addOpened takes a file whose writes will be read until it is closed.
func (w *writtenFiles) addOpened(file *os.File) {
	handle, _ := handleAt(int(file.Fd()), "", unix.AT_EMPTY_PATH) // without one, it has no reports either
	w.mu.Lock()
	defer w.mu.Unlock()
	w.opened[handle] = file
	w.sweep()
}

// sweep forgets the files that were already closed at the last sweep. The caller holds w.mu.
func (w *writtenFiles) sweep() {
	if time.Since(w.sweptAt) < heldBackAfter {
		return
	}
	w.sweptAt, w.closed = time.Now(), map[fileHandle]bool{}
	for handle, file := range w.opened {
		if !isOpen(file) {
			w.closed[handle] = true
			delete(w.opened, handle)
		}
	}
}

func (w *writtenFiles) watch(folder *writtenFolder) error {
	w.mu.Lock()
	w.folders[folder.handle] = append(w.folders[folder.handle], folder)
	failure := w.failure
	w.mu.Unlock()
	if failure != nil {
		return failure
	}
	const events = unix.FAN_MODIFY | unix.FAN_EVENT_ON_CHILD | unix.FAN_DELETE | unix.FAN_MOVE
	return unix.FanotifyMark(w.fanotify, unix.FAN_MARK_ADD|unix.FAN_MARK_ONLYDIR, events, unix.AT_FDCWD, folder.path)
}

// unwatch leaves the kernel's mark, to which no path may lead any more. That ends with its folder.
func (w *writtenFiles) unwatch(folder *writtenFolder) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.folders[folder.handle] = slices.DeleteFunc(w.folders[folder.handle], func(other *writtenFolder) bool { return other == folder })
	if len(w.folders[folder.handle]) == 0 {
		delete(w.folders, folder.handle)
	}
}

// anyPath has changed if the kernel has dropped reports.
const anyPath = ""

// read takes in what the kernel has queued. The caller holds w.mu.
func (w *writtenFiles) read() {
	if w.failure != nil {
		return
	}
	for event := range fileEventsOf(w.fanotify, w.buffer[:]) {
		if event.mask == unix.FAN_Q_OVERFLOW {
			for _, folder := range slices.Concat(slices.Collect(maps.Values(w.folders))...) {
				folder.changed[anyPath] = true
			}
		}
		isRead := w.isRead(event.file)
		for _, folder := range w.folders[event.folder] {
			folder.add(event, isRead)
		}
	}
}

func (w *writtenFiles) isRead(file fileHandle) bool { return w.opened[file] != nil || w.closed[file] }

func (folder *writtenFolder) add(event fileEvent, isRead bool) {
	path := filepath.Join(folder.path, event.name)
	isWrite := event.mask == unix.FAN_MODIFY
	switch {
	case isWrite && isRead || !folder.isOfLog(path):
	case len(folder.writes)+len(folder.changed) >= mostReportedWrites: // its input hangs
		folder.changed[anyPath] = true
	case isWrite:
		folder.writes[namedWrite{path, event.file}] = true
	default:
		folder.changed[path] = true
	}
}

// findLostWrite returns the last path of a removed file that has been written to since the last call, and that nobody reads.
func (w *writtenFiles) findLostWrite(folder *writtenFolder) (path string, isFound bool) {
	w.mu.Lock()
	w.read()
	w.sweep()
	writes := folder.writes
	folder.writes = map[namedWrite]bool{}
	w.mu.Unlock()

	maps.DeleteFunc(writes, func(write namedWrite, _ bool) bool { return write.mayHaveItsName() })
	if len(writes) > 0 && !folder.awaitReports() {
		clear(writes)
	}

	// A file that has only just lost its name may have had it at the write. unopened.go deals with such a one.
	w.mu.Lock()
	defer w.mu.Unlock()
	w.read()
	hasChanged := func(path string) bool { return folder.changed[path] || folder.changedEarlier[path] }
	for write := range writes {
		if !w.isRead(write.file) && !hasChanged(write.path) && !hasChanged(anyPath) {
			path, isFound = write.path, true
		}
	}
	folder.changedEarlier, folder.changed = folder.changed, map[string]bool{}
	return path, isFound
}

// neverNamed fits what the kernel calls a file that was made with O_TMPFILE.
var neverNamed = regexp.MustCompile(`/#[0-9]+$`)

func (write namedWrite) mayHaveItsName() bool {
	named, err := handleAt(unix.AT_FDCWD, write.path, 0)
	return named == write.file || err != nil && err != unix.ENOENT
}

// awaitReports returns once each change of a name that can be seen has been reported: the kernel
// does both under a lock that a listing takes too. It reports false if the folder has lost its path.
func (folder *writtenFolder) awaitReports() bool {
	defer descriptors.Borrow()()
	if listed, err := os.OpenFile(folder.path, os.O_RDONLY|unix.O_DIRECTORY, 0); err == nil {
		listed.Readdirnames(1)
		listed.Close()
	}
	handle, _ := handleOfFolder(folder.path)
	return handle == folder.handle
}

// A writeWatch is an input's use of the writtenFiles.
type writeWatch struct {
	folders   map[string]*writtenFolder // by a path in each
	lookedAt  time.Time
	lostAt    time.Time
	hasFailed bool
}

// isDue spaces the looks. The kernel keeps its reports meanwhile.
func (w *writeWatch) isDue() bool { return time.Since(w.lookedAt) >= lookEvery }

// look seals a note for any lost write since the last look, and watches the folders of some paths until the next.
// isOfLog says whether a file belongs to the log of such a path. Other inputs call it too.
func (w *writeWatch) look(all *writtenFiles, paths []string, isOfLog func(file, path string) bool, out *sink) {
	before := w.folders
	w.folders, w.lookedAt = map[string]*writtenFolder{}, time.Now()
	for _, folder := range before {
		if path, isFound := all.findLostWrite(folder); isFound {
			w.noteLoss(path, out)
		}
	}
	for _, path := range paths {
		handle, err := handleOfFolder(filepath.Dir(path))
		if known := before[path]; known != nil && known.handle == handle {
			w.folders[path] = known
			delete(before, path)
			continue
		}
		if err == nil {
			w.folders[path] = &writtenFolder{
				path: filepath.Dir(path), handle: handle, isOfLog: func(file string) bool { return isOfLog(file, path) },
				writes: map[namedWrite]bool{}, changed: map[string]bool{},
			}
			err = all.watch(w.folders[path])
		}
		if err != nil && err != unix.ENOENT && err != unix.ENOTDIR && !w.hasFailed {
			w.hasFailed = true
			out.log.Info("fanotify cannot watch a folder, so writes to a log that was removed before this start may go unseen", "folder", filepath.Dir(path), "error", err)
		}
	}
	for _, folder := range before {
		all.unwatch(folder)
	}
}

// noteLoss seals each loss at its own time, so that every window with such a write has it. One that goes on also makes the input unreadable.
func (w *writeWatch) noteLoss(path string, out *sink) {
	goesOn := time.Since(w.lostAt) < heldBackAfter
	w.lostAt = time.Now()
	if goesOn {
		out.input.Report(emitter.SourceUnreadable, 0)
	} else {
		out.warn(whyWrittenUnread, "removed", path)
	}
	out.reportSeen(emitter.SourceLost, chain.WrittenUnread)
}

// end is the last look.
func (w *writeWatch) end(all *writtenFiles, out *sink) { w.look(all, nil, nil, out) }

// noteNamelessWrites covers the log's folder, unless that is left to its pattern, and the folder that its link leads to.
func (f *follower) noteNamelessWrites() {
	var paths []string
	if !f.isMember {
		paths = append(paths, f.path)
	}
	if f.target.path != "" && f.target.path != f.path {
		paths = append(paths, f.target.path)
	}
	isOfLog := func(file, log string) bool {
		return file == log || isLabelled(filepath.Base(file), filepath.Base(log)) && !f.given.has(file)
	}
	f.writeWatch.look(f.written, paths, isOfLog, f.out)
}

func (p *pattern) noteNamelessWrites() {
	var paths []string
	for folder := range p.watched {
		if p.glob.hasLogsIn(folder) {
			paths = append(paths, filepath.Join(folder, filepath.Base(string(p.glob))))
		}
	}
	isOfLog := func(file, _ string) bool {
		isNamedAsLog := p.glob.finds(file) || p.glob.logOf(file) != ""
		return isNamedAsLog && !isPacked(file) && !neverNamed.MatchString(file)
	}
	p.writeWatch.look(p.written, paths, isOfLog, p.out)
}
