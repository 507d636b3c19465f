//go:build integration

package test

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestAWriteToARemovedLogIsNotedAfterARestart(t *testing.T) {
	t.Parallel()
	restart := func(r *emitRig, followed string, end func()) (writer *os.File) {
		writer = r.keepOpen("app.log")
		fmt.Fprintln(writer, "a")
		r.start("--follow", r.path(followed))
		r.untilSaved(1)
		must(r, os.Remove(r.path("app.log")))
		r.appendTo("app.log", "decoy\n")
		r.untilSaved(2)
		end()

		r.start("--follow", r.path(followed))
		r.appendTo("app.log", "b\n")
		r.untilRebuilt("b\n")
		return writer
	}
	isNoted := func(r *emitRig, more ...string) bool {
		r.stop()
		entries, report := r.rebuilt(0, 5)
		r.same(entries, append([]string{"a", "decoy", "b"}, more...))
		findings := r.sourceFindings(report)
		return slices.ContainsFunc(findings, func(f rebuild.Finding) bool { return f.First > 3 })
	}
	afterAStop := func(followed string) func(*emitRig) {
		return func(r *emitRig) {
			fmt.Fprintln(restart(r, followed, func() { r.stop() }), "unread")
			if !isNoted(r) {
				r.Error("no finding follows the last entry")
			}
		}
	}
	isNotedBesideABusyDecoy := func(r *emitRig) bool {
		writer := restart(r, "app.log", func() { r.stop() })
		r.betweenTwoLooks(func() {
			fmt.Fprintln(writer, "unread")
			r.appendTo("app.log", "c\n")
		})
		r.untilRebuilt("c\n")
		return isNoted(r, "c")
	}
	// Nothing shows such a write. The report says that the file went, that it was closed under a writer, and that it is not covered.
	withoutReports := func(isWritten bool) func(*emitRig) {
		return func(r *emitRig) {
			r.under = withoutFanotify
			writer := restart(r, "app.log", func() { r.stop() })
			if isWritten {
				fmt.Fprintln(writer, "unread")
			}
			r.stop()
			report := r.expect("a", "decoy", "b")
			r.expectSeen(report, rebuild.Gone, rebuild.Closed)
			r.scopeOf(report)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"name":    afterAStop("app.log"),
		"pattern": afterAStop("ap*.log"),
		"kill": func(r *emitRig) {
			writer := restart(r, "app.log", r.kill)
			r.until("the note", func() bool {
				fmt.Fprintln(writer, "unread")
				time.Sleep(100 * time.Millisecond)
				return strings.Contains(r.text("emit.log"), "lines were added to a removed file")
			})
			if !isNoted(r) {
				r.Error("no finding follows the last entry")
			}
		},
		"busy-decoy": func(r *emitRig) {
			if !isNotedBesideABusyDecoy(r) {
				r.Error("no finding follows the third entry")
			}
		},
		"no-fanotify":          withoutReports(true),
		"no-fanotify-no-write": withoutReports(false),
	})
}

// withoutFanotify runs a program in a user namespace of its own, which allows no instance of fanotify.
var withoutFanotify = []string{"unshare", "--user", "--map-root-user", "sh", "-ec", `echo 0 >/proc/sys/user/max_fanotify_groups; exec "$@"`, "sh"}

