package input

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Only closing a removed file shows whether another program has it open, and it cannot be opened
// again. So the kernel is asked to go on watching it. If its writer then adds to it, however
// much later, the input is unreadable until that writer has closed it too (R25).

const whyWrittenUnread = "lines were added to a removed file that is no longer read"

var errWrittenUnread = errors.New("a writer still adds to a file that was removed: have it reopen the log")

// A closedFile is one that the kernel watches. If it could not be watched, it has no events.
type closedFile struct {
	watch  int
	events uint32 // under watcher.mu
	writes int    // that were reported; under watcher.mu
	noted  int    // of those
}

// watcher is shared, since a user may have only 128 instances of inotify.
var watcher struct {
	mu      sync.Mutex
	inotify int
	files   map[int]*closedFile // by their watches; nil until there is an instance
}

// closeForGood closes a file. The caller has to forget the result.
func closeForGood(file *os.File) *closedFile {
	defer file.Close()
	closed := &closedFile{watch: -1}
	inotify, err := sharedInotify()
	if err != nil {
		return closed
	}
	closed.watch, err = unix.InotifyAddWatch(inotify, nameInProc(file), unix.IN_DELETE_SELF|unix.IN_MODIFY)
	if err == nil {
		watcher.mu.Lock()
		watcher.files[closed.watch] = closed
		watcher.mu.Unlock()
	}
	return closed
}

func sharedInotify() (_ int, err error) {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	if watcher.files != nil {
		return watcher.inotify, nil
	}
	watcher.inotify, err = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err == nil {
		watcher.files = map[int]*closedFile{}
	}
	return watcher.inotify, err
}

// isGone reports whether the file has no name, and no program has it open. Only then does the kernel say that it is deleted.
func (c *closedFile) isGone() bool { return c.hasHad(unix.IN_DELETE_SELF) }

func (c *closedFile) wasWrittenTo() bool { return c.hasHad(unix.IN_MODIFY) }

func (c *closedFile) hasHad(event uint32) bool {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	for c.watch >= 0 {
		var next [unix.SizeofInotifyEvent]byte // the events of a file have no name
		if n, _ := unix.Read(watcher.inotify, next[:]); n < len(next) {
			break
		}
		watch, mask := binary.NativeEndian.Uint32(next[0:]), binary.NativeEndian.Uint32(next[4:])
		if file := watcher.files[int(watch)]; file != nil {
			file.events |= mask
			if mask&unix.IN_MODIFY != 0 {
				file.writes++
			}
		}
	}
	return c.events&event != 0
}

// takeWrites reports whether there were any since the last call.
func (c *closedFile) takeWrites() (areNew bool) {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	areNew, c.noted = c.writes > c.noted, c.writes
	return areNew
}

func (c *closedFile) forget() {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	if c.watch >= 0 {
		unix.InotifyRmWatch(watcher.inotify, uint32(c.watch)) // that of a deleted file has ended by itself
		delete(watcher.files, c.watch)
	}
}

// watchClosedFiles returns errWrittenUnread for as long as that is so. Each second with a write gets a note.
func (f *follower) watchClosedFiles() (trouble error) {
	mayNote, hasNewWrites := time.Since(f.writtenUnreadAt) >= lookEvery, false
	f.closed = slices.DeleteFunc(f.closed, func(c *closedFile) bool {
		isOver := c.isGone() || c.watch < 0
		if c.wasWrittenTo() {
			trouble = errWrittenUnread
		}
		if (mayNote || isOver) && c.takeWrites() {
			hasNewWrites = true
		}
		if isOver {
			c.forget()
		}
		return isOver
	})
	if hasNewWrites {
		f.writtenUnreadAt = time.Now()
		f.note(emitter.SourceLost, chain.WrittenUnread, whyWrittenUnread)
	}
	return trouble
}

func (f *follower) forgetClosedFiles() {
	for _, c := range f.closed {
		c.forget()
	}
	f.closed = nil
}
