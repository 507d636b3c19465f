//go:build integration

package test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R25. Each case has a real journald, with a /run and a /var/log of its own.
func TestInputsWithARealJournald(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"persistent":      journalIsMadePersistent,
		"flushed-stopped": journalIsFlushedDuringAStop,
		"flushed-again":   journalIsFlushedWhileItIsFollowed,
		"flushed-slowly":  journalIsFlushedSlowly,
		"flushed-unread":  journalIsFlushedSlowlyBeforeItIsRead,
		"memory-removed":  recordsAreRemovedFromMemoryBeforeAFlush,
		"flush-killed":    journaldIsKilledInAFlush,
		"clock":           clockIsSetBack,
		"clock-and-boots": clockIsSetBackBetweenBoots,
		"cut-and-clock":   clockIsBehindAfterAPowerCut,
		"cut-and-user":    aUserLogsLateAfterAPowerCut,
		"wiped":           journalIsWiped,
		"users":           usersLogByTurns,
		"user-file-gone":  aUsersFileIsRemovedUnread,
		"many-gaps":       gapsAreNotedBeforeAKill,
		"rotating":        journalRotatesUnderLoad,
		"huge":            hugeRecordsAreSteppedOver,
		"grep":            grepFindsAnyText,
		"namespace":       aNamespaceIsRead,
		"json":            recordsAreWhatJournalctlPrints,
	})
}

// journaldProgram is the installed one, unless JOURNALD names another version. The journalctl of that must then be first on PATH.
var journaldProgram = cmp.Or(os.Getenv("JOURNALD"), "/lib/systemd/systemd-journald")

// A journald is one instance, and the namespace that it shares with an emitter.
type journald struct {
	*emitRig
	root   string // of the namespace, as the test sees it
	daemon *exec.Cmd
	logged []string // the messages so far

	daemonEnv []string
	preloaded []string // into the daemon
}

// An ordinary user is root in a user namespace, but is the only user there. So journald is told by
// senderLibrary that a message is from the user who is named in senderFile, while that exists.
const (
	senderFile    = "/run/sender"
	senderLibrary = `
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static void rename_sender(struct ucred *sender) {
	FILE *file = fopen("` + senderFile + `", "re");
	if (file) {
		fscanf(file, "%u", &sender->uid);
		fclose(file);
	}
}

int getsockopt(int fd, int level, int name, void *value, socklen_t *size) {
	int result = syscall(SYS_getsockopt, fd, level, name, value, size);
	if (result == 0 && level == SOL_SOCKET && name == SO_PEERCRED)
		rename_sender(value);
	return result;
}

ssize_t recvmsg(int fd, struct msghdr *message, int flags) {
	ssize_t result = syscall(SYS_recvmsg, fd, message, flags);
	if (result < 0)
		return result;
	for (struct cmsghdr *c = CMSG_FIRSTHDR(message); c; c = CMSG_NXTHDR(message, c))
		if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_CREDENTIALS)
			rename_sender((struct ucred *)CMSG_DATA(c));
	return result;
}
`
)

func isRoot() bool { return os.Geteuid() == 0 }

// preload compiles a library, which the daemon has from its next start on.
func (j *journald) preload(name, source string) {
	j.program(source, "gcc", "-shared", "-fPIC", "-o", j.path(name), "-x", "c", "-")
	j.preloaded = append(j.preloaded, j.path(name))
}

