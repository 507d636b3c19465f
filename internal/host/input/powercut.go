package input

import (
	"errors"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// A position is synced, and the log that it counts is not. So a power cut can take lines from
// the log that the position has counted, and the next boot's lines can take their place and fit
// it. A position therefore says in which boot it was made, unless the log was synced (R25).
//
// A running follower never syncs a log: each line would wait for a disk before it is sealed.

// bootID returns the id of the machine's present boot as journald writes it, or nothing.
func bootID() string {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.ReplaceAll(strings.TrimSpace(string(text)), "-", "")
}

// thisBoot returns a number that stands for the machine's present boot, and is not zero. If the
// kernel does not say, each run passes for a boot of its own, which repeats lines and loses none.
var thisBoot = sync.OnceValue(func() uint64 {
	digits := bootID()
	id, err := strconv.ParseUint(digits[:min(len(digits), 16)], 16, 64)
	if err != nil {
		id = rand.Uint64()
	}
	return max(id, 1)
})

// mayCountLostLines reports whether a file that fits p may have other lines than those that p has
// counted. It is asked after the counting, so that it sees the time of any line that was counted.
func (p position) mayCountLostLines(file *os.File) bool {
	if p.boot == 0 || p.boot == thisBoot() || p.size == 0 {
		return false
	}
	info, err := file.Stat()
	return err != nil || info.ModTime().UnixNano() != p.modified
}

// syncFiles is for a stop, so that an orderly reboot is not taken for a power cut.
func (f *follower) syncFiles() {
	for _, l := range f.files {
		if l.at.offset == 0 {
			l.isSynced = true // nothing is counted
			continue
		}
		err := l.file.Sync()
		hasNothingToSync := errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)
		l.isSynced = err == nil || hasNothingToSync
		if l.isSynced && l.endsInNULs {
			l.blockAtStop = firstBlockOf(l.file)
		}
		f.out.signs.showLife()
	}
}
