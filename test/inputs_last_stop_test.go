package test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R25. Any stop may be a host's last.
func TestAStopSealsWhatTheInputsHadAtTheSignal(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"burst":     aBurstComesJustBeforeTheStop,
		"rotated":   aLogIsRotatedJustBeforeTheStop,
		"truncated": aLogIsTruncatedJustBeforeTheStop,
		"pattern":   logsComeAndAreRenamedJustBeforeTheStop,
		"at-once":   aStopComesRightAfterTheStart,
		"busy":      aBusyLogIsRestartedWithoutAlarm,
		"requests":  requestsAreQueuedAtTheStop,
	})
}

// stopAfter has the signal come before the emitter can have seen what meddle does.
func (r *emitRig) stopAfter(meddle func()) emitCounts {
	r.Helper()
	r.betweenTwoLooks(func() {
		meddle()
		must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	})
	return r.exited(0)
}

func (r *emitRig) followAFirstLine() {
	r.appendTo("app.log", "first\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
}

func aBurstComesJustBeforeTheStop(r *emitRig) {
	r.followAFirstLine()
	burst := numberedEntries(0, 5000)
	r.stopAfter(func() { r.appendTo("app.log", asLines(burst)+"half a li") })
	r.expectTroubles(r.expect(append([]string{"first"}, burst...)...))
}

func aLogIsRotatedJustBeforeTheStop(r *emitRig) {
	r.followAFirstLine()
	r.stopAfter(func() {
		r.appendTo("app.log", "second\n")
		must(r, os.Rename(r.path("app.log"), r.path("app.log.1")))
		r.appendTo("app.log", "third\n")
	})
	r.expectTroubles(r.expect("first", "second", "third"))
}

func aLogIsTruncatedJustBeforeTheStop(r *emitRig) {
	r.followAFirstLine()
	r.stopAfter(func() { must(r, os.WriteFile(r.path("app.log"), []byte("another text\n"), 0o600)) })
	r.expectTroubles(r.expect("first", "another text"), "cut at 2")
}

func logsComeAndAreRenamedJustBeforeTheStop(r *emitRig) {
	r.makeFolder("logs")
	r.appendTo("logs/old.log", "first\n")
	r.start("--follow", r.path("logs/*.log"))
	r.untilSaved(1)
	r.stopAfter(func() {
		r.appendTo("logs/old.log", "second\n")
		must(r, os.Rename(r.path("logs/old.log"), r.path("logs/renamed.log")))
		r.appendTo("logs/new.log", "third\n")
	})
	entries, report := r.rebuilt(0)
	r.same(slices.Sorted(slices.Values(entries)), []string{"first", "second", "third"})
	r.expectTroubles(report)
}

func aStopComesRightAfterTheStart(r *emitRig) {
	lines := numberedEntries(0, 10_000)
	for part := range slices.Chunk(lines, 5000) {
		r.appendTo("app.log", asLines(part))
		r.start("--follow", r.path("app.log"))
		r.stop()
	}
	r.expectTroubles(r.expect(lines...))
}

func aBusyLogIsRestartedWithoutAlarm(r *emitRig) {
	log, err := os.Create(r.path("app.log"))
	must(r, err)
	defer log.Close()
	end, written := make(chan struct{}), make(chan int)
	go func() {
		for n := 0; ; n++ {
			select {
			case <-end:
				written <- n
				return
			case <-time.After(time.Millisecond):
				log.WriteString(asLines(numberedEntries(n, n+1)))
			}
		}
	}()
	for range 3 {
		r.start("--follow", r.path("app.log"))
		r.untilSaved(1)
		r.stop()
	}
	close(end)
	lines := numberedEntries(0, <-written)
	r.start("--follow", r.path("app.log"))
	r.stop()
	r.expectTroubles(r.expect(lines...))
}

func requestsAreQueuedAtTheStop(r *emitRig) {
	r.start("--http", ":0")
	address := r.address("http http")
	const requests = 200
	r.stopAfter(func() {
		for i := range requests {
			conn, err := net.Dial("tcp", address)
			must(r, err)
			body := fmt.Sprintf(`{"n":%d}`, i)
			fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			conn.Close()
		}
	})
	if entries, report := r.rebuilt(0); len(entries) != requests {
		r.Errorf("of %d requests, %d are sealed: %s", requests, len(entries), report)
	}
}

// The outage keeps the emitter from catching up.
func TestAStopThatLeavesALogUnreadIsNoConfirmation(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web")
	r := newEmitRig(t, c, "web")
	must(t, c.Stop(0, 1, 2, 3))
	lines := numberedEntries(0, 30_000)
	r.appendTo("app.log", asLines(lines))
	r.start("--follow", r.path("app.log"), "--timeout", "0", "--buffer", "256KiB")
	r.until("an entry", func() bool { return r.metric("entries_accepted_total") > 0 })
	must(t, r.cmd.Process.Signal(syscall.SIGTERM))
	r.logged("(leaves some of the input unread)")
	must(t, c.Start(t.Context(), 0, 1, 2, 3))
	must(t, c.WaitReady(t.Context(), 0, 1, 2, 3))
	r.expectOnly(rebuild.SourceUnreadable, r.expect(lines[:r.exited(74).Saved]...))

	r.start("--follow", r.path("app.log"))
	r.untilRebuilt(lines[len(lines)-1])
	r.stop()
	r.expectOnly(rebuild.SourceUnreadable, r.expect(lines...))
}

// expectOnly checks that a report has one kind of trouble with its inputs, and no other.
func (r *emitRig) expectOnly(trouble rebuild.Trouble, report string) {
	r.Helper()
	var troubles []rebuild.Trouble
	for _, f := range r.sourceFindings(report) {
		troubles = append(troubles, f.Trouble)
	}
	if !slices.Equal(slices.Compact(troubles), []rebuild.Trouble{trouble}) {
		r.Errorf("want only %q: %s", trouble, report)
	}
}

// R25.
func TestLogsThatComeBackOrChangeUnseenAreNoted(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"list-to-pattern": aLogIsRotatedWhileItsPathBecomesAPattern,
		"gunzip":          func(r *emitRig) { aMatchedLogIsUnpacked(r, true) },
		"zcat":            func(r *emitRig) { aMatchedLogIsUnpacked(r, false) },
		"new-beside-old":  aNewLogComesBesideItsPackedNamesake,
		"descriptors":     moreLogsMatchThanCanBeOpen,
	})
}