func newJournald(r *emitRig, isPersistent bool) *journald {
	const script = `mount -t tmpfs run /run && mount -t tmpfs log /var/log &&
		mkdir -p /run/systemd/journald.conf.d /run/systemd/journal /run/log/journal && touch "$0" && exec sleep 1000`
	unshare, enter := []string{"--mount"}, []string{"nsenter", "--mount"}
	if !isRoot() {
		unshare = append(unshare, "--user", "--map-root-user")
		enter = append(enter, "--user", "--preserve-credentials")
	}
	holder := labtest.Command(r.Context(), "unshare", append(unshare, "sh", "-c", script, r.path("mounted"))...)
	must(r, holder.Start())
	r.Cleanup(func() { holder.Wait() })
	r.until("the mounts", func() bool {
		_, err := os.Stat(r.path("mounted"))
		return err == nil
	})
	r.under = append(enter, "--target", strconv.Itoa(holder.Process.Pid))
	j := &journald{emitRig: r, root: fmt.Sprintf("/proc/%d/root", holder.Process.Pid)}
	const config = "[Journal]\nReadKMsg=no\nAudit=\nForwardToWall=no\nRateLimitBurst=0\n" +
		"SystemMaxFileSize=128M\nSystemMaxUse=2G\nSystemKeepFree=1M\nRuntimeMaxUse=64M\nRuntimeKeepFree=1M\n"
	must(r, os.WriteFile(j.root+"/run/systemd/journald.conf.d/test.conf", []byte(config), 0o600))
	if !isRoot() {
		j.preload("sender.so", senderLibrary)
	}
	j.startDaemon()
	if isPersistent {
		j.makePersistent()
	}
	return j
}

func (j *journald) inside(stdin string, args ...string) string {
	j.Helper()
	out := labtest.Run(j, strings.NewReader(stdin), j.under[0], slices.Concat(j.under[1:], args)...)
	if out.Exit != 0 {
		j.Fatalf("%s exited %d: %s", args, out.Exit, out.Stderr)
	}
	return string(out.Stdout)
}

func (j *journald) startDaemon() {
	daemon := labtest.Command(j.Context(), j.under[0], slices.Concat(j.under[1:], []string{"unshare", "--net", journaldProgram})...)
	daemon.Env = append([]string{"SYSTEMD_LOG_TARGET=null", "PATH=" + os.Getenv("PATH"), "LD_PRELOAD=" + strings.Join(j.preloaded, " ")}, j.daemonEnv...)
	must(j, daemon.Start())
	j.Cleanup(func() { daemon.Wait() })
	j.daemon = daemon
	j.until("journald", func() bool {
		return labtest.Run(j, nil, j.under[0], slices.Concat(j.under[1:], []string{"journalctl", "--sync"})...).Exit == 0
	})
}

func (j *journald) restartDaemon() {
	must(j, j.daemon.Process.Signal(syscall.SIGTERM))
	j.daemon.Wait()
	j.startDaemon()
}

func (j *journald) makePersistent() {
	must(j, os.Mkdir(j.root+"/var/log/journal", 0o755))
	j.inside("", "journalctl", "--flush")
}

// sendWithCredentials copies its input to journald's socket, and has the kernel name the sender of each write.
// Without systemd's socket units, journald asks for that only a moment after it has accepted a connection.
// What is written in between would have no user, and would go to the system's file.
const sendWithCredentials = `
import socket, sys
journal = socket.socket(fileno=1)
journal.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
journal.sendall(sys.stdin.buffer.read())
`

// log returns once the journal has so many more messages from a user.
func (j *journald) log(user, count int) {
	messages := numberedEntries(len(j.logged), len(j.logged)+count)
	j.logged = append(j.logged, messages...)
	if isRoot() {
		j.inside(asLines(messages), "setpriv", "--reuid", strconv.Itoa(user), "systemd-cat", "/usr/bin/python3", "-ISc", sendWithCredentials)
	} else {
		must(j, os.WriteFile(j.root+senderFile, []byte(strconv.Itoa(user)), 0o600))
		defer os.Remove(j.root + senderFile)
		j.inside(asLines(messages), "systemd-cat", "/usr/bin/python3", "-ISc", sendWithCredentials)
	}
	j.until("the journal to have a message", func() bool {
		return j.inside("", "journalctl", "--merge", "--output=cat", "MESSAGE="+messages[count-1]) != ""
	})
}

