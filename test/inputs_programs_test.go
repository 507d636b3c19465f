//go:build integration

package test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestInputsWithRealPrograms(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"logger":     loggerSends,
		"curl":       curlPosts,
		"omfwd":      rsyslogForwards,
		"omrelp":     rsyslogOutlivesTheEmitter,
		"journal":    journalThroughKills,
		"reboots":    journalSpansBoots,
		"vacuumed":   journalLosesTheCursor,
		"late":       lateRecordsAreReadOnce,
		"put-back":   journalFileIsPutBack,
		"power-cut":  journalLosesItsEndInAPowerCut,
		"no-journal": journalHasNoFiles,
		"logrotate":  logrotateRotates,
		"promtool":   promtoolChecksEmit,
	})
}

func (r *emitRig) program(stdin, name string, args ...string) string {
	r.Helper()
	out := labtest.Run(r, strings.NewReader(stdin), name, args...)
	if out.Exit != 0 {
		r.Fatalf("%s exited %d: %s%s", name, out.Exit, out.Stdout, out.Stderr)
	}
	return string(out.Stdout) + string(out.Stderr)
}

func portOf(address string) string { return address[strings.LastIndex(address, ":")+1:] }

func loggerSends(r *emitRig) {
	r.start("--syslog", "tcp://:0", "--syslog", "udp://:0", "--syslog", "unix://"+r.path("log"))
	tcp, udp := "-n 127.0.0.1 -T -P "+portOf(r.address("syslog tcp")), "-n 127.0.0.1 -d -P "+portOf(r.address("syslog udp"))
	var want []string
	for _, way := range []string{tcp, tcp + " --octet-count", udp, "-u " + r.path("log")} {
		for _, format := range []string{"--rfc5424", "--rfc3164"} {
			// With -s, logger also prints the very bytes that it sends.
			sent := r.program("", "logger", append(strings.Fields(way), format, "-s", "-p", "auth.err", "héllo \xff")...)
			want = append(want, strings.TrimSuffix(sent[strings.Index(sent, "<"):], "\n"))
			r.untilSaved(len(want))
		}
	}
	r.stop()
	r.expect(want...)
}

func curlPosts(r *emitRig) {
	r.start("--otlp", ":0", "--http", ":0")
	const record = `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"traceId":"5b8efff798038103d269b633813fc60c","body":{"stringValue":"hi"}}]}]}]}`
	post := []string{"--silent", "--show-error", "--fail-with-body", "--noproxy", "*", "--data-binary", "@-"}
	if answer := r.program(record, "curl", append(post, "-H", "Content-Type: application/json", r.address("otlp http")+"/v1/logs")...); answer != "{}" {
		r.Errorf("OTLP answered %q", answer)
	}
	want := append(numberedEntries(0, 50_000), `{"user": "root"}`) // enough for curl to send Expect: 100-continue
	r.program(asLines(want), "curl", append(post, r.address("http http"))...)
	r.kill()
	got, _ := r.rebuilt(5)
	r.same(got, append([]string{record}, want...))
}

// rsyslog starts one that sends the lines of app.log through actions.
func (r *emitRig) rsyslog(actions string) {
	config := fmt.Sprintf(`global(workDirectory=%q)
module(load="imfile")
module(load="omrelp")
input(type="imfile" file=%q tag="app")
%s
`, r.dir, r.path("app.log"), actions)
	must(r, os.WriteFile(r.path("rsyslog.conf"), []byte(config), 0o600))
	cmd := labtest.Command(r.Context(), "/usr/sbin/rsyslogd", "-n", "-f", r.path("rsyslog.conf"), "-i", r.path("rsyslog.pid"))
	must(r, cmd.Start())
	r.Cleanup(func() { cmd.Wait() })
}

// syslogTexts counts, for each numbered entry, the messages that end in it.
func syslogTexts(messages []string) map[string]int {
	texts := map[string]int{}
	for _, m := range messages {
		if i := strings.Index(m, "entry "); i > 0 && m[0] == '<' {
			texts[strings.TrimSuffix(m[i:], "\n")]++
		}
	}
	return texts
}

