package input

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Each file has at most one follower, which is its owner from when it opens the file until it closes
// it. The others leave that file out of their listings. So no link, mount or name can have a
// line read twice (R25).

// An inodeOnDevice stands for a file for as long as that is open.
type inodeOnDevice struct{ device, inode uint64 }

func inodeOf(info fs.FileInfo) inodeOnDevice {
	status := info.Sys().(*syscall.Stat_t)
	return inodeOnDevice{status.Dev, status.Ino}
}

// A rank says how good a follower's claim to a file is. While the followers start, the better one wins.
type rank int

const (
	fromItsEnd   rank = iota // it is a rotated file, of which only what is added is read
	byName                   // it has the log's name
	byPosition               // the last run was reading it
	byBothOfThem             // the last run was reading it, and it has the log's name
)

type claim struct {
	by     *follower
	rank   rank
	file   *os.File
	born   int64
	madeAt time.Time

	// These are those of the logFile, once it has had a turn.
	searched int64
	readAsOf time.Time
}

// claimTo returns the claim to a file. The caller holds o.mu.
//
// A claim can outlast the opening of its file. If that is then removed, a new file of any log may get its inode.
// The birth time tells those apart. It says nothing of a file that is still open, since overlayfs changes it.
func (o *owners) claimTo(file bornFile) (_ claim, isHeld bool) {
	held, isHeld := o.claims[file.inodeOnDevice]
	if !isHeld || held.born != file.born && !isOpen(held.file) {
		return claim{}, false
	}
	return held, true
}

// isOpen does not call the file system.
func isOpen(file *os.File) bool {
	raw, err := file.SyscallConn()
	return err == nil && raw.Control(func(uintptr) {}) == nil
}

// owners is all that the followers share. Nobody calls a file system while holding its
// lock, so one that hangs holds up only the followers that are on it.
type owners struct {
	mu         sync.Mutex
	claims     map[inodeOnDevice]claim
	sought     map[fileID][]*follower          // by their positions, until they have opened their files
	renamed    map[string][]*logFile           // by the path whose follower is to adopt them
	turns      map[inodeOnDevice]chan struct{} // are closed when those files have had their next turns
	starting   int                             // followers that have yet to reserve their files
	hasStarted bool
	allStarted chan struct{}
}

func newOwners(followers int) *owners {
	return &owners{
		claims: map[inodeOnDevice]claim{}, sought: map[fileID][]*follower{}, renamed: map[string][]*logFile{},
		turns: map[inodeOnDevice]chan struct{}{}, starting: followers, allStarted: make(chan struct{}),
	}
}

// take reports whether f is now the file's owner. It has to say so in keepOnly, or loses the file again.
func (o *owners) take(f *follower, v version, file *os.File, as rank) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	held, isHeld := o.claimTo(v.bornFile())
	if held.by == f {
		return true
	}
	if isHeld && (o.hasStarted || as <= held.rank) {
		return false
	}
	o.claims[v.onDevice()] = claim{by: f, rank: as, file: file, born: v.born, madeAt: time.Now()}
	f.taken = append(f.taken, v.onDevice())
	return true
}

// release comes before a removed file is closed. That frees its inode, and there may be no birth time to show it.
func (o *owners) release(file inodeOnDevice) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.claims, file)
}

// keepOnly takes the files that f has open, and gives up any others that it has taken.
func (o *owners) keepOnly(f *follower, open []*logFile) {
	open = slices.DeleteFunc(slices.Clone(open), func(l *logFile) bool { return l.file == nil })
	if slices.EqualFunc(open, f.taken, func(l *logFile, file inodeOnDevice) bool { return l.onDevice() == file }) {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	madeAt := map[inodeOnDevice]time.Time{}
	for _, file := range f.taken {
		if held := o.claims[file]; held.by == f {
			madeAt[file] = held.madeAt
			delete(o.claims, file)
		}
		o.wake(file)
	}
	f.taken = f.taken[:0]
	for _, l := range open {
		o.claims[l.onDevice()] = l.claimOf(f, madeAt[l.onDevice()])
		f.taken = append(f.taken, l.onDevice())
	}
}

func (l *logFile) onDevice() inodeOnDevice {
	if l.device == 0 {
		if info, err := l.file.Stat(); err == nil {
			l.device = inodeOf(info).device
		}
	}
	return inodeOnDevice{l.device, l.inode}
}

func (l *logFile) claimOf(f *follower, madeAt time.Time) claim {
	return claim{by: f, rank: l.rank(), file: l.file, born: l.born, madeAt: madeAt, searched: l.searched, readAsOf: l.readAsOf}
}

func (l *logFile) rank() rank {
	if l.isLeft && l.at.start > 0 {
		return fromItsEnd
	}
	return byPosition
}

// heldByOther returns the rank at which a follower other than f has a file, if one has.
// A file that has a position is held from the start on, however long the search for it takes.
func (o *owners) heldByOther(f *follower, v version) (_ rank, isHeld bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if held, isHeld := o.claimTo(v.bornFile()); isHeld {
		return held.rank, held.by != f
	}
	seekers := o.sought[v.fileID]
	return byPosition, len(seekers) > 0 && !slices.Contains(seekers, f)
}

// seek keeps the files of f's positions for it, until endSearch.
func (o *owners) seek(f *follower, stored []storedFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range stored {
		if isFromItsEnd := s.isLeft && s.start > 0; !isFromItsEnd {
			o.sought[s.fileID] = append(o.sought[s.fileID], f)
		}
	}
}

func (o *owners) endSearch(f *follower, stored []storedFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range stored {
		o.sought[s.fileID] = slices.DeleteFunc(o.sought[s.fileID], func(seeker *follower) bool { return seeker == f })
	}
}

func (o *owners) count() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.claims)
}

// expect adds to the followers that are starting. The caller has yet to call awaitOthers itself.
func (o *owners) expect(followers int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.starting += followers
}

// awaitOthers is called once by each follower of a start, after it has reserved its files and before it opens any.
func (o *owners) awaitOthers(stop context.Context) {
	o.mu.Lock()
	o.starting--
	isLast := o.starting == 0
	o.mu.Unlock()
	if !isLast {
		select {
		case <-o.allStarted:
		case <-stop.Done():
		case <-time.After(longestWaitForOthers):
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.hasStarted {
		o.hasStarted = true
		close(o.allStarted)
	}
}

// reserve claims the file that has the log's name, and those that the last run was reading.
func (f *follower) reserve(stored []storedFile) {
	f.searchFor(stored)
	all, _ := f.listVersions() // the start lists them again, and reports any trouble
	for _, v := range all {
		as, isWanted := byName, v.current
		for _, s := range stored {
			switch {
			case s.fileID != v.fileID:
			case v.current:
				as = byBothOfThem
			case s.isLeft && s.start > 0:
				as, isWanted = fromItsEnd, true
			default:
				as, isWanted = byPosition, true
			}
		}
		if held, isOthers := f.owners.heldByOther(f, v); !isWanted || isOthers && held >= as {
			continue
		}
		// A link that is refused must not keep another follower from the file.
		var closed *os.File
		if f.peek(v, func(file *os.File) { closed = file }) == nil {
			f.owners.take(f, v, closed, as)
		}
	}
}