// logFields sends one record in journald's own protocol. Names and values take turns.
func (j *journald) logFields(fields ...string) {
	fd, err := unix.MemfdCreate("record", unix.MFD_ALLOW_SEALING|unix.MFD_CLOEXEC)
	must(j, err)
	record := os.NewFile(uintptr(fd), "record")
	defer record.Close()
	for field := range slices.Chunk(fields, 2) {
		_, err := fmt.Fprintf(record, "%s\n%s%s\n", field[0], binary.LittleEndian.AppendUint64(nil, uint64(len(field[1]))), field[1])
		must(j, err)
	}
	_, err = unix.FcntlInt(record.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SEAL|unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_WRITE)
	must(j, err)
	conn, err := net.ListenUnixgram("unixgram", &net.UnixAddr{})
	must(j, err)
	defer conn.Close()
	_, _, err = conn.WriteMsgUnix(nil, unix.UnixRights(fd), &net.UnixAddr{Net: "unixgram", Name: j.root + "/run/systemd/journal/socket"})
	must(j, err)
	j.inside("", "journalctl", "--sync")
}

func (j *journald) untilRead() { j.untilRebuilt(j.logged[len(j.logged)-1]) }

// finish stops the emitter, checks that its stream has each message once, and returns the troubles.
func (j *journald) finish(codes ...int) (troubles []rebuild.Trouble) {
	j.Helper()
	j.untilRead()
	j.stop()
	entries, report := j.rebuilt(codes...)
	var messages []string
	cursors := map[string]bool{}
	for _, entry := range entries {
		var record struct {
			Message any
			Cursor  string `json:"__CURSOR"`
		}
		must(j, json.Unmarshal([]byte(entry), &record))
		if text, _ := record.Message.(string); strings.HasPrefix(text, "entry ") {
			messages = append(messages, text)
		}
		if cursors[record.Cursor] {
			j.Errorf("this record came twice: %s", entry)
		}
		cursors[record.Cursor] = true
	}
	j.same(messages, j.logged)
	for _, f := range j.sourceFindings(report) {
		troubles = append(troubles, f.Trouble)
	}
	return troubles
}

// finishWithoutLoss is finish, for a stream that must not say that anything is missing.
// A starved machine may hold the input back, and that is no loss.
func (j *journald) finishWithoutLoss(codes ...int) {
	j.Helper()
	troubles := j.finish(codes...)
	if slices.Contains(troubles, rebuild.SourceDropped) || slices.Contains(troubles, rebuild.SourceLost) {
		j.Errorf("every record was read, and the troubles are %q", troubles)
	}
}

func journalIsMadePersistent(r *emitRig) {
	j := newJournald(r, false)
	j.log(0, 50)
	r.start("--journal")
	j.untilRead()
	j.makePersistent()
	j.log(0, 50)
	j.finishWithoutLoss(0)
}

func journalIsFlushedDuringAStop(r *emitRig) {
	j := newJournald(r, false)
	j.log(0, 50)
	r.start("--journal")
	j.untilRead()
	r.stop()
	j.log(1000, 50)
	j.makePersistent()
	j.log(1000, 50)
	r.start("--journal")
	j.finishWithoutLoss(0)
}

// Records that come in together have the same time, and so have their copies.
func journalIsFlushedWhileItIsFollowed(r *emitRig) {
	j := newJournald(r, true)
	r.start("--journal")
	for range 2 {
		j.inside("", "journalctl", "--relinquish-var")
		j.log(0, 50)
		j.untilRead()
		j.inside("", "journalctl", "--flush")
		j.log(0, 1)
		j.untilRead()
	}
	j.finishWithoutLoss(0)
}