// No position tells a start of these files.
func TestAWriteToALogThatWasRemovedInAStopIsNoted(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*emitRig){}
	for name, c := range map[string]struct{ followed, commands string }{
		"gone":       {"*.log", "rm app.log"},
		"compressed": {"app.log", "mv app.log app.log.1; gzip app.log.1; : >app.log"},
		"linked":     {"link", "rm app.log; : >app.log"},
	} {
		for _, isWritten := range []bool{true, false} {
			tests[fmt.Sprint(name, "-", isWritten)] = func(r *emitRig) {
				r.makeFolder("logs")
				must(r, os.Symlink("app.log", r.path("logs/link")))
				writer := r.keepOpen("logs/app.log")
				fmt.Fprintln(writer, "a")
				r.start("--follow", r.path("logs/"+c.followed))
				r.untilSaved(1)
				r.stop()
				r.program("", "sh", "-ec", `cd "$0"; `+c.commands, r.path("logs"))

				r.start("--follow", r.path("logs/"+c.followed))
				for _, line := range []string{"b\n", "c\n"} { // the start's own notes come before the second
					r.appendTo("logs/"+strings.Replace(c.followed, "*", "other", 1), line)
					r.untilRebuilt(line)
				}
				if isWritten {
					fmt.Fprintln(writer, "unread")
				}
				r.stop()
				entries, report := r.rebuilt(0, 5)
				r.same(entries, []string{"a", "b", "c"})
				findings := r.sourceFindings(report)
				if slices.ContainsFunc(findings, func(f rebuild.Finding) bool { return f.First > 3 }) != isWritten {
					r.Errorf("the findings are %v", findings)
				}
			}
		}
	}
	runOnHosts(t, tests)
}

// fileStore plays systemd's part in a restart. It takes the descriptors that the emitter sends.
type fileStore struct{ socket *net.UnixConn }

func (r *emitRig) underAFileStore() fileStore {
	name := fmt.Sprint("@notify-", os.Getpid(), "-", r.host)
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: name})
	must(r, err)
	r.Cleanup(func() { socket.Close() })
	r.env = []string{"NOTIFY_SOCKET=" + name}
	return fileStore{socket}
}

// take returns what has been said so far, and the descriptors that came with it.
func (s fileStore) take(r *emitRig) (said string, files []int) {
	for {
		message, control := make([]byte, 4096), make([]byte, 4096)
		s.socket.SetReadDeadline(time.Now().Add(time.Second))
		n, controlSize, _, _, err := s.socket.ReadMsgUnix(message, control)
		if err != nil {
			return said, files
		}
		said += string(message[:n]) + "\n"
		parts, _ := unix.ParseSocketControlMessage(control[:controlSize])
		for _, part := range parts {
			received, _ := unix.ParseUnixRights(&part)
			files = append(files, received...)
			r.Cleanup(func() { unix.Close(received[0]) })
		}
	}
}

// R25. The log is removed under its writer, which goes on writing during a restart of the service and after it.
func TestARemovedLogIsReadOnAfterARestartOfTheService(t *testing.T) {
	t.Parallel()
	history := func(followed string, isPassedOn bool) func(*emitRig) {
		return func(r *emitRig) {
			store := r.underAFileStore()
			writer := r.keepOpen("app.log")
			fmt.Fprintln(writer, "a")
			r.start("--follow", r.path(followed))
			r.untilSaved(1)
			must(r, os.Remove(r.path("app.log")))
			r.appendTo("app.log", "decoy\n")
			r.untilSaved(2)
			r.stop()
			_, files := store.take(r)
			if len(files) != 1 {
				r.Fatalf("the stop has left %d files", len(files))
			}
			fmt.Fprintln(writer, "in the stop")
			want := []string{"a", "decoy"}
			if isPassedOn {
				kept := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), files[0])
				r.under = []string{"sh", "-c", `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@" 3<"$0"`, kept}
				want = append(want, "in the stop", "after the start")
			}
			r.start("--follow", r.path(followed))
			fmt.Fprintln(writer, "after the start")
			r.stop()
			findings := r.sourceFindings(r.expect(want...))
			if isNoted := slices.ContainsFunc(findings, func(f rebuild.Finding) bool { return f.First > 2 }); isNoted == isPassedOn {
				r.Errorf("the findings are %+v", findings)
			}
			if said, _ := store.take(r); strings.Contains(said, "FDSTOREREMOVE=1") != isPassedOn {
				r.Errorf("the second run has said %q", said)
			}
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"name": history("app.log", true), "pattern": history("ap*.log", true), "store-is-dropped": history("app.log", false),
	})
}
