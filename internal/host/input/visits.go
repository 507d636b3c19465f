package input

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A file that gets a log's name, and loses it before the next look, may leave nothing to be found.
// So the kernel is asked to report the names that come and go in the logs' folders, which it does also
// while the emitter is paused. unopened.go checks those reports against the files that were opened (R25).

// A visit is the time for which one file that is new to the followers has had followed names.
type visit struct {
	cameAfter  int64  // as files' times go
	wasMovedIn bool   // so it may be of any age
	wentTo     string // its next path, if it was renamed to one that is not followed
	activity          // see writes.go
}

// visits keeps those that no follower has accounted for yet.
type visits struct {
	given *givenPaths

	mu        sync.Mutex
	inotify   int
	failure   error                  // why there is no instance of inotify
	watches   map[string]int32       // by folder
	folders   map[int32][]string     // by watch, as they are spelled
	targets   map[string]targetWatch // by targetKey
	present   map[string]*visit      // by path
	ended     map[string][]*visit
	departed  map[string]*visit // by wentTo, for as long as the file has that path
	overflows int               // how often the kernel has dropped reports
	readAt    time.Time
	writes    writes
	buffer    [4096]byte
}

func newVisits(given *givenPaths) *visits {
	v := &visits{
		given: given, watches: map[string]int32{}, folders: map[int32][]string{}, targets: map[string]targetWatch{},
		present: map[string]*visit{}, ended: map[string][]*visit{}, departed: map[string]*visit{}, readAt: time.Now(),
	}
	v.writes.empty = map[string]*visit{}
	v.inotify, v.failure = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	return v
}

func (v *visits) close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.failure == nil {
		unix.Close(v.inotify)
		v.failure = errStopped
	}
	v.writes.close()
}

// watch is for the folder that a path leads to at present. Its key is that path, or a targetKey.
func (v *visits) watch(folder, key string) error {
	v.mu.Lock()
	failure := v.failure
	v.mu.Unlock()
	if failure != nil {
		return failure
	}
	watch, err := unix.InotifyAddWatch(v.inotify, folder, unix.IN_CREATE|unix.IN_DELETE|unix.IN_MOVE|folderWatch)
	if err == unix.ENOENT || err == unix.ENOTDIR {
		v.unwatch(key)
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err == nil && v.watches[key] != int32(watch) {
		v.endWatch(key)
		v.watches[key] = int32(watch)
		v.folders[int32(watch)] = append(v.folders[int32(watch)], key)
		v.read()
	}
	return err
}

func (v *visits) unwatch(folder string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.endWatch(folder)
	delete(v.targets, folder)
}

// endWatch is unwatch for a caller that holds v.mu.
func (v *visits) endWatch(folder string) {
	watch, isWatched := v.watches[folder]
	if !isWatched {
		return
	}
	v.read()
	v.writes.unwatch(folder)
	delete(v.watches, folder)
	maps.DeleteFunc(v.present, func(path string, _ *visit) bool { return filepath.Dir(path) == folder })
	v.folders[watch] = slices.DeleteFunc(v.folders[watch], func(other string) bool { return other == folder })
	if len(v.folders[watch]) == 0 && v.failure == nil {
		delete(v.folders, watch)
		unix.InotifyRmWatch(v.inotify, uint32(watch)) // that of a removed folder has ended by itself
	}
}

// read takes in what the kernel has queued. The caller holds v.mu.
func (v *visits) read() {
	cameAfter := v.readAt.Add(-fileTimeLag).UnixNano()
	v.readAt = time.Now()
	movedFrom := map[uint32][]namedVisit{} // by the renaming's cookie
	var removed []namedVisit
	for event, name := range v.events {
		if event.Mask == unix.IN_Q_OVERFLOW {
			v.overflows++
		}
		from := movedFrom[event.Cookie]
		for _, folder := range v.folders[event.Wd] {
			path, isWanted := v.pathOf(folder, string(name))
			if !isWanted || event.Mask&unix.IN_ISDIR != 0 {
				continue
			}
			if !v.given.finds(path) {
				delete(v.departed, path)
				if event.Mask == unix.IN_MOVED_TO && len(from) > 0 {
					v.depart(from[0].visit, path)
				}
				continue
			}
			before := namedVisit{path, v.present[path]}
			delete(v.present, path)
			delete(v.writes.empty, path)
			switch event.Mask {
			case unix.IN_CREATE:
				v.present[path] = &visit{cameAfter: cameAfter}
			case unix.IN_DELETE:
				removed = append(removed, before)
			case unix.IN_MOVED_FROM:
				movedFrom[event.Cookie] = append(movedFrom[event.Cookie], before)
			case unix.IN_MOVED_TO:
				v.end(before)
				delete(movedFrom, event.Cookie)
				if len(from) == 0 {
					v.present[path] = &visit{cameAfter: cameAfter, wasMovedIn: true}
				} else if from[0].visit != nil { // it goes on under this name
					v.present[path] = &visit{cameAfter: from[0].visit.cameAfter, wasMovedIn: true}
				}
			}
		}
	}
	for _, movedOut := range movedFrom {
		v.end(movedOut...)
	}
	v.end(v.writes.withoutEmpty(removed, v.present)...)
}

// A namedVisit has no visit if the file with that path is accounted for.
type namedVisit struct {
	path  string
	visit *visit
}

// end leaves visits to the followers of their paths. The caller holds v.mu.
func (v *visits) end(over ...namedVisit) {
	for _, named := range over {
		if named.visit != nil {
			v.ended[named.path] = append(v.ended[named.path], named.visit)
		}
	}
}

// depart remembers where the file of a visit has gone. The caller holds v.mu.
func (v *visits) depart(over *visit, to string) {
	if over == nil || !over.wasMovedIn {
		return
	}
	if len(v.departed) == mostGoneMembers {
		clear(v.departed)
	}
	over.wentTo = to
	v.departed[to] = over
}

// fileOf returns that of an ended visit, if it is still where it went.
func (v *visits) fileOf(over *visit) (_ version, isKnown bool) {
	file, isRegular := versionAt(over.wentTo)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.read()
	return file, isRegular && v.departed[over.wentTo] == over
}

func (v *visits) events(yield func(unix.InotifyEvent, []byte) bool) {
	if v.failure == nil {
		eventsOf(v.inotify, v.buffer[:])(yield)
	}
}

// take returns the visits of a path that have ended, which the caller has to account for, and any that has not.
func (v *visits) take(path string) (ended []*visit, present *visit) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.read()
	ended = v.ended[path]
	delete(v.ended, path)
	return ended, v.present[path]
}

// settle is for a caller that has looked at a path since it learnt of a visit. It reports
// whether that visit has lasted until now, so that the caller has seen its file.
func (v *visits) settle(path string, present *visit) bool {
	if present == nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.read()
	hasLasted := v.present[path] == present
	if hasLasted {
		delete(v.present, path)
	}
	return hasLasted
}

// all returns the paths that have ended visits, and the visits that have not ended.
func (v *visits) all() (ended []string, present map[string]*visit) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.read()
	return slices.Collect(maps.Keys(v.ended)), maps.Clone(v.present)
}

// haveOverflowed reports whether the kernel has dropped reports since the last call with the same count.
func (v *visits) haveOverflowed(known *int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	areMore := v.overflows > *known
	*known = v.overflows
	return areMore
}
