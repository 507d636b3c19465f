package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R25.
func TestEachFollowedFileHasAPosition(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"upgrade":                 upgraded(true, func(*rotatedLog) {}),
		"upgrade-after-a-kill":    upgraded(false, func(*rotatedLog) {}),
		"upgrade-and-rename":      upgraded(false, (*rotatedLog).writeAndRename, "lost at 1"),
		"upgrade-and-copy":        upgraded(true, func(l *rotatedLog) { l.write(); l.rotate(true) }, "cut at 1"),
		"upgrade-and-late-line":   upgraded(true, func(l *rotatedLog) { l.appendTo("app.log.1", "late\n") }, "lost at 1"),
		"more-files-than-slots":   logIsRotatedHundredsOfTimes,
		"hole":                    holeInARotatedLog,
		"half-a-line":             halfALineOutlivesARestart,
		"unpacked-beside-empty":   oldLogIsUnpackedBesideAnEmptyOne,
		"emptied-before-any-read": logIsCopiedAndEmptiedUnread,
		"removed-with-a-writer":   rotatedLogIsRemoved(true, "lost at 3"),
		"removed-for-good":        rotatedLogIsRemoved(false),
		"folder-comes-late":       folderIsMissingAtAStart,
		"name-given-back":         logGetsItsNameBack,
	})
}

// upgraded begins with the single position that earlier versions kept. Such a run has read
// an earlier file and the log's first line.
func upgraded(stoppedCleanly bool, whileDown func(*rotatedLog), troubles ...string) func(*emitRig) {
	return func(r *emitRig) {
		l := &rotatedLog{emitRig: r}
		l.writeAndRename()
		l.write()
		nanos := func(at unix.StatxTimestamp) int64 { return time.Unix(at.Sec, int64(at.Nsec)).UnixNano() }
		var log, earlier unix.Statx_t
		must(r, unix.Statx(unix.AT_FDCWD, r.path("app.log"), 0, unix.STATX_ALL, &log))
		must(r, unix.Statx(unix.AT_FDCWD, r.path("app.log.1"), 0, unix.STATX_ALL, &earlier))
		size := int64(1 << 10)
		if stoppedCleanly {
			size = int64(log.Size)
		}
		position := codec.U64(nil, log.Ino)
		for _, n := range []int64{nanos(log.Btime), nanos(log.Mtime), nanos(earlier.Btime), nanos(earlier.Mtime), 1, size} {
			position = codec.I64(position, n)
		}
		position = codec.Bool(codec.Bool(position, false), stoppedCleanly)
		e, err := emitter.Open(r.Context(), emitter.Config{ClusterFile: r.c.File(), Identities: []string{r.c.Host(r.host)}})
		must(r, err)
		must(r, e.Hosts()[0].SetPosition("file:"+r.path("app.log"), position))
		must(r, e.Close(r.Context()))

		whileDown(l)
		for range 2 {
			l.write()
			r.start("--follow", r.path("app.log"))
			r.untilRebuilt(l.lines[len(l.lines)-1])
			r.stop()
		}
		r.expectTroubles(r.expect(l.lines[2:]...), troubles...)
	}
}

func logIsRotatedHundredsOfTimes(r *emitRig) {
	want := numberedEntries(0, 300)
	r.appendTo("app.log", want[0]+"\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	for i, line := range want[1:] {
		must(r, os.Rename(r.path("app.log"), r.path(fmt.Sprint("app.log-", 20270000+i))))
		r.appendTo("app.log", line+"\n")
	}
	r.start("--follow", r.path("app.log"))
	r.untilSaved(len(want) - 1)
	r.stop()
	r.start("--follow", r.path("app.log"))
	r.appendTo("app.log", "last\n")
	r.untilRebuilt("last")
	r.stop()
	r.expect(append(want, "last")...)
}

