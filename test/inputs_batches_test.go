package test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	collector "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestBatchesAsShippersSendThem(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"otlp":    oneLargeRecordCostsNoOther,
		"line":    oneLargeLineCostsNoOther,
		"array":   anArrayIsSplit,
		"counted": theLinesOfARefusedBodyAreCounted,
		"unknown": aLossOfUnknownSizeSaysSo,
		"tls":     tlsIsNamed,
	})
}

// sealedRefusals returns the sum of a report's refused findings.
func (r *emitRig) sealedRefusals(report string) (sum int) {
	var parsed rebuild.Report
	must(r, json.Unmarshal([]byte(report), &parsed))
	for _, f := range parsed.Findings {
		if f.Kind == rebuild.Refused {
			sum += int(f.Count)
		}
	}
	return sum
}

func oneLargeRecordCostsNoOther(r *emitRig) {
	r.start("--otlp", ":0")
	var records []*logs.LogRecord
	for _, text := range slices.Insert(numberedEntries(0, 99), 50, largestEntry) {
		records = append(records, &logs.LogRecord{Body: &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: text}}})
	}
	request := &logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{ScopeLogs: []*logs.ScopeLogs{{LogRecords: records}}}}}
	for _, form := range []struct {
		contentType string
		marshal     func(proto.Message) ([]byte, error)
		unmarshal   func([]byte, proto.Message) error
	}{{"application/x-protobuf", proto.Marshal, proto.Unmarshal}, {"application/json", protojson.Marshal, protojson.Unmarshal}} {
		body, err := form.marshal(request)
		must(r, err)
		status, _, answer := r.request("POST", "http://"+r.address("otlp http")+"/v1/logs", body, "Content-Type", form.contentType)
		var response collector.ExportLogsServiceResponse
		must(r, form.unmarshal([]byte(answer), &response))
		if status != 200 || response.PartialSuccess.GetRejectedLogRecords() != 1 || !strings.Contains(response.PartialSuccess.GetErrorMessage(), "1 MiB") {
			r.Errorf("%s: got %d and %v", form.contentType, status, &response)
		}
	}
	r.stop()
	if entries, report := r.rebuilt(0); len(entries) != 2*99 || r.sealedRefusals(report) != 2 {
		r.Errorf("%d entries are saved, and %d refused", len(entries), r.sealedRefusals(report))
	}
}

func oneLargeLineCostsNoOther(r *emitRig) {
	r.start("--http", ":0")
	status, _, answer := r.request("POST", "http://"+r.address("http http"), []byte("a\n"+largestEntry+"y\nb\n"))
	if status != 422 || !strings.Contains(answer, "1 of") {
		r.Errorf("got %d %q", status, answer)
	}
	r.stop()
	if refused := r.sealedRefusals(r.expect("a", "b")); refused != 1 {
		r.Errorf("%d are refused", refused)
	}
}

func anArrayIsSplit(r *emitRig) {
	r.start("--http", ":0")
	var want []string
	for i := range 4000 {
		want = append(want, fmt.Sprintf(`{"log":"%0300d"}`, i))
	}
	if status, _, answer := r.request("POST", "http://"+r.address("http http"), []byte("["+strings.Join(want, ", ")+"]")); status != 200 {
		r.Errorf("got %d %q", status, answer)
	}
	r.stop()
	r.expect(want...)
}