func aLogIsRotatedWhileItsPathBecomesAPattern(r *emitRig) {
	r.followAFirstLine()
	r.stop()
	down := time.Now()
	must(r, os.Rename(r.path("app.log"), r.path("app.log.1")))
	r.appendTo("app.log", "gone\n")
	must(r, os.Remove(r.path("app.log")))
	time.Sleep(fileTick)
	r.appendTo("app.log", "third\n")
	r.start("--follow", r.path("app*.log"))
	r.untilSaved(1)
	r.stop()
	report := r.expect("first", "third")
	r.expectOnly(rebuild.SourceLost, report)
	r.expectUnseen(report, down)
}

func (r *emitRig) packAMatchedLog() {
	r.makeFolder("logs")
	r.appendTo("logs/monday.log", "paid\n")
	r.start("--follow", r.path("logs/*.log"))
	r.untilSaved(1)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	packer.Write([]byte("paid\n"))
	must(r, packer.Close())
	r.appendTo("logs/monday.log.gz", packed.String())
	must(r, os.Remove(r.path("logs/monday.log")))
	// A name that is taken again by the next look has a note of its own.
	r.appendTo("logs/tuesday.log", "next\n")
	r.untilSaved(2)
	time.Sleep(2 * time.Second)
}

func aMatchedLogIsUnpacked(r *emitRig, isDatedBack bool) {
	r.packAMatchedLog()
	r.stopAfter(func() {
		r.appendTo("logs/monday.log", "paid\n")
		if isDatedBack {
			must(r, os.Chtimes(r.path("logs/monday.log"), time.Time{}, time.Now().Add(-time.Hour)))
			must(r, os.Remove(r.path("logs/monday.log.gz")))
		}
	})
	r.expectTroubles(r.expect("paid", "next", "paid"), "dropped at 3")
}

func aNewLogComesBesideItsPackedNamesake(r *emitRig) {
	r.packAMatchedLog()
	r.stopAfter(func() { r.appendTo("logs/monday.log", "owed\n") })
	r.expectTroubles(r.expect("paid", "next", "owed"))
}

// R25. A copy that a clock has dated before the stop is just like an old log that was restored then, and is not read.
// The clock may have caught up by the log's next line, or not.
func TestAnEmptyLogThatIsCopiedUnderAWrongClockIsNoted(t *testing.T) {
	t.Parallel()
	datedBack := func(names ...string) func(*emitRig) {
		return func(r *emitRig) {
			r.appendTo("app.log", "")
			r.start("--follow", r.path("app.log"))
			time.Sleep(time.Second)
			r.stop()
			down := time.Now()
			r.appendTo("app.log.1", "copied\n")
			r.appendTo("app.log", "later\n")
			for _, name := range names {
				must(r, os.Chtimes(r.path(name), time.Time{}, time.Now().Add(-time.Hour)))
			}
			r.start("--follow", r.path("app.log"))
			r.untilRebuilt("later")
			r.stop()
			report := r.expect("later")
			r.expectTroubles(report, "lost at 1")
			r.expectUnseen(report, down)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){"caught-up": datedBack("app.log.1"), "still-behind": datedBack("app.log.1", "app.log")})
}

func moreLogsMatchThanCanBeOpen(r *emitRig) {
	const limit = 256
	r.under = []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"}
	r.makeFolder("logs")
	r.start("--follow", r.path("logs/*.log"))
	for i := range limit {
		r.appendTo(fmt.Sprintf("logs/%d.log", i), "line\n")
	}
	r.logged("(too many .*files)")
	r.untilSaved(limit / 2)
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", r.cmd.Process.Pid))
	must(r, err)
	var logs int
	for _, fd := range open {
		if path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", r.cmd.Process.Pid, fd.Name())); strings.HasPrefix(path, r.path("logs/")) {
			logs++
		}
	}
	if logs > limit*3/4 {
		r.Errorf("%d logs are open, of %d files in all", logs, limit)
	}
	r.stop()
	_, report := r.rebuilt(0)
	r.expectOnly(rebuild.SourceUnreadable, report)
}