// Reading the hole would take hours, in this run and again in the next.
func holeInARotatedLog(r *emitRig) {
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(false)
	r.appendTo("app.log", "b\n")
	r.untilSaved(2)
	must(r, os.Truncate(r.path("app.log.1"), 4<<40))
	r.appendTo("app.log.1", "\nc\n")
	r.untilSaved(3)
	if counts := r.stop(); counts.Refused != 1 {
		r.Errorf("the hole is one line that is too long, and the counts are %+v", counts)
	}
	r.appendTo("app.log.1", "d\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	r.expect("a", "b", "c", "d")
}

func halfALineOutlivesARestart(r *emitRig) {
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(false)
	r.appendTo("app.log", "b\n")
	r.untilSaved(2)
	r.appendTo("app.log.1", "root log")
	r.stop()
	r.appendTo("app.log.1", "in\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	r.expectTroubles(r.expect("a", "b", "root login"))
}

// zcat makes a new file with a new time, and an empty log has no text to be known by.
func oldLogIsUnpackedBesideAnEmptyOne(r *emitRig) {
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(false)
	r.appendTo("app.log", "b")
	for i := range 2 { // the emitter looks for a later file before it takes the second of these
		r.appendTo("app.log.1", "late\n")
		r.untilSaved(2 + i)
	}
	time.Sleep(fileTick)
	r.overwrite("app.log.2", "an old line\n")
	r.stop()
	r.start("--follow", r.path("app.log"))
	r.stop()
	r.expectTroubles(r.expect("a", "late", "late"))
}

// The emitter has read nothing of the log, and sees it empty both before and after.
func logIsCopiedAndEmptiedUnread(r *emitRig) {
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(true)
	r.untilTrouble(rebuild.SourceCut)
	time.Sleep(fileTick)
	must(r, r.cmd.Process.Signal(syscall.SIGSTOP))
	r.appendTo("app.log", "b\n")
	r.rotate(true)
	must(r, r.cmd.Process.Signal(syscall.SIGCONT))
	r.untilSaved(2)
	r.stop()
	got, _ := r.rebuilt(0)
	r.same(got, []string{"a", "b"})
}

// A daemon that still has the file open has said nothing since its rotation, and may at any time.
func rotatedLogIsRemoved(hasWriter bool, troubles ...string) func(*emitRig) {
	return func(r *emitRig) {
		r.appendTo("app.log", "a\n")
		if hasWriter {
			daemon, err := os.OpenFile(r.path("app.log"), os.O_WRONLY|os.O_APPEND, 0)
			must(r, err)
			defer daemon.Close()
		}
		r.start("--follow", r.path("app.log"))
		r.untilSaved(1)
		r.rotate(false)
		r.appendTo("app.log", "b\n")
		r.untilSaved(2)
		must(r, os.Remove(r.path("app.log.1")))
		r.stop()
		r.start("--follow", r.path("app.log"))
		r.stop()
		r.expectTroubles(r.expect("a", "b"), troubles...)
	}
}

// The log's disk is mounted after the emitter has started.
func folderIsMissingAtAStart(r *emitRig) {
	must(r, os.Mkdir(r.path("logs"), 0o700))
	r.appendTo("logs/app.log", "a\n")
	r.start("--follow", r.path("logs/app.log"))
	r.untilSaved(1)
	r.stop()
	r.appendTo("logs/app.log", "b\n")
	must(r, os.Rename(r.path("logs"), r.path("unmounted")))
	r.start("--follow", r.path("logs/app.log"))
	r.logged(`(no such file)`)
	must(r, os.Rename(r.path("unmounted"), r.path("logs")))
	r.untilSaved(1)
	r.stop()
	r.expect("a", "b")
}

func logGetsItsNameBack(r *emitRig) {
	l := &rotatedLog{emitRig: r}
	l.write()
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	l.writeAndRename()
	l.write()
	r.untilSaved(3)
	l.rename("app.log.1", "app.log")
	l.write()
	r.untilSaved(4)
	r.stop()
	l.write()
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	r.expect(l.lines...)
}

// Whoever may write in a log's folder has more ways to name a file than one link.
func TestNoNameLeadsAFollowerToTheHostsOwnFiles(t *testing.T) {
	keysOf := func(r *emitRig) string { return filepath.Join(r.c.Host(r.host), identity.KeysFile) }
	refuses := func(plant func(r *emitRig) error) func(*emitRig) {
		return func(r *emitRig) {
			must(r, plant(r))
			r.start("--follow", r.path("app.log"), "--spool", r.path("spool"))
			r.logged(`(is never followed|leads into /proc)`)
			r.stop()
			r.expectTroubles(r.expect(), "unreadable at 1")
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"link":      refuses(func(r *emitRig) error { return os.Symlink(keysOf(r), r.path("app.log")) }),
		"hard-link": refuses(func(r *emitRig) error { return os.Link(keysOf(r), r.path("app.log")) }),
		"spool":     refuses(func(r *emitRig) error { return os.Symlink("spool/state", r.path("app.log")) }),
		"linked-spool": func(r *emitRig) {
			must(r, os.Mkdir(r.path("spool"), 0o700))
			must(r, os.Symlink(r.path("spool"), filepath.Join(r.c.Host(r.host), "spool")))
			must(r, os.Symlink("spool/state", r.path("app.log")))
			r.start("--follow", r.path("app.log"))
			r.logged(`(is never followed)`)
			r.stop()
			r.expect()
		},
		"memory":  refuses(func(r *emitRig) error { return os.Symlink("/proc/self/mem", r.path("app.log")) }),
		"by-proc": refuses(func(r *emitRig) error { return os.Symlink("/proc/self/root"+keysOf(r), r.path("app.log")) }),
		"rotated": func(r *emitRig) {
			r.start("--follow", r.path("app.log"))
			r.logged(`(no such file)`)
			must(r, os.Symlink(keysOf(r), r.path("app.log.1")))
			r.logged(`(is never followed)`)
			r.appendTo("app.log", "a\n")
			r.untilSaved(1)
			r.stop()
			if got, _ := r.rebuilt(0); strings.Join(got, "") != "a" {
				r.Errorf("the stream has %d entries", len(got))
			}
		},
	})
}