func rsyslogForwards(r *emitRig) {
	r.start("--syslog", "tcp://:0", "--syslog", "udp://:0")
	want := numberedEntries(0, 100)
	r.appendTo("app.log", asLines(want))
	r.rsyslog(fmt.Sprintf(`action(type="omfwd" target="127.0.0.1" port="%s" protocol="tcp")
action(type="omfwd" target="127.0.0.1" port="%[1]s" protocol="tcp" tcp_framing="octet-counted" template="RSYSLOG_SyslogProtocol23Format")
action(type="omfwd" target="127.0.0.1" port="%s" protocol="udp")`, portOf(r.address("syslog tcp")), portOf(r.address("syslog udp"))))
	r.untilSaved(3 * len(want))
	r.stop()
	got, _ := r.rebuilt(0)
	texts := syslogTexts(got)
	for _, text := range want {
		if texts[text] != 3 {
			r.Fatalf("%q came %d times over three ways", text, texts[text])
		}
	}
}

// rsyslog sends again only what was not answered. Each kill also takes the host's
// disk, and another host takes over, so an answer given before the save would leave a hole.
func rsyslogOutlivesTheEmitter(r *emitRig) {
	// Ports that the kernel hands out could be taken by another test between two starts.
	var address string
	r.until("a free port", func() bool {
		address = fmt.Sprint("127.0.0.1:", 10_000+rand.N(10_000))
		l, err := net.Listen("tcp", address)
		return err == nil && l.Close() == nil
	})
	want := numberedEntries(0, 40_000)
	r.appendTo("app.log", asLines(want))
	r.start("--relp", address)
	r.rsyslog(`action(type="omrelp" target="127.0.0.1" port="` + portOf(address) + `" windowSize="1024"
		action.resumeRetryCount="-1" action.resumeInterval="1" action.resumeIntervalMax="1")`)
	var hosts []string
	for i := range 4 {
		r.untilSaved(2000 + rand.N(3000))
		time.Sleep(rand.N(50 * time.Millisecond))
		r.kill()
		hosts, r.host = append(hosts, r.host), fmt.Sprint("omrelp-", i)
		must(r, r.c.Enroll(r.Context(), r.host))
		r.start("--relp", address)
	}
	r.untilRebuilt(want[len(want)-1])
	r.stop()
	var got []string
	for _, r.host = range append(hosts, r.host) {
		entries, _ := r.rebuilt(0, 3, 5) // the last batch of a destroyed host may be on fewer than four servers
		got = append(got, entries...)
	}
	texts := syslogTexts(got)
	if lost := slices.DeleteFunc(want, func(text string) bool { return texts[text] > 0 }); len(lost) > 0 {
		r.Errorf("%d messages are lost, first %q", len(lost), lost[0])
	}
	r.Logf("%d messages came twice", len(got)-len(texts))
}

// journalFile writes numbered records to a file of the journal, as from the given boot.
func (r *emitRig) journalFile(boot, first, end int) {
	var export strings.Builder
	for i, message := range numberedEntries(first, end) {
		fmt.Fprintf(&export, "__REALTIME_TIMESTAMP=%d\n__MONOTONIC_TIMESTAMP=%d\n_BOOT_ID=%032d\nPRIORITY=6\nLONG=%s\nMESSAGE=%s\n\n",
			1_700_000_000_000_000+first+i, 1+first+i, boot, largestEntry[:5000*(i%100/99)], message)
	}
	must(r, os.MkdirAll(r.path("journal"), 0o700))
	r.program(export.String(), "/lib/systemd/systemd-journal-remote", "-o", r.path(fmt.Sprintf("journal/%d.journal", boot)), "-")
}

func (r *emitRig) journalMessages(codes ...int) (messages []string) {
	entries, _ := r.rebuilt(codes...)
	for _, entry := range entries {
		var record struct{ Message, Long *string }
		if must(r, json.Unmarshal([]byte(entry), &record)); record.Long == nil {
			r.Fatalf("a long field was left out of %s", entry)
		}
		messages = append(messages, *record.Message)
	}
	return messages
}