// The memory overflows while the emitter is down. The numbers that the flush explains must not hide those of the lost records.
func recordsAreRemovedFromMemoryBeforeAFlush(r *emitRig) {
	j := newJournald(r, true)
	j.log(0, 3)
	r.start("--journal")
	j.untilRead()
	r.stop()
	j.inside("", "journalctl", "--relinquish-var")
	j.log(0, 5)
	j.inside("", "journalctl", "--rotate", "--vacuum-size=1")
	j.log(0, 50)
	j.inside("", "journalctl", "--flush")
	j.log(0, 1)
	j.logged = slices.Delete(j.logged, 3, 8)
	r.start("--journal")
	var version int
	fmt.Sscanf(j.inside("", "journalctl", "--version"), "systemd %d", &version)
	leavesATrace := version < 256 // later ones number the copies as if nothing had been before them
	if troubles := j.finish(0); leavesATrace && !slices.Contains(troubles, rebuild.SourceDropped) {
		r.Errorf("five records are gone, and the troubles are %q", troubles)
	}
}

// slowRemovalLibrary makes a program's first removal of a journal file take eight seconds.
const slowRemovalLibrary = `
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int unlinkat(int folder, const char *name, int flags) {
	static int removals;
	if (strstr(name, ".journal") && removals++ == 0)
		sleep(8);
	return syscall(SYS_unlinkat, folder, name, flags);
}
`

// followBeforeASlowFlush returns a journald that has its last records in memory, and an emitter that has read them.
func followBeforeASlowFlush(r *emitRig) *journald {
	j := newJournald(r, true)
	j.preload("slow.so", slowRemovalLibrary)
	j.restartDaemon()
	r.start("--journal")
	j.inside("", "journalctl", "--relinquish-var")
	j.log(0, 50)
	j.untilRead()
	return j
}

func journalIsFlushedSlowly(r *emitRig) {
	j := followBeforeASlowFlush(r)
	j.inside("", "journalctl", "--flush")
	j.log(0, 1)
	j.finishWithoutLoss(0)
}

func journalIsFlushedSlowlyBeforeItIsRead(r *emitRig) {
	j := followBeforeASlowFlush(r)
	r.stop()
	j.log(0, 50)
	j.beginFlush()
	r.start("--journal")
	j.log(0, 1)
	j.finishWithoutLoss(0)
}

// beginFlush returns once the last message has its copy on the disk.
func (j *journald) beginFlush() {
	must(j, j.daemon.Process.Signal(syscall.SIGUSR1))
	j.until("the copies", func() bool {
		return j.inside("", "journalctl", "--directory=/var/log/journal", "--output=cat", "MESSAGE="+j.logged[len(j.logged)-1]) != ""
	})
}

// The records stay in memory beside their copies, and the emitter must not wait for ever for their removal.
func journaldIsKilledInAFlush(r *emitRig) {
	j := followBeforeASlowFlush(r)
	j.beginFlush()
	must(j, j.daemon.Process.Kill())
	j.daemon.Wait()
	j.preloaded = j.preloaded[:len(j.preloaded)-1] // the removals are no longer slow
	j.startDaemon()
	j.log(0, 1)
	j.untilRead()
	j.inside("", "journalctl", "--flush")
	j.log(0, 1)
	j.finishWithoutLoss(0)
}

// clockLibrary moves a program's clock by OFFSET seconds.
const clockLibrary = `
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
	int result = syscall(SYS_clock_gettime, clock, now);
	if (clock == CLOCK_REALTIME)
		now->tv_sec += atol(getenv("OFFSET"));
	return result;
}
`

// setClock starts journald again, with a clock that is so many seconds from the right one.
func (j *journald) setClock(offset int) {
	if j.daemonEnv == nil {
		j.preload("clock.so", clockLibrary)
	}
	j.daemonEnv = []string{fmt.Sprint("OFFSET=", offset)}
	j.restartDaemon()
}

// boot is setClock, and also gives the machine another boot id.
func (j *journald) boot(offset int) {
	j.inside("", "sh", "-c", "id=$(mktemp -p /run) && cat /proc/sys/kernel/random/uuid >$id && mount --bind $id /proc/sys/kernel/random/boot_id")
	j.setClock(offset)
}