func theLinesOfARefusedBodyAreCounted(r *emitRig) {
	r.start("--http", ":0", "--otlp", ":0")
	url := "http://" + r.address("http http")
	const lines = 8192
	tooLarge := strings.Repeat(largestEntry[:4<<10]+"\n", lines)
	r.request("POST", url, []byte(tooLarge))
	r.request("POST", url, gzipped(tooLarge), "Content-Encoding", "gzip")
	r.request("PUT", url, []byte("a\nb\nc"))
	r.request("POST", "http://"+r.address("otlp http")+"/elsewhere", []byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{},{}]}]}]}`), "Content-Type", "application/json")
	r.stop()
	report := r.expect()
	if refused := r.sealedRefusals(report); refused != 2*lines+3+2 {
		r.Errorf("%d are refused", refused)
	}
	r.expectTroubles(report)
}

func aLossOfUnknownSizeSaysSo(r *emitRig) {
	r.start("--http", ":0")
	r.request("POST", "http://"+r.address("http http"), []byte("not to be read"), "Content-Encoding", "br")
	r.stop()
	report := r.expect()
	if findings := r.sourceFindings(report); len(findings) != 1 || findings[0].Trouble != rebuild.SourceDropped || findings[0].Count != 0 {
		r.Errorf("got %+v", findings)
	}
}

func tlsIsNamed(r *emitRig) {
	r.start("--syslog", "tcp://:0", "--relp", ":0", "--http", ":0")
	for _, input := range []string{"syslog tcp", "relp tcp", "http http"} {
		conn := r.send("tcp", r.address(input), "")
		conn.SetDeadline(time.Now().Add(time.Minute))
		tls.Client(conn, &tls.Config{ServerName: "localhost"}).Handshake()
		conn.Close()
		r.logged(`input="` + input + `.*(speaks TLS)`)
	}
	r.stop()
	if refused := r.sealedRefusals(r.expect()); refused != 3 {
		r.Errorf("%d are refused", refused)
	}
}

// postWithin returns the status, or zero if the client's time is up first.
func (r *emitRig) postWithin(timeout time.Duration, body string) int {
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, "POST", "http://"+r.address("http http"), strings.NewReader(body))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// P1. Each sync of four servers takes six seconds. That is longer than one client waits, and no outage.
func TestClientsAreConfirmedWithoutCopiesAlthoughSavesAreSlow(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	delaySyncs := func(d time.Duration) {
		for n := range 4 {
			must(t, r.c.SetTrouble(n, cluster.Trouble{SyncDelay: d}))
		}
		time.Sleep(time.Second) // until the servers have read that
	}
	delaySyncs(0)
	must(t, r.c.Up(t.Context()))
	r.start("--http", ":0")
	r.until("the first save", func() bool { return r.postWithin(time.Minute, "before") == 200 })

	delaySyncs(6 * time.Second)
	patient := make(chan int)
	go func() { patient <- r.postWithin(time.Minute, "patient") }()
	r.until("the first request", func() bool { return r.metric("entries_accepted_total") == 2 })
	// No try may run out just as its 200 is sent. Without a key, nothing tells its retry from a new request.
	for range 2 {
		if status := r.postWithin(2*time.Second, "again\nand again"); status != 0 {
			t.Errorf("the impatient client got %d before the disks had synced", status)
		}
	}
	if third, first := r.postWithin(time.Minute, "again\nand again"), <-patient; third != 200 || first != 200 {
		t.Errorf("the patient client got %d, and the other's third try %d", first, third)
	}

	delaySyncs(0)
	// This is no repetition, since the last was confirmed.
	if status := r.postWithin(time.Minute, "again\nand again"); status != 200 {
		t.Errorf("got %d", status)
	}
	r.stop()
	r.expect("before", "patient", "again", "and again", "again", "and again")
}

// P5. The buffer has room for only a part of the request, and the servers are down.
func TestARequestThatWasTakenInPartGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	r.start("--http", ":0", "--buffer", "1MiB")
	want := numberedEntries(0, 40_000)
	if status := r.postWithin(time.Minute, asLines(want)); status != 503 {
		t.Errorf("got %d without servers", status)
	}
	if taken := r.metric("entries_accepted_total"); taken == 0 || taken == len(want) {
		t.Fatalf("%d entries were taken", taken)
	}
	must(t, r.c.Up(t.Context()))
	r.until("a confirmation", func() bool { return r.postWithin(time.Minute, asLines(want)) == 200 })
	r.stop()
	r.expect(want...)
}

// A client that hangs up at once has not timed out, and does not mean its next request as the same one.
func TestEqualRequestsOfAClientThatWaitsForNoAnswerAreAllKept(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0")
	for i := range 5 {
		conn := r.send("tcp", r.address("http http"), "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nbeat")
		must(t, conn.Close())
		r.untilSaved(i + 1)
	}
	r.stop()
	r.expect(slices.Repeat([]string{"beat"}, 5)...)
}
