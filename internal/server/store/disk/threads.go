package disk

import (
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// A thread that a disk holds in the kernel outlives even SIGKILL, and keeps its table of descriptors open.
// If that were the server's table, the lock on the data folder and the port would stay taken, and no
// new server could start. So disks are called on threads that have tables of their own.
//
// Work on such a thread can use only the files that it opens itself, and must close them before it returns.

// idleThreads is read by each such thread that has no work. Like the runtime's own, they never end.
var idleThreads = make(chan func())

// goApart starts work on such a thread.
func goApart(work func()) {
	select {
	case idleThreads <- work:
	default:
		go becomeThread(work)
	}
}

func becomeThread(first func()) {
	runtime.LockOSThread()
	if unix.Gettid() == unix.Getpid() {
		// The main thread's table is the one that /proc/self shows. It stays locked until another has the work.
		defer runtime.UnlockOSThread()
		begun := make(chan struct{})
		go becomeThread(func() {
			close(begun)
			first()
		})
		<-begun
		return
	}
	leaveSharedDescriptors()
	first()
	for work := range idleThreads {
		work()
	}
}

// leaveSharedDescriptors gives this thread a table with only the runtime's descriptors. Before
// Linux 5.9, or without /proc, it changes nothing.
func leaveSharedDescriptors() {
	kept := runtimeDescriptors()
	if kept == nil {
		return
	}
	highest := slices.Max(kept)
	if unix.CloseRange(uint(highest+1), math.MaxUint32, unix.CLOSE_RANGE_UNSHARE) != nil {
		return
	}
	for descriptor := range highest {
		if !slices.Contains(kept, descriptor) {
			unix.Close(descriptor)
		}
	}
}

// runtimeDescriptors returns those that Go may use on any thread: the standard three, and the two
// of its poller, which last as long as the process. It returns nil if it does not find the poller.
var runtimeDescriptors = sync.OnceValue(func() []int {
	const folder = "/proc/self/fd/"
	entries, _ := os.ReadDir(folder)
	byName := map[string][]int{}
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		target, _ := os.Readlink(folder + entry.Name()) // it may have been closed meanwhile
		name := filepath.Base(target)
		byName[name] = append(byName[name], descriptor)
	}
	polls, wakers := byName["anon_inode:[eventpoll]"], byName["anon_inode:[eventfd]"]
	if len(polls) == 0 || len(wakers) == 0 {
		return nil
	}
	testLog := byName["testlog.txt"] // under go test, package os notes there each file that it opens
	return slices.Concat([]int{unix.Stdin, unix.Stdout, unix.Stderr}, polls, wakers, testLog)
})