func clockIsSetBack(r *emitRig) {
	j := newJournald(r, true)
	j.log(1000, 3)
	j.log(0, 3)
	r.start("--journal")
	j.untilRead()
	j.setClock(-3600)
	j.log(0, 3)
	j.untilRead()
	r.stop()
	j.log(0, 3)
	r.start("--journal")
	j.finishWithoutLoss(0)
}

// No order of the records agrees with both their numbers and their dates.
func clockIsSetBackBetweenBoots(r *emitRig) {
	j := newJournald(r, true)
	for _, offsets := range [][]int{{0}, {-3600, -1800}, {-7200, -900, -5400}} {
		for _, offset := range offsets {
			j.boot(offset)
			for _, user := range []int{1000, 0, 1001, 0} {
				j.log(user, 2)
			}
		}
		r.start("--journal")
		j.untilAllAreRead()
		r.stop()
	}
	j.expectEachOnce(0)
}

func (j *journald) untilAllAreRead() {
	j.until("every message", func() bool {
		read := labtest.Rebuild(j, j.c, j.host, "--format", "raw").Stdout
		return !slices.ContainsFunc(j.logged, func(message string) bool { return !bytes.Contains(read, []byte(message)) })
	})
}

// expectEachOnce checks that the stream has each message once, in any order.
func (j *journald) expectEachOnce(codes ...int) {
	got, _ := j.collected(codes...)
	got = slices.DeleteFunc(got, func(message string) bool { return !strings.HasPrefix(message, "entry ") })
	j.same(slices.Sorted(slices.Values(got)), j.logged)
}

// The next boot's first records have the numbers of the lost ones, and older dates.
func clockIsBehindAfterAPowerCut(r *emitRig) {
	j := newJournald(r, true)
	logByTurns := func(count int) {
		j.log(1000, count)
		j.log(0, count)
	}
	logByTurns(2)
	j.inside("", "sh", "-c", "journalctl --sync && cp -a --sparse=always /var/log/journal /var/log/synced")
	logByTurns(20)
	r.start("--journal")
	j.untilRead()
	r.kill()
	j.inside("", "sh", "-c", "rm -r /var/log/journal && mv /var/log/synced /var/log/journal")
	j.boot(-3600)
	logByTurns(30)
	j.setClock(0)
	logByTurns(2)
	r.start("--journal")
	j.untilAllAreRead()
	r.stop()
	j.expectEachOnce(5)
}

// The user's file has lost its end too, and has nothing of the next boot when the emitter starts.
func aUserLogsLateAfterAPowerCut(r *emitRig) {
	j := newJournald(r, true)
	j.log(1000, 2)
	j.inside("", "sh", "-c", "journalctl --sync && cp -a --sparse=always /var/log/journal /var/log/synced")
	j.log(1000, 40)
	r.start("--journal")
	j.untilRead()
	r.kill()
	j.inside("", "sh", "-c", "rm -r /var/log/journal && mv /var/log/synced /var/log/journal")
	j.boot(-3600)
	j.log(0, 1)
	r.start("--journal")
	j.untilAllAreRead()
	j.log(1000, 60)
	j.untilRead()
	r.stop()
	j.expectEachOnce(5)
}

func journalIsWiped(r *emitRig) {
	j := newJournald(r, true)
	j.log(0, 5)
	r.start("--journal")
	j.untilRead()
	j.inside("", "sh", "-c", "rm -r /var/log/journal/*")
	j.restartDaemon()
	j.log(0, 5)
	if troubles := j.finish(0); len(troubles) == 0 {
		r.Error("nothing says that the journal was wiped")
	}
}

// Each user has a file of their own, and journald forgets its count when it is started again.
func usersLogByTurns(r *emitRig) {
	j := newJournald(r, true)
	turns := func() {
		for _, user := range []int{1000, 0, 1001, 1000, 0, 1001} {
			j.log(user, 3)
		}
		j.untilRead()
	}
	r.start("--journal")
	turns()
	r.kill()
	j.restartDaemon()
	r.start("--journal")
	turns()
	j.inside("", "journalctl", "--rotate")
	turns()
	j.finishWithoutLoss(5)
	if export := labtest.Rebuild(r, r.c, r.host).Stdout; bytes.Count(export, []byte(`"uid 1001"`)) != 18 {
		r.Errorf("one user has logged 18 records, and is the sender of %d", bytes.Count(export, []byte(`"uid 1001"`)))
	}
}