func journalThroughKills(r *emitRig) {
	const rounds, each = 8, 3000
	r.journalFile(1, 0, each)
	for round := 1; round < rounds; round++ {
		r.start("--journal-dir", r.path("journal"))
		r.journalFile(1+round/3, round*each, (round+1)*each)
		time.Sleep(rand.N(100 * time.Millisecond))
		r.kill()
	}
	r.start("--journal-dir", r.path("journal"))
	r.journalFile(9, rounds*each, rounds*each+1)
	want := numberedEntries(0, rounds*each+1)
	r.untilRebuilt(want[len(want)-1])
	r.stop()
	r.same(r.journalMessages(5), want)
}

// The last records before a reboot are those that the emitter was not there to read.
func journalSpansBoots(r *emitRig) {
	want := numberedEntries(0, 40)
	for boot := 1; boot <= 2; boot++ {
		r.journalFile(boot, boot*20-20, boot*20-10)
		r.journalFile(boot+1, boot*20-10, boot*20)
		r.start("--journal-dir", r.path("journal"))
		r.untilRebuilt(want[boot*20-1])
		r.stop()
	}
	r.same(r.journalMessages(0), want)
}

func journalLosesTheCursor(r *emitRig) {
	for boot := 1; boot <= 2; boot++ {
		r.journalFile(boot, boot*10, boot*10+10)
		r.start("--journal-dir", r.path("journal"))
		r.untilRebuilt(numberedEntries(0, 30)[boot*10+9])
		r.stop()
		must(r, os.RemoveAll(r.path("journal")))
	}
	r.logged("(no longer in the journal)")
	r.same(r.journalMessages(0), numberedEntries(10, 30))
	_, report := r.rebuilt(0)
	r.expectTroubles(report, "lost at 11")
	if cursor := string(r.spooledPosition()); strings.Contains(cursor, "x=") {
		r.Errorf("the spool has a hash of the last record: %s", cursor)
	}
}

// collect adds a record to one machine's file, as systemd-journal-remote does when it arrives.
func (r *emitRig) collect(machine, second int, message string) {
	export := fmt.Sprintf("__REALTIME_TIMESTAMP=%d\n__MONOTONIC_TIMESTAMP=%d\n_BOOT_ID=%032d\nMESSAGE=%s\n\n",
		(1_700_000_000+second)*1_000_000, second*1_000_000, machine, message)
	must(r, os.MkdirAll(r.path("journal"), 0o700))
	r.program(export, "/lib/systemd/systemd-journal-remote", "-o", r.path(fmt.Sprintf("journal/remote-%d.journal", machine)), "-")
}

// collected returns the messages that collect has added, and the report.
func (r *emitRig) collected(codes ...int) (messages []string, report string) {
	entries, report := r.rebuilt(codes...)
	for _, entry := range entries {
		var record struct{ Message string }
		must(r, json.Unmarshal([]byte(entry), &record))
		messages = append(messages, record.Message)
	}
	return messages, report
}

// The first machine's clock is far ahead, so all that the others send is dated before the cursor.
func lateRecordsAreReadOnce(r *emitRig) {
	want := numberedEntries(0, 5)
	r.collect(1, 1000, want[0])
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(1)
	r.collect(2, 10, want[1])
	r.untilSaved(2)
	r.kill()
	r.collect(2, 20, want[2])
	r.collect(3, 30, want[3])
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(2)
	r.collect(2, 2000, want[4])
	r.untilSaved(3)
	r.stop()
	got, report := r.collected(5)
	r.same(got, want)
	if strings.Contains(report, `"dropped"`) || strings.Contains(report, `"lost"`) {
		r.Errorf("all was read, and the report is %s", report)
	}
}

// An older copy of a file takes its place, so that later records get numbers that were read before.
func journalFileIsPutBack(r *emitRig) {
	want := numberedEntries(0, 4)
	file := r.path("journal/remote-1.journal")
	r.collect(1, 10, want[0])
	r.program("", "cp", "--sparse=always", file, r.path("copy"))
	r.collect(1, 20, want[1])
	r.collect(1, 30, want[2])
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(3)
	r.stop()
	must(r, os.Rename(r.path("copy"), file))
	r.collect(1, 40, want[3])
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(1)
	r.stop()
	got, report := r.collected(0)
	r.same(got, want)
	if !strings.Contains(report, `"lost"`) {
		r.Errorf("the report is %s", report)
	}
}

