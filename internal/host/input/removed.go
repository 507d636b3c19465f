package input

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/host/descriptors"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A log that was removed under its writer can be neither opened nor watched by a later run. But the kernel still
// reports its writes to its folder, under its last name. So a follower remembers that name until the machine boots.
// A write that is reported while nothing with that name changes has gone to the removed file (R25).
// nameless.go needs no such guess, but takes fanotify, which old kernels and most containers refuse.

// removedWatches has a place for each instance of inotify, of which a user may have only 128.
// They are kept even if descriptors are short, since writes that nobody watches have no finding.
var removedWatches = make(chan struct{}, mostRemovedWatches)

// A removedLog is the last file of a log that may have a writer and no name.
type removedLog struct {
	path      string // its last; empty if there is none
	hadWriter bool   // for certain, when it was closed
}

// A removedWatch looks for writes to a removedLog.
type removedWatch struct {
	removedLog
	saved removedLog

	inotify  int
	isOpen   bool
	watched  removedLog
	signs    signsOfWrites // just before the last reading of the reports
	lookedAt time.Time
}

// signsOfWrites change with each write that is reported under a name, and goes to a file that can be read.
type signsOfWrites struct {
	named        version
	removedBytes int64 // of the files that are still open
}

func (f *follower) signsOfWrites(path string) (signs signsOfWrites) {
	signs.named, _ = versionAt(path)
	for _, l := range f.files {
		if info, err := l.file.Stat(); err == nil && isRemoved(info) {
			signs.removedBytes += info.Size()
		}
	}
	return signs
}

// suspectRemovedLog is for a file that has lost the log's name, and not by a rotation.
func (f *follower) suspectRemovedLog() {
	if !f.removed.hadWriter {
		f.removed.path = realPath(f.path)
	}
}

func (f *follower) removedSource() string { return "removed:" + f.path }

// watchRemovedLog is for a start that has found its files.
func (f *follower) watchRemovedLog() {
	w := &f.removed
	if position := (*batching.Host)(f.out.host).Position(f.removedSource()); position != nil {
		r := codec.NewReader(position)
		boot := r.U64()
		w.saved.hadWriter = r.Bool()
		w.saved.path = string(r.Rest())
		if boot == thisBoot() {
			w.removedLog = w.saved
		}
	}
	if w.path == "" {
		return
	}
	w.watched = w.removedLog
	w.signs = f.signsOfWrites(w.path)
	if err := w.open(); err != nil {
		f.out.log.Warn("a removed file cannot be watched, so lines that are still added to it go unseen", "removed", w.path, "error", err)
		w.removedLog = removedLog{}
	}
}

func (w *removedWatch) open() (err error) {
	select {
	case removedWatches <- struct{}{}:
	default:
		return unix.EMFILE
	}
	defer descriptors.Borrow()()
	w.inotify, err = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		<-removedWatches
		return err
	}
	w.isOpen, w.lookedAt = true, time.Now()
	_, err = unix.InotifyAddWatch(w.inotify, filepath.Dir(w.path), unix.IN_MODIFY|unix.IN_DELETE|unix.IN_MOVED_FROM|unix.IN_ONLYDIR)
	if err != nil {
		w.close()
	}
	return err
}

func (w *removedWatch) close() {
	if w.isOpen {
		unix.Close(w.inotify)
		<-removedWatches
		w.isOpen = false
	}
}

// noteWritesToRemovedLog deals with those since its last call.
func (f *follower) noteWritesToRemovedLog() {
	w := &f.removed
	if !w.isOpen {
		return
	}
	before, since := w.signs, w.lookedAt
	w.signs = f.signsOfWrites(w.watched.path)
	w.lookedAt = time.Now()
	var reported uint32
	var buffer [4096]byte
	for event, name := range eventsOf(w.inotify, buffer[:]) {
		if string(name) == filepath.Base(w.watched.path) {
			reported |= event.Mask
		}
	}
	if reported != unix.IN_MODIFY { // unopened.go deals with a file that has come and gone
		return
	}
	// The report of a write comes a moment after its change. Without a known writer, that is the likelier cause.
	mayBeLateReport := !w.watched.hadWriter && since.Sub(time.Unix(0, before.named.changed)) < rotationQuiet
	if f.signsOfWrites(w.watched.path) == before && !mayBeLateReport {
		f.note(emitter.SourceLost, whyWrittenUnread)
	}
}

func (f *follower) saveRemovedLog(isStopping bool) error {
	w := &f.removed
	if w.removedLog == w.saved {
		return nil
	}
	var position []byte
	if w.path != "" {
		position = append(codec.Bool(codec.U64(nil, thisBoot()), w.hadWriter), w.path...)
	}
	if len(position) > spool.MaxSource { // an endless path must not hold up the log
		position = nil
	}
	err := f.out.setPosition(moveTo(f.removedSource(), position), isStopping)
	if err == nil {
		w.saved = w.removedLog
	}
	return err
}