func aUsersFileIsRemovedUnread(r *emitRig) {
	j := newJournald(r, true)
	j.log(0, 3)
	r.start("--journal")
	j.untilRead()
	r.stop()
	j.log(1000, 7)
	j.log(0, 3)
	j.inside("", "sh", "-c", "rm /var/log/journal/*/user-1000.journal")
	j.logged = slices.Delete(j.logged, 3, 10)
	r.start("--journal")
	if troubles := j.finish(0); !slices.Contains(troubles, rebuild.SourceDropped) {
		r.Errorf("seven records are gone, and the troubles are %q", troubles)
	}
}

// There are more gaps than get a batch of their own.
func gapsAreNotedBeforeAKill(r *emitRig) {
	const gaps, each = 20, 2
	j := newJournald(r, true)
	j.log(0, 1)
	r.start("--journal")
	j.untilRead()
	r.stop()
	for range gaps {
		j.log(1000, each)
		j.log(0, 1)
	}
	// Journald may have rotated that user's file meanwhile.
	j.inside("", "sh", "-c", "rm /var/log/journal/*/user-1000*.journal")
	left := j.inside("", "journalctl", "--merge", "--output=cat")
	if count := strings.Count(left, "entry "); count != 1+gaps {
		r.Fatalf("the journal still has %d messages, and only root's %d should be left", count, 1+gaps)
	}
	r.start("--journal")
	j.untilRead()
	r.untilSaved(r.metric("entries_accepted_total")) // the last batch may have overtaken one with a note
	r.kill()
	entries, report := r.rebuilt(5)
	var missing uint64
	var places []uint64
	for _, f := range r.sourceFindings(report) {
		if f.Trouble == rebuild.SourceDropped {
			missing += f.Count
			places = append(places, f.First)
		}
	}
	if missing != gaps*each {
		r.Fatalf("%d records are gone, and the notes count %d", gaps*each, missing)
	}
	afterSecondGap := j.logged[2*(each+1)]
	want := 1 + slices.IndexFunc(entries, func(entry string) bool { return strings.Contains(entry, afterSecondGap) })
	if len(places) < 2 || places[1] != uint64(want) {
		r.Errorf("the second gap is before entry %d, and the notes are at %d", want, places)
	}
}

func journalRotatesUnderLoad(r *emitRig) {
	j := newJournald(r, true)
	r.start("--journal")
	for round := range 12 {
		j.log(1000*(round%2), 500)
		must(r, j.daemon.Process.Signal(syscall.SIGUSR2))
	}
	j.finishWithoutLoss(0)
}

// Any user can log such records. journald compresses them to almost nothing.
func hugeRecordsAreSteppedOver(r *emitRig) {
	j := newJournald(r, true)
	j.log(0, 1)
	j.logFields("MESSAGE", "large", "BLOB", strings.Repeat("\x01", 2<<20))
	j.log(0, 1)
	j.logFields("MESSAGE", "huge", "BLOB", strings.Repeat("\x01", 40<<20))
	j.log(0, 1)
	j.logFields("MESSAGE", "the last", "BLOB", strings.Repeat("\x02", 40<<20))
	r.start("--journal")
	r.until("three refusals", func() bool { return r.metric("entries_refused_total") == 3 })
	r.stop()
	r.start("--journal")
	j.log(0, 1)
	j.untilRead()
	if refused := r.metric("entries_refused_total"); refused != 0 {
		r.Errorf("the second run has refused %d records again", refused)
	}
	j.finishWithoutLoss(0)
}

