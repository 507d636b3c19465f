//go:build slow

package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// checkEntryOrNote returns an error if an entry is missing and no source finding says that any may be.
func (r *emitRig) checkEntryOrNote(entry string, codes ...int) error {
	r.Helper()
	got, report := r.rebuilt(codes...)
	has := slices.ContainsFunc(got, func(e string) bool { return strings.Contains(e, entry) })
	if !has && len(r.sourceFindings(report)) == 0 {
		return fmt.Errorf("%q is not among the %d entries, and there is no source finding", entry, len(got))
	}
	return nil
}

// checkEndAfterSIGTERM allows the inputs their ten seconds, emit a --timeout of two, and a busy machine the rest.
func (r *emitRig) checkEndAfterSIGTERM() error {
	r.Helper()
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	const patience = 45 * time.Second
	killer := time.AfterFunc(patience, func() { r.cmd.Process.Kill() })
	r.cmd.Wait()
	if !killer.Stop() {
		return fmt.Errorf("emit was still running %v after SIGTERM, with all ten servers up", patience)
	}
	return nil
}

// dialNarrow makes a connection whose buffers a few kilobytes fill.
func (r *emitRig) dialNarrow(address string) net.Conn {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1024)
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 128)
		})
	}}
	c, err := dialer.Dial("tcp", address)
	must(r, err)
	r.Cleanup(func() { c.Close() })
	return c
}

func TestARELPClientCannotPutOffTheStop(t *testing.T) {
	r := oneHostRig(t)
	r.start("--relp", ":0", "--timeout", "2s")
	c := r.dialNarrow(r.address("relp tcp"))
	go io.WriteString(c, strings.Repeat("1 open 0\n", 30_000))
	go func() {
		for buf := make([]byte, 1000); ; time.Sleep(500 * time.Millisecond) {
			if _, err := c.Read(buf); err != nil {
				return
			}
		}
	}()
	time.Sleep(3 * time.Second)
	outcome := r.checkEndAfterSIGTERM()
	must(t, outcome)
}

// At a shutdown the client ends too, and never sends again what was not answered.
func TestRELPMessagesThatAStopLeavesUnreadAreNoted(t *testing.T) {
	r := oneHostRig(t)
	r.start("--relp", ":0")
	c := r.send("tcp", r.address("relp tcp"), "1 open 0\n2 syslog 5 first\n")
	r.untilSaved(1)
	go io.Copy(io.Discard, c)
	go func() {
		for number := 3; ; number++ {
			if _, err := fmt.Fprintf(c, "%d syslog 4 more\n", number); err != nil {
				return
			}
			time.Sleep(time.Millisecond)
		}
	}()
	r.untilSaved(2)
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	r.exited(0)

	_, report := r.rebuilt(0)
	isDropped := func(f rebuild.Finding) bool { return f.Trouble == rebuild.SourceDropped }
	if !slices.ContainsFunc(r.sourceFindings(report), isDropped) {
		t.Fatalf("the client was still sending at the stop, and the source findings are %+v", r.sourceFindings(report))
	}
}

func TestAStopBesideAnIdleRELPClientNotesNothing(t *testing.T) {
	r := oneHostRig(t)
	r.start("--relp", ":0")
	r.send("tcp", r.address("relp tcp"), "1 open 0\n2 syslog 5 first\n")
	r.untilSaved(1)
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	r.exited(0)

	_, report := r.rebuilt(0)
	if findings := r.sourceFindings(report); len(findings) > 0 {
		t.Fatalf("every message was answered, and the source findings are %+v", findings)
	}
}

func TestAHoleInARotatedLogCannotPutOffTheStop(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"), "--timeout", "2s")
	r.untilSaved(1)
	r.rotate(false)
	r.appendTo("app.log", "b\n")
	r.untilSaved(2)
	must(r, os.Truncate(r.path("app.log.1"), 4<<40))
	time.Sleep(2 * time.Second)
	outcome := r.checkEndAfterSIGTERM()
	must(t, outcome)
}

