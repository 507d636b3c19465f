package input

import (
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Lines can be written and cut off again while the follower is not looking, and the file may
// still fit its place afterwards. That leaves at most two signs, and each is sealed as a note
// (R25): the file has changed without growing, or there is a compressed copy of it. Neither
// comes about in a log that is only appended to and renamed.

// A stamp is a file's size and time at one look. The zero stamp stands for none.
type stamp struct{ size, modified int64 }

func stampOf(info fs.FileInfo) stamp { return stamp{info.Size(), info.ModTime().UnixNano()} }

// hasChangedWithoutGrowth takes what l is like now, and compares that with the last look.
// A copy has no writer, and may still be given its original's time. A file with padding is filled without growing.
func (l *logFile) hasChangedWithoutGrowth(info fs.FileInfo) bool {
	before, now := l.seen, stampOf(info)
	l.seen = now
	isFirstLook := before == stamp{}
	isBeingFilled := now.size > 0 && now.size == l.paddedSize
	if !l.isPadded() {
		l.paddedSize = 0
	}
	if l.isCopy || isBeingFilled || now == before || now.size != before.size && !isFirstLook {
		return false
	}
	canTell := awaitWrites(l.file)
	after, err := l.file.Stat()
	if !canTell || err != nil {
		return false
	}
	if isFirstLook { // the truncation that has just been noted sets the size first, and may have had its time still to set
		l.seen = stampOf(after)
		return false
	}
	return after.Size() == now.size // if it has shrunk, the next look finds that
}

// noteChangeWithoutGrowth seals a note at once for the first such change at a size. Each write that
// finds the disk full is one too, so the next note waits for changeNotedEvery, or for the file to grow.
func (f *follower) noteChangeWithoutGrowth(l *logFile, info fs.FileInfo) {
	hasGrown := info.Size() != l.seen.size
	if l.hasChangedWithoutGrowth(info) {
		l.hasUnnotedChange = true
	}
	if hasGrown || time.Since(l.changeNotedAt) >= changeNotedEvery {
		f.noteOwedChange(l)
	}
	if hasGrown {
		l.changeNotedAt = time.Time{}
	}
}

func (f *follower) noteOwedChange(l *logFile) {
	if l.hasUnnotedChange {
		f.note(emitter.SourceCut, chain.Changed, "the file has changed without growing: any lines that were written and cut off again are lost")
		l.hasUnnotedChange, l.changeNotedAt = false, time.Now()
	}
}

// settledStat never gives the time of a write without its size, where awaitWrites can help that.
func settledStat(file *os.File) (fs.FileInfo, error) {
	before, err := file.Stat()
	if err != nil || !awaitWrites(file) {
		return before, err
	}
	after, err := file.Stat()
	if err != nil || after.Size() != before.Size() {
		return after, err
	}
	return before, nil // the later time may be that of the next write
}

// awaitWrites returns once every write that has given a file its time has also given it its
// size. It reports false if the file system has no way to wait for that. On NFS, for one, the
// time of an honest append can come long after its bytes.
//
// A write sets the time first, and a busy disk can hold it up for seconds before it adds its
// bytes. It has the file's lock meanwhile. XFS takes that lock for a read, and the others for
// the search for a hole.
func awaitWrites(file *os.File) bool {
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil {
		return false
	}
	switch uint32(system.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
	default:
		return false
	}
	info, err := file.Stat()
	if err != nil {
		return false
	}
	// At the file's end both calls find nothing, and only their waiting matters.
	unix.Seek(int(file.Fd()), info.Size(), unix.SEEK_HOLE)
	var one [1]byte
	file.ReadAt(one[:], info.Size())
	clear(one[:])
	return true
}

// noteCompressedCopies deals with the compressed files that are past the head's horizon, and moves
// that past them. Each has the time of its original. If the head was blind then, and no file that
// is open was that original, it may be all that shows that the head was copied and emptied.
func (f *follower) noteCompressedCopies(all []version) {
	head := f.head()
	if named, _ := head.versionIn(all); !named.current {
		return
	}
	times := f.compressedTimes()
	now := time.Now().UnixNano()
	times = slices.DeleteFunc(times, func(at int64) bool { return at <= head.horizon || at > now })
	if len(times) == 0 {
		return
	}
	if strangers, err := f.strangers(all); err != nil || len(strangers) > 0 {
		return // the horizon must not pass them
	}
	if f.checkText(head, all) != nil {
		return // its turn deals with that
	}
	mayBeCopy := func(at int64) bool { return at <= head.blindUntil && !f.hasRotatedFileOf(at) }
	if slices.ContainsFunc(times, mayBeCopy) {
		f.note(emitter.SourceCut, chain.Copied, "the file has a compressed copy: if it was then truncated, any lines that were unread are lost")
	}
	head.horizon = slices.Max(times)
}

// hasRotatedFileOf reports whether an open file other than the head was last written to at a given time.
func (f *follower) hasRotatedFileOf(modified int64) bool {
	return slices.ContainsFunc(f.files[:len(f.files)-1], func(l *logFile) bool {
		info, err := l.file.Stat()
		return err == nil && info.ModTime().UnixNano() == modified
	})
}