func recordsAreWhatJournalctlPrints(r *emitRig) {
	j := newJournald(r, true)
	j.logFields("MESSAGE", "two\nlines\t\"\\ é <&>", "EMPTY", "", "TWICE", "a", "TWICE", "\x00\xff", "ESCAPE", "\x1b[0m",
		"DELETE", "\x7f", "NEXT_LINE", "\u0085", "NO_CHARACTER", "\ufffe", "RETURN", "a\r", "FAKE", "\n\n__CURSOR=s=1\n",
		"COMPRESSED", strings.Repeat("long enough ", 1000))
	j.log(0, 1)
	r.start("--journal")
	j.finishWithoutLoss(0)
	entries, _ := r.rebuilt(0)
	printed := bytes.Split([]byte(j.inside("", "journalctl", "--merge", "--all", "--output=json")), []byte("\n"))
	for i, entry := range entries {
		var got, want map[string]any
		must(r, json.Unmarshal([]byte(entry), &got))
		must(r, json.Unmarshal(printed[i], &want))
		for name, value := range want {
			want[name] = asText(value)
		}
		delete(got, "__TEXT")
		if want["__SEQNUM"] == nil { // which journalctl prints since systemd 254
			delete(got, "__SEQNUM")
			delete(got, "__SEQNUM_ID")
		}
		if !reflect.DeepEqual(got, want) {
			r.Errorf("the entry is\n%s\nand journalctl prints\n%s", entry, printed[i])
		}
	}
}

// asText returns a value of journalctl's JSON with strings in place of the arrays of bytes that are UTF-8.
func asText(value any) any {
	items, isArray := value.([]any)
	if !isArray {
		return value
	}
	var text []byte
	for i, item := range items {
		if c, isByte := item.(float64); isByte {
			text = append(text, byte(c))
		}
		items[i] = asText(item)
	}
	if len(text) > 0 && utf8.Valid(text) {
		return string(text)
	}
	return items
}

func grepFindsAnyText(r *emitRig) {
	j := newJournald(r, true)
	for _, message := range []string{"login from 192.0.2.1\r", "\x1b[32mINFO\x1b[0m login from 192.0.2.2", "login of ren\xe9 from 192.0.2.3"} {
		j.logFields("MESSAGE", message)
	}
	j.log(0, 1)
	r.start("--journal")
	j.finishWithoutLoss(0)
	export := labtest.Rebuild(r, r.c, r.host).Stdout
	for _, address := range []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"} {
		if !bytes.Contains(export, []byte("from "+address)) {
			r.Errorf("grep does not find %s", address)
		}
	}
}

// A service with LogNamespace= logs to a journald of its own, which may start after the emitter.
func aNamespaceIsRead(r *emitRig) {
	j := newJournald(r, true)
	j.log(0, 2)
	r.start("--journal")
	j.untilRead()
	j.inside("", "sh", "-c", "mkdir /run/systemd/journal.ssh && cp -r /run/systemd/journald.conf.d /run/systemd/journald@ssh.conf.d")
	daemon := labtest.Command(j.Context(), j.under[0], slices.Concat(j.under[1:], []string{"unshare", "--net", journaldProgram, "ssh"})...)
	daemon.Env = []string{"SYSTEMD_LOG_TARGET=null", "PATH=" + os.Getenv("PATH")}
	must(r, daemon.Start())
	r.Cleanup(func() { daemon.Wait() })
	logThere := func() {
		message := numberedEntries(len(j.logged), len(j.logged)+1)[0]
		j.logged = append(j.logged, message)
		r.until("the namespace's socket", func() bool {
			conn, err := net.Dial("unixgram", j.root+"/run/systemd/journal.ssh/socket")
			if err != nil {
				return false
			}
			defer conn.Close()
			_, err = fmt.Fprintf(conn, "MESSAGE=%s\n", message)
			return err == nil
		})
		j.inside("", "journalctl", "--namespace=ssh", "--sync")
	}
	logThere()
	j.untilRead()
	r.kill()
	logThere()
	j.log(0, 2)
	r.start("--journal")
	j.finishWithoutLoss(5)
}