// The sender has written everything and closed before the stop. The outage is too short for a note.
func TestSyslogMessagesLeftInTheSocketAtAStopAreCounted(t *testing.T) {
	r := oneHostRig(t)
	r.start("--syslog", "tcp://:0", "--buffer", "1MiB")
	c := r.send("tcp", r.address("syslog tcp"), fmt.Sprintf("<13>%059d\n", 0))
	r.untilSaved(1)
	must(r, r.c.Pause(0, 1, 2, 3))
	const sent = 16 << 10
	var text bytes.Buffer
	for i := 1; i < sent; i++ {
		fmt.Fprintf(&text, "<13>%059d\n", i)
	}
	c.SetWriteDeadline(time.Now().Add(3 * time.Second))
	_, err := c.Write(text.Bytes())
	must(r, err)
	must(r, c.Close())
	time.Sleep(time.Second)
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	time.Sleep(time.Second)
	must(r, r.c.Resume(0, 1, 2, 3))
	counts := r.exited(0)

	got, report := r.rebuilt(0)
	saysDropped := slices.ContainsFunc(r.sourceFindings(report), func(f rebuild.Finding) bool {
		return f.Trouble == rebuild.SourceDropped || f.Trouble == rebuild.SourceLost
	})
	if len(got)+counts.Refused != sent && !saysDropped {
		t.Fatalf("%d messages were sent, %d came back and %d were refused; the source findings are %+v",
			sent, len(got), counts.Refused, r.sourceFindings(report))
	}
}

// One of a daemon's workers still has the old file open. The emitter runs all the while, until it is killed.
func TestAKillLosesNoLateLineOfARotatedLogUnseen(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(false)
	r.appendTo("app.log", "b\n")
	r.untilSaved(2)
	r.appendTo("app.log.1", "late\n")
	r.untilSaved(3) // the old file has just been looked at, and is left alone for a second
	r.appendTo("app.log.1", "later still\n")
	time.Sleep(fileTick)
	r.appendTo("app.log", "c\n")
	r.untilSaved(4)
	r.kill()
	r.start("--follow", r.path("app.log"))
	r.appendTo("app.log", "d\n")
	r.untilSaved(1)
	time.Sleep(2 * time.Second)
	r.stop()
	outcome := r.checkEntryOrNote("later still", 5)
	must(t, outcome)
}

// An intruder has put a decoy in a log's place and removed the true one, which its daemon still writes.
func TestARestartThatDropsARemovedLogSaysSo(t *testing.T) {
	r := oneHostRig(t)
	daemon, err := os.Create(r.path("app.log"))
	must(r, err)
	defer daemon.Close()
	fmt.Fprintln(daemon, "a")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(false)
	r.appendTo("app.log", "decoy\n")
	r.untilSaved(2)
	must(r, os.Remove(r.path("app.log.1")))
	fmt.Fprintln(daemon, "b")
	r.untilSaved(3)
	r.stop()
	r.start("--follow", r.path("app.log"))
	time.Sleep(time.Second)
	fmt.Fprintln(daemon, "the intruder logs in")
	time.Sleep(3 * time.Second)
	r.stop()
	outcome := r.checkEntryOrNote("the intruder logs in", 0)
	must(t, outcome)
}

// After a rotation the daemon has the new log open, and has not written yet. An intruder gives that
// one a rotated name, puts an empty decoy in its place, and then removes it.
func TestALaterLogThatIsRemovedBehindADecoyIsNoted(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(false)
	daemon, err := os.OpenFile(r.path("app.log"), os.O_WRONLY|os.O_APPEND, 0)
	must(r, err)
	defer daemon.Close()
	time.Sleep(2 * time.Second)
	must(r, os.Rename(r.path("app.log"), r.path("app.log.0")))
	r.appendTo("app.log", "")
	time.Sleep(2 * time.Second)
	must(r, os.Remove(r.path("app.log.0")))
	fmt.Fprintln(daemon, "the intruder logs in")
	time.Sleep(3 * time.Second)
	r.stop()
	outcome := r.checkEntryOrNote("the intruder logs in", 0)
	must(t, outcome)
}

// Whoever may write in a log's folder cannot read the emitter's, but can link to it.
func TestALinkInALogsFolderCannotPutTheHostsKeysIntoItsStream(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	time.Sleep(time.Second) // the first epoch's key is erased, and the file stands still for a minute
	secrets := map[string][]byte{}
	for i, name := range []string{identity.TreeFile, identity.KeysFile} {
		file := filepath.Join(r.c.Host(r.host), name)
		must(r, os.Rename(r.path("app.log"), r.path(fmt.Sprint("app.log.", 9-i))))
		must(r, os.Symlink(file, r.path("app.log")))
		text, err := os.ReadFile(file)
		must(r, err)
		secrets[name] = text
		time.Sleep(3 * time.Second)
	}
	r.stop()
	stream := labtest.Rebuild(r, r.c, r.host, "--format", "raw").Stdout
	for name, text := range secrets {
		if bytes.Contains(stream, text) {
			t.Errorf("the stream has all of %s", name)
		}
	}
}