// The next boot has used the lost records' numbers again, and has gone past them, when the emitter starts.
func journalLosesItsEndInAPowerCut(r *emitRig) {
	want := numberedEntries(0, 8)
	file := r.path("journal/remote-1.journal")
	r.collect(1, 10, want[0])
	r.program("", "cp", "--sparse=always", file, r.path("synced"))
	for i, message := range want[1:4] {
		r.collect(1, 20+i, message)
	}
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(4)
	r.kill()
	must(r, os.Rename(r.path("synced"), file))
	const nextBoot = 2
	for i, message := range want[4:] {
		export := fmt.Sprintf("__REALTIME_TIMESTAMP=%d\n__MONOTONIC_TIMESTAMP=%d\n_BOOT_ID=%032d\nMESSAGE=%s\n\n",
			(1_700_000_100+i)*1_000_000, (1+i)*1_000_000, nextBoot, message)
		r.program(export, "/lib/systemd/systemd-journal-remote", "-o", file, "-")
	}
	r.start("--journal-dir", r.path("journal"))
	r.untilRebuilt(want[7])
	r.stop()
	got, report := r.collected(5)
	r.same(got, want)
	if !strings.Contains(report, `"lost"`) {
		r.Errorf("the report is %s", report)
	}
}

// R25. The clock has no battery, so the boot after the power cut begins with old dates, and is
// then told the time. It is not the boot in which the emitter starts.
func TestAJournalOfAnotherBootLosesNoRecordToAPowerCutAndAnOldClock(t *testing.T) {
	r := oneHostRig(t)
	want := numberedEntries(0, 8)
	file := r.path("journal/system.journal")
	must(r, os.MkdirAll(r.path("journal"), 0o700))
	write := func(boot, second, n int) {
		export := fmt.Sprintf("__REALTIME_TIMESTAMP=%d\n__MONOTONIC_TIMESTAMP=%d\n_BOOT_ID=%032d\nMESSAGE=%s\n\n",
			(1_700_000_000+second)*1_000_000, (1+n)*1_000_000, boot, want[n])
		r.program(export, "/lib/systemd/systemd-journal-remote", "-o", file, "-")
	}
	write(1, 10, 0)
	r.program("", "cp", "--sparse=always", file, r.path("synced"))
	write(1, 20, 1)
	write(1, 21, 2)
	write(1, 22, 3)
	r.start("--journal-dir", r.path("journal"))
	r.untilSaved(4)
	r.kill()
	must(r, os.Rename(r.path("synced"), file))
	write(2, 11, 4)
	write(2, 12, 5)
	write(2, 100, 6)
	write(2, 101, 7)
	r.start("--journal-dir", r.path("journal"))
	r.untilRebuilt(want[7])
	r.stop()
	got, report := r.collected(5)
	if !strings.Contains(report, `"lost"`) {
		r.Errorf("the report is %s", report)
	}
	r.same(got, want)
}

func journalHasNoFiles(r *emitRig) {
	r.start("--journal-dir", r.path("journal"))
	r.untilTrouble(rebuild.SourceUnreadable)
	r.untilUnready("journal")
	r.collect(1, 10, "first")
	r.untilSaved(1)
	r.stop()
}

func logrotateRotates(r *emitRig) {
	want := numberedEntries(0, 5)
	r.appendTo("app.log", want[0]+"\n")
	for i, how := range []string{"create", "copytruncate"} {
		r.start("--follow", r.path("app.log"))
		r.untilSaved(1 + i)
		r.stop()
		r.appendTo("app.log", want[1+2*i]+"\n")
		config := fmt.Sprintf("%q {\nrotate 5\ncompress\ndelaycompress\n%s\n}\n", r.path("app.log"), how)
		must(r, os.WriteFile(r.path("logrotate.conf"), []byte(config), 0o600))
		r.program("", "/usr/sbin/logrotate", "--force", "--state", r.path("state"), r.path("logrotate.conf"))
		r.appendTo("app.log", want[2+2*i]+"\n")
	}
	r.start("--follow", r.path("app.log"))
	r.untilSaved(2)
	r.stop()
	r.expect(want...)
}

func promtoolChecksEmit(r *emitRig) {
	r.start()
	_, metrics := r.monitor("/metrics")
	r.program(metrics, "promtool", "check", "metrics")
	r.stop()
}
