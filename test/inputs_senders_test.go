package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestListenersKnowTheirSenders(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"each": eachEntryHasItsSender,
		"left": aSocketThatAKillLeftIsUsedAgain,
		"gone": aStreamSocketThatIsRemovedIsReported,
		"rate": aDeclaredRateIsCheckedAndWarnedOf,
	})
}

func rawPost(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func eachEntryHasItsSender(r *emitRig) {
	r.start("--syslog", "unix://"+r.path("s"), "--relp", "unix://"+r.path("r"), "--http", "unix://"+r.path("h"), "--otlp", "unix://"+r.path("o"),
		"--syslog", "udp://:0", "--syslog", "tcp://:0", "--http", ":0")
	user := fmt.Sprint("uid ", os.Getuid())
	var want []string
	for _, c := range []struct{ network, address, text, sender string }{
		{"unixgram", r.path("s"), "<13>a", user},
		{"unix", r.path("r"), "1 syslog 1 b\n2 close 0\n", user},
		{"unix", r.path("h"), rawPost("/", "c"), user},
		{"unix", r.path("o"), rawPost("/v1/logs", `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{}]}]}]}`), user},
		{"udp", r.address("syslog udp"), "<13>d", "127.0.0.1"},
		{"tcp", r.address("syslog tcp"), "<13>e\n", "127.0.0.1"},
		{"tcp", r.address("http http"), rawPost("/", "f"), "127.0.0.1"},
	} {
		r.send(c.network, c.address, c.text)
		want = append(want, c.sender)
		r.untilSaved(len(want))
	}
	r.stop()

	var got []string
	for line := range bytes.Lines(labtest.Rebuild(r, r.c, r.host).Stdout) {
		var entry struct{ Sender string }
		must(r, json.Unmarshal(line, &entry))
		got = append(got, entry.Sender)
	}
	r.same(got, want)
	_, report := r.rebuilt(0)
	r.expectTroubles(report)
}

func aSocketThatAKillLeftIsUsedAgain(r *emitRig) {
	for _, end := range []func(){r.kill, func() { r.stop() }} {
		r.start("--http", "unix://"+r.path("h"))
		answer, _ := io.ReadAll(r.send("unix", r.path("h"), rawPost("/", "a")))
		if !strings.Contains(string(answer), "200 OK") {
			r.Errorf("got %q", answer)
		}
		end()
	}
}

func aStreamSocketThatIsRemovedIsReported(r *emitRig) {
	r.start("--http", "unix://"+r.path("h"))
	must(r, os.Remove(r.path("h")))
	r.untilTrouble(rebuild.SourceUnreadable)
	r.stop()
}

func aDeclaredRateIsCheckedAndWarnedOf(r *emitRig) {
	out := labtest.Emit(r, r.c, r.host, nil, "--input-rate", "stdni=1MiB")
	if out.Exit == 0 || !bytes.Contains(out.Stderr, []byte(`"stdin"`)) {
		r.Errorf("a mistyped name gives %d: %s", out.Exit, out.Stderr)
	}

	address := labtest.FreeAddress(r)
	r.start("--syslog", "udp://"+address, "--http", ":0", "--input-rate", "1MiB", "--input-rate", "syslog udp://"+address+"=1KiB")
	conn := r.send("udp", address, "first")
	for sent := 1; sent <= 100; sent++ {
		io.WriteString(conn, largestEntry[:60_000])
		r.until("a datagram", func() bool { return r.metric("entries_accepted_total") > sent })
	}
	r.logged(`raise --input-rate.*(declared_bytes_per_second=1024)\n`)
	if counts := r.stop(); counts.Refused > 0 {
		r.Errorf("%d datagrams were refused while the servers were up", counts.Refused)
	}
}