// logrotate's dateext names rotated files by date, as people name their backups.
func TestABackupBesideALogThatIsRotatedByDateIsNotReadAgain(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\nb\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(2)
	r.appendTo("app.log.20270105", "a\nb\n")
	time.Sleep(fileTick)
	r.appendTo("app.log", "c\n")
	r.untilSaved(3)
	must(r, os.Rename(r.path("app.log"), r.path("app.log-20270106")))
	r.appendTo("app.log", "d\n")
	r.untilRebuilt("\nd\n")
	r.stop()
	got, _ := r.rebuilt(0)
	if want := []string{"a", "b", "c", "d"}; !slices.Equal(got, want) {
		t.Errorf("the stream is %q, want %q", got, want)
	}
}

// A script rotates with "cp app.log app.log.1", and empties the log a moment later. The second cp
// overwrites a file that the follower has left.
func TestACopyOverAnEarlierCopyMakesUpNoLine(t *testing.T) {
	r := oneHostRig(t)
	want := []string{"a", "the second line", "the third line", "d"}
	r.appendTo("app.log", asLines(want[:1]))
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	for _, next := range [][]string{want[1:3], want[3:]} {
		text, err := os.ReadFile(r.path("app.log"))
		must(r, err)
		r.overwrite("app.log.1", string(text))
		time.Sleep(2500 * time.Millisecond)
		must(r, os.Truncate(r.path("app.log"), 0))
		time.Sleep(300 * time.Millisecond)
		r.appendTo("app.log", asLines(next))
		r.untilRebuilt("\n" + asLines(next))
		time.Sleep(2 * time.Second)
	}
	r.stop()
	got, report := r.rebuilt(0)
	findings := r.sourceFindings(report)
	if !slices.Equal(got, want) {
		t.Errorf("the stream is %q with the findings %+v, want %q", got, findings, want)
	}
}

// gunzip makes a new file with an old time.
func TestUnpackingAnOldLogDoesNotMakeARestartReadTheLiveOneAgain(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\nb\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(2)
	r.appendTo("app.log.2", "an old line\n")
	old := time.Now().Add(-48 * time.Hour)
	must(r, os.Chtimes(r.path("app.log.2"), old, old))
	r.stop()
	r.start("--follow", r.path("app.log"))
	r.appendTo("app.log", "c\n")
	r.untilRebuilt("c\n")
	r.stop()
	got, report := r.rebuilt(0)
	findings := r.sourceFindings(report)
	if want := []string{"a", "b", "c"}; !slices.Equal(got, want) || len(findings) > 0 {
		t.Errorf("the stream is %q with the findings %+v, want %q and none", got, findings, want)
	}
}

// The exit code is all that "emit <file && rm file" goes by.
func TestEmitDoesNotExitZeroWhenItRefusedALineOfItsInput(t *testing.T) {
	r := oneHostRig(t)
	out := labtest.Emit(t, r.c, r.host, strings.NewReader("a\n"+largestEntry+"y\n"))
	if out.Exit == 0 {
		t.Fatalf("emit exited 0 with %s", out.Stdout)
	}
}

func TestEightIdleCallersCannotKeepScrapersOut(t *testing.T) {
	r := oneHostRig(t)
	r.start()
	for range 8 {
		c := r.dialNarrow(r.logged(`serving metrics" address=(\S+)`))
		go io.WriteString(c, strings.Repeat("GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n", 100))
	}
	time.Sleep(40 * time.Second)
	if status, body := r.monitor("/metrics"); status != http.StatusOK {
		t.Fatalf("/metrics answers %d: %s", status, body)
	}
}

