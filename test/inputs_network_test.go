package test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploghttp"
	otellog "go.opentelemetry.io/otel/log"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	"go.opentelemetry.io/otel/trace"

	"github.com/shardwitness/shardwitness/rebuild"
)

// request takes headers as names and values in turn.
func (r *emitRig) request(method, url string, body []byte, headers ...string) (int, http.Header, string) {
	r.Helper()
	request, err := http.NewRequestWithContext(r.Context(), method, url, bytes.NewReader(body))
	must(r, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	must(r, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	must(r, err)
	return response.StatusCode, response.Header, string(answer)
}

// send leaves the connection open until the test ends.
func (r *emitRig) send(network, address, text string) net.Conn {
	r.Helper()
	c, err := net.Dial(network, address)
	must(r, err)
	r.Cleanup(func() { c.Close() })
	_, err = io.WriteString(c, text)
	must(r, err)
	return c
}

func gzipped(s string) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	io.WriteString(w, s)
	w.Close()
	return b.Bytes()
}

func TestNetworkInputs(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"together":  inputsFromAFile,
		"junk":      inputsSurviveJunk,
		"unpacking": smallPostsThatGrowTakeTurns,
		"large":     largeMessagesTakeTurns,
		"count":     aCountInAMessageIsText,
		"unended":   anUnendedMessageIsReported,
		"cut-short": aMessageThatIsCutShortIsReported,
		"udp-drops": udpDropsAreCounted,
		"flush":     flushRuleSkipsTheLinger,
		"otel":      openTelemetryExports,
	})
}

func inputsFromAFile(r *emitRig) {
	config := fmt.Sprintf("syslog = ['tcp://:0', 'udp://:0', 'unix://%s']\nrelp = ':0'\nhttp = 0\nstdin = true\ncluster = 'overridden'\n", r.path("log"))
	must(r, os.WriteFile(r.path("emit.toml"), []byte(config), 0o600))
	r.start("--config", r.path("emit.toml"))
	r.feed("stdin\n")
	r.untilSaved(1)
	r.send("tcp", r.address("syslog tcp"), "<13>line\n")
	r.untilSaved(2)
	r.send("tcp", r.address("syslog tcp"), "7 <13>a\nb")
	r.untilSaved(3)
	r.send("udp", r.address("syslog udp"), "<13>udp\n")
	r.untilSaved(4)
	r.send("unixgram", r.path("log"), "<13>unix\x00")
	r.untilSaved(5)
	answers, _ := io.ReadAll(r.send("tcp", r.address("relp tcp"), "1 open 0\n2 syslog 4 relp\n3 close 0\n"))
	if !strings.Contains(string(answers), "\n2 rsp 6 200 OK\n3 rsp 6 200 OK\n") {
		r.Errorf("RELP answered %q", answers)
	}
	if status, _, body := r.request("POST", "http://"+r.address("http http"), gzipped("{\"a\":1}\nnot JSON"), "Content-Encoding", "gzip"); status != 200 {
		r.Errorf("HTTP answered %d: %s", status, body)
	}
	r.stop()
	r.expect("stdin", "<13>line", "<13>a\nb", "<13>udp\n", "<13>unix\x00", "relp", `{"a":1}`, "not JSON")
}

func inputsSurviveJunk(r *emitRig) {
	r.start("--relp", ":0", "--otlp", ":0", "--http", ":0", "--syslog", "tcp://:0")
	io.ReadAll(r.send("tcp", r.address("relp tcp"), "GET / HTTP/1.0\r\n\r\n"))
	otlp, lines := "http://"+r.address("otlp http")+"/v1/logs", "http://"+r.address("http http")
	bad := []struct {
		url, body string
		header    []string
		status    int
	}{
		{otlp, "\xff\xff", []string{"Content-Type", "application/x-protobuf"}, 400},
		{otlp, `{"resourceLogs":[`, []string{"Content-Type", "application/json"}, 400},
		{otlp, "{}", []string{"Content-Type", "text/plain"}, 415},
		{lines, largestEntry + "y", nil, 422},
		{lines, string(gzipped(strings.Repeat("x", 31<<20))), []string{"Content-Encoding", "gzip"}, 413},
		{lines, string(gzipped("a\nb\n")[:20]), []string{"Content-Encoding", "gzip"}, 400},
		{lines, "a", []string{"Origin", "https://example.com"}, 403},
	}
	for _, b := range bad {
		if status, _, body := r.request("POST", b.url, []byte(b.body), b.header...); status != b.status || body == "" {
			r.Errorf("%.20q: got %d %q, want %d and a reason", b.body, status, body, b.status)
		}
	}
	r.send("tcp", r.address("syslog tcp"), "\x16\x03\x01 junk\n<13>still here\n<13>unfinis")
	r.untilSaved(2)
	// The gzip that is cut short has two lines. The others are what is not RELP, and the unfinished message.
	if counts := r.stop(); counts.Refused != len(bad)+1+2 {
		r.Errorf("got %+v", counts)
	}
	r.expect("\x16\x03\x01 junk", "<13>still here")
}

