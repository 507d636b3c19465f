package input

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A pattern may also match locks and other empty files, whose coming and going loses nothing. So the kernel is asked to report
// the writes in a pattern's folders. Those have a queue of their own, since busy logs can fill it. When in
// doubt, a file counts as written to (R25).

// An activity is what the kernel has reported of a file.
type activity struct {
	wasWritten bool
	wasClosed  bool // by a writer. A link is made without one, and has lines from the start.
}

func (a *activity) add(more activity) {
	a.wasWritten = a.wasWritten || more.wasWritten
	a.wasClosed = a.wasClosed || more.wasClosed
}

// writes is part of the visits, and under their lock.
type writes struct {
	inotify int
	watches map[string]int32 // by folder; nil while there is no instance
	readAt  time.Time
	last    writeReports      // may be of visits whose beginnings had not been read
	empty   map[string]*visit // by path: they have ended, but a second writer may still have the file open
	buffer  [32 << 10]byte
}

type writeReports struct {
	byName        map[nameInWatch]activity
	areIncomplete bool
}

type nameInWatch struct {
	watch int32
	name  string
}

// watchWrites is for a folder that is watched. If it fails, no file there passes for empty.
func (v *visits) watchWrites(folder string) {
	inotify, err := v.inotifyOfWrites()
	if err != nil {
		return
	}
	watch, err := unix.InotifyAddWatch(inotify, folder, unix.IN_MODIFY|unix.IN_CLOSE_WRITE|folderWatch)
	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil || v.failure != nil || v.writes.watches[folder] == int32(watch) {
		return
	}
	v.read()
	for path, present := range v.present {
		if filepath.Dir(path) == folder {
			present.wasWritten = true // perhaps, before the watch
		}
	}
	v.writes.unwatch(folder)
	v.writes.watches[folder] = int32(watch)
}

func (v *visits) inotifyOfWrites() (_ int, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	w := &v.writes
	if v.failure != nil || w.watches != nil {
		return w.inotify, v.failure
	}
	w.inotify, err = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err == nil {
		w.watches = map[string]int32{}
	}
	return w.inotify, err
}

func (w *writes) unwatch(folder string) {
	watch, isWatched := w.watches[folder]
	delete(w.watches, folder)
	if isWatched && !slices.Contains(slices.Collect(maps.Values(w.watches)), watch) {
		unix.InotifyRmWatch(w.inotify, uint32(watch)) // that of a removed folder has ended by itself
	}
}

func (w *writes) close() {
	if w.watches != nil {
		unix.Close(w.inotify)
		w.watches = nil
	}
}

// withoutEmpty comes after each reading of the names. It returns the visits of removed files that may have had lines.
func (w *writes) withoutEmpty(removed []namedVisit, present map[string]*visit) (lost []namedVisit) {
	removed = slices.DeleteFunc(removed, func(named namedVisit) bool { return named.visit == nil })
	w.apply(removed, present)
	w.last = writeReports{}
	if w.watches != nil && (len(removed) > 0 || time.Since(w.readAt) >= patternInterval) {
		w.read()
		w.apply(removed, present)
		for path, v := range w.empty {
			if v.wasWritten {
				lost = append(lost, namedVisit{path, v})
				delete(w.empty, path)
			}
		}
	}
	for _, named := range removed {
		v := named.visit
		if v.wasWritten || v.wasMovedIn || !v.wasClosed {
			lost = append(lost, named)
		} else if present[named.path] == nil {
			w.rememberEmpty(named)
		}
	}
	return lost
}

func (w *writes) rememberEmpty(named namedVisit) {
	if len(w.empty) == mostGoneMembers {
		clear(w.empty)
	}
	w.empty[named.path] = named.visit
}

func (w *writes) read() {
	w.readAt = time.Now()
	w.last.byName = map[nameInWatch]activity{}
	count := 0
	for event, name := range eventsOf(w.inotify, w.buffer[:]) {
		count++
		if event.Mask == unix.IN_Q_OVERFLOW || count > mostReportedWrites {
			w.last.areIncomplete = true
			return
		}
		file := nameInWatch{event.Wd, string(name)}
		reported := w.last.byName[file]
		reported.add(activity{wasWritten: event.Mask == unix.IN_MODIFY, wasClosed: event.Mask == unix.IN_CLOSE_WRITE})
		w.last.byName[file] = reported
	}
}

// apply gives the last reports to all visits of their paths.
func (w *writes) apply(removed []namedVisit, present map[string]*visit) {
	if len(w.last.byName) == 0 && !w.last.areIncomplete {
		return
	}
	reportOf := func(path string) activity {
		return w.last.byName[nameInWatch{w.watches[filepath.Dir(path)], filepath.Base(path)}]
	}
	doubt := activity{wasWritten: w.last.areIncomplete}
	for _, named := range removed {
		named.visit.add(reportOf(named.path))
		named.visit.add(doubt)
	}
	for path, v := range present {
		v.add(reportOf(path))
		v.add(doubt)
	}
	for path, v := range w.empty {
		v.add(reportOf(path))
	}
}