// A missing folder, a log that only root may read, and one that the unit hides, all look like this.
func TestAnInputThatReadsNothingShowsInTheMonitoring(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("hidden/*.log"))
	r.untilTrouble(rebuild.SourceUnreadable)
	status, _ := r.monitor("/readyz")
	_, metrics := r.monitor("/metrics")
	if status == http.StatusOK && !strings.Contains(metrics, "unreadable") && !strings.Contains(metrics, "trouble") {
		t.Fatal("the only input is unreadable, but /readyz says ready and no metric tells of it")
	}
}

// The sender dies in the middle of its first message.
func TestAFirstSyslogMessageThatIsCutShortIsNoted(t *testing.T) {
	r := oneHostRig(t)
	const whole = "<38>sshd: Accepted password for root"
	r.start("--syslog", "tcp://:0")
	must(t, r.send("tcp", r.address("syslog tcp"), whole[:20]).Close())
	r.untilSaved(1)
	r.stop()
	outcome := r.checkEntryOrNote(whole, 0)
	must(t, outcome)
}

// The log is rotated twice, and the one in between is removed, all while the emitter is down.
// R25. That leaves the same files as a plain rotation, so both get the note.
func TestALogThatIsBegunAndDestroyedWhileTheEmitterIsDownIsNoted(t *testing.T) {
	history := func(hasLogInBetween bool) func(*emitRig) {
		return func(r *emitRig) {
			r.appendTo("app.log", "before\n")
			r.start("--follow", r.path("app.log"))
			r.untilSaved(1)
			r.stop()
			down := time.Now()
			must(r, os.Rename(r.path("app.log"), r.path("app.log.1")))
			if hasLogInBetween {
				r.appendTo("app.log", "the intruder logs in\n")
				must(r, os.Remove(r.path("app.log")))
			}
			time.Sleep(fileTick)
			r.appendTo("app.log", "after\n")
			r.start("--follow", r.path("app.log"))
			r.untilRebuilt("after")
			r.stop()
			report := r.expect("before", "after")
			r.expectTroubles(report, "lost at 2")
			r.expectUnseen(report, down)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){"destroyed": history(true), "only-rotated": history(false)})
}

func TestLinesThatAreAddedToARotatedLogWhileTheEmitterIsDownAreRead(t *testing.T) {
	l := &rotatedLog{emitRig: oneHostRig(t)}
	l.write()
	l.start("--follow", l.path("app.log"))
	l.untilSaved(1)
	l.writeAndRename()
	l.write()
	l.untilSaved(3)
	l.stop()
	l.writeTo("app.log.1")
	l.write()
	l.start("--follow", l.path("app.log"))
	l.untilRebuilt("line 5")
	l.stop()
	got, _ := l.rebuilt(0)
	if !slices.Contains(got, "line 4") {
		t.Errorf("line 4 is in app.log.1, and the stream has %q", got)
	}
}

// Any local user can take a port while the emitter is down.
func TestAPortThatIsTakenDoesNotKeepTheOtherInputsFromStarting(t *testing.T) {
	r := oneHostRig(t)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	r.appendTo("app.log", "the intruder logs in\n")
	said, _ := labtest.Command(ctx, r.c.Programs.Shardwitness(), "emit", "--cluster", r.c.File(), "--identity", r.c.Host(r.host),
		"--relp", taken.Addr().String(), "--follow", r.path("app.log")).CombinedOutput()
	read := labtest.Rebuild(t, r.c, r.host, "--format", "raw").Stdout
	if !strings.Contains(string(read), "the intruder logs in") {
		t.Errorf("the followed log is not read, and emit says: %s", said)
	}
}

// A local user leaves a message of nearly the largest size unfinished on each of a listener's connections.
func TestUnfinishedMessagesCannotTakeHundredsOfMiB(t *testing.T) {
	r := oneHostRig(t)
	r.start("--syslog", "tcp://:0")
	address := r.address("syslog tcp")
	var senders sync.WaitGroup
	for range 256 {
		conn := r.send("tcp", address, "<38>")
		must(t, conn.SetWriteDeadline(time.Now().Add(15*time.Second)))
		senders.Go(func() { io.WriteString(conn, largestEntry[100:]) }) // emit may make it wait
	}
	senders.Wait()
	stopWatching := cluster.WatchPeakRSS(r.cmd.Process.Pid)
	time.Sleep(20 * time.Second) // the kernel may still have most of it
	peakMiB := stopWatching() >> 20
	r.kill()
	if peakMiB > 200 {
		t.Errorf("emit took %d MiB", peakMiB)
	}
}