// Each record repeats its resource, so a post of two kilobytes grows until it is too large.
func smallPostsThatGrowTakeTurns(r *emitRig) {
	r.start("--otlp", ":0")
	url := "http://" + r.address("otlp http") + "/v1/logs"
	resource := `"resource":{"a":"` + strings.Repeat("x", 900<<10) + `"}`
	post := gzipped(`{"resourceLogs":[{` + resource + `,"scopeLogs":[{"logRecords":[` + strings.Repeat("{},", 100) + `{}]}]}]}`)
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() { r.request("POST", url, post, "Content-Type", "application/json", "Content-Encoding", "gzip") })
	}
	clients.Wait()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.cmd.Process.Pid))
	must(r, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	_, err = fmt.Sscan(rest, &peakKiB)
	must(r, err)
	if peakKiB > 400<<10 {
		r.Errorf("emit took %d MiB", peakKiB>>10)
	}
}

// More connections have a large message than may hold one at once, and all of them stay open.
func largeMessagesTakeTurns(r *emitRig) {
	const connections = 40
	r.start("--syslog", "tcp://:0", "--relp", ":0")
	message := largestEntry[:100<<10]
	var senders sync.WaitGroup
	for input, text := range map[string]string{
		"syslog tcp": message + "\nsmall\n",
		"relp tcp":   fmt.Sprintf("1 syslog %d %s\n2 syslog 5 small\n", len(message), message),
	} {
		for range connections {
			conn := r.send("tcp", r.address(input), "")
			senders.Go(func() { io.WriteString(conn, text) })
		}
	}
	senders.Wait()
	r.untilSaved(4 * connections)
	if counts := r.stop(); counts.Refused > 0 {
		r.Errorf("got %+v", counts)
	}
}

// The sender ends its messages with newlines, and logs an intruder's text that has one.
func aCountInAMessageIsText(r *emitRig) {
	r.start("--syslog", "tcp://:0")
	want := []string{"<38>login failed for user x", "999999999 <", "<38>first step", "900000 <", "<38>second step"}
	r.send("tcp", r.address("syslog tcp"), asLines(want))
	r.stop()
	r.expect(want...)
}

// Whatever is sent after a count that is too high is taken for part of that message (R25).
func anUnendedMessageIsReported(r *emitRig) {
	r.start("--syslog", "tcp://:0")
	r.send("tcp", r.address("syslog tcp"), "9 <38>first900000 <38>second9 <38>third")
	r.untilTrouble(rebuild.SourceUnreadable)
	r.stop()
	r.expect("<38>first")
}

// A message that only the end of its connection ends may be a part of one, even if it is the first.
func aMessageThatIsCutShortIsReported(r *emitRig) {
	var want []string
	sendAndClose := func(text string, messages ...string) (report string) {
		want = append(want, messages...)
		r.start("--syslog", "tcp://:0")
		must(r, r.send("tcp", r.address("syslog tcp"), text).Close())
		r.untilSaved(len(messages))
		r.stop()
		return r.expect(want...)
	}
	sendAndClose("<38>one\n<38>two\n", "<38>one", "<38>two")
	if findings := r.sourceFindings(sendAndClose("9 <38>three", "<38>three")); len(findings) > 0 {
		r.Errorf("whole messages give %+v", findings)
	}
	if findings := r.sourceFindings(sendAndClose("<38>four", "<38>four")); len(findings) != 1 {
		r.Errorf("a first message without an end gives %+v", findings)
	}
	if findings := r.sourceFindings(sendAndClose("<38>five\n<38>access gra", "<38>five", "<38>access gra")); len(findings) != 2 {
		r.Errorf("half a line gives %+v", findings)
	}
}

// A frozen emitter leaves it to the kernel to drop, and every datagram must still be accounted for.
func udpDropsAreCounted(r *emitRig) {
	const sent = 20_000
	r.start("--syslog", "udp://:0")
	c := r.send("udp", r.address("syslog udp"), "first")
	must(r, r.cmd.Process.Signal(syscall.SIGSTOP))
	for range sent - 1 {
		_, err := io.WriteString(c, largestEntry[:1400])
		must(r, err)
	}
	must(r, r.cmd.Process.Signal(syscall.SIGCONT))
	counts := r.stop()
	entries, report := r.rebuilt(0)
	if counts.Refused == 0 || counts.Saved+counts.Refused != sent || len(entries) != counts.Saved || !strings.Contains(report, `"refused"`) {
		r.Errorf("got %+v, %d entries and %s", counts, len(entries), report)
	}
}

func flushRuleSkipsTheLinger(r *emitRig) {
	r.start("--syslog", "tcp://:0", "--linger", "1h", "--flush-on", "auth,*.crit")
	c := r.send("tcp", r.address("syslog tcp"), "<13>user.notice\n")
	time.Sleep(time.Second)
	if n := r.metric("entries_saved_total"); n != 0 {
		r.Errorf("%d entries were saved without lingering", n)
	}
	io.WriteString(c, "<38>auth.info\n")
	sent := time.Now()
	if r.untilSaved(2); time.Since(sent) > 30*time.Second {
		r.Error("it took the end of the epoch to save them")
	}
	r.stop()
}

func openTelemetryExports(r *emitRig) {
	r.start("--otlp", ":0")
	traceID, spanID := trace.TraceID{0xab, 15: 1}, trace.SpanID{0xcd, 7: 2}
	ctx := trace.ContextWithSpanContext(r.Context(), trace.NewSpanContext(trace.SpanContextConfig{TraceID: traceID, SpanID: spanID}))
	want := numberedEntries(0, 2000)
	for i, compression := range []otlploghttp.Compression{otlploghttp.NoCompression, otlploghttp.GzipCompression} {
		exporter, err := otlploghttp.New(ctx, otlploghttp.WithEndpointURL("http://"+r.address("otlp http")+"/v1/logs"), otlploghttp.WithCompression(compression))
		must(r, err)
		provider := sdklog.NewLoggerProvider(sdklog.WithProcessor(sdklog.NewBatchProcessor(exporter)))
		for _, body := range want[i*1000:][:1000] {
			var record otellog.Record
			record.SetBody(attribute.StringValue(body))
			record.SetSeverity(otellog.SeverityWarn)
			provider.Logger("checkout").Emit(ctx, record)
		}
		must(r, provider.Shutdown(ctx))
	}
	r.kill() // what was answered with 200 no longer needs the host
	got, _ := r.rebuilt(5)
	if len(got) != len(want) {
		r.Fatalf("%d entries, want %d", len(got), len(want))
	}
	for i, entry := range got {
		for _, part := range []string{want[i], traceID.String(), spanID.String(), `"severityNumber":13`, `"name":"checkout"`, "service.name"} {
			if !strings.Contains(entry, part) {
				r.Fatalf("%s lacks %s", entry, part)
			}
		}
	}
}

// networkInputsPushBack runs while six servers are up, and its result once seven are.
func networkInputsPushBack(r *emitRig, timeout time.Duration) (afterwards func()) {
	r.start("--http", ":0", "--relp", ":0", "--timeout", timeout.String())
	relp := r.send("tcp", r.address("relp tcp"), "1 syslog 4 relp\n")
	r.until("the RELP message", func() bool { return r.metric("entries_accepted_total") == 1 })
	url := "http://" + r.address("http http")
	for _, want := range []int{503, 429, 429} {
		if status, header, _ := r.request("POST", url, []byte("retried\n")); status != want || header.Get("Retry-After") == "" {
			r.Errorf("got %d and %v, want %d and Retry-After", status, header, want)
		}
	}
	answer := make([]byte, len("1 rsp 6 200 OK\n"))
	relp.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, _ := relp.Read(answer); n > 0 {
		r.Errorf("RELP answered %q with nothing saved", answer)
	}
	return func() {
		relp.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadFull(relp, answer); string(answer) != "1 rsp 6 200 OK\n" {
			r.Errorf("RELP answered %q, %v", answer, err)
		}
		r.untilSaved(2)
		if status, _, _ := r.request("POST", url, []byte("taken\n")); status != 200 {
			r.Errorf("got %d with seven servers", status)
		}
		r.stopWithin(timeout)
		r.expect("relp", "retried", "taken")
	}
}
