package test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestWhatIsSealedIsWhatWasPosted(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"continue": aClientLeavesBeforeItIsToldToContinue,
		"resource": smallRecordsOfALargeResourceAreAllSaved,
		"late":     aLateErrorInAnExportAddsNothing,
		"odd":      oneOddValueCostsNoOtherObject,
		"uncut":    aBatchThatCannotBeCutIsNotCountedAsOne,
		"binary":   aBinaryBodyIsNotCutIntoLines,
		"signals":  metricsAreNoRefusedEntries,
		"halfway":  aClientThatClosesItsSendingSideIsConfirmed,
		"spelling": aListenerKeepsItsStandingUnderItsTypedName,
	})
}

// postText returns a request as it is sent. Each header ends with its "\r\n".
func postText(headers, body string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\n%sContent-Length: %d\r\n\r\n%s", headers, len(body), body)
}

// whileFrozen runs f while emit is paused.
func (r *emitRig) whileFrozen(f func()) {
	must(r, r.cmd.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(r.cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
	must(r, err)
	f()
	must(r, r.cmd.Process.Signal(syscall.SIGCONT))
}

func aClientLeavesBeforeItIsToldToContinue(r *emitRig) {
	r.start("--http", "unix://"+r.path("s"))
	want := numberedEntries(0, 200)
	r.whileFrozen(func() {
		must(r, r.send("unix", r.path("s"), postText("Expect: 100-continue\r\n", asLines(want))).Close())
	})
	r.untilSaved(1)
	r.stop()
	r.expect(want...)
}

// The request has half a megabyte, and its entries come to 70 MB.
func smallRecordsOfALargeResourceAreAllSaved(r *emitRig) {
	const records = 140
	r.start("--otlp", ":0")
	resource := `"resource":{"a":"` + largestEntry[:500_000] + `"}`
	body := `{"resourceLogs":[{` + resource + `,"scopeLogs":[{"logRecords":[` + strings.Repeat("{},", records-1) + `{}]}]}]}`
	r.until("a confirmation", func() bool {
		status, _, _ := r.request("POST", "http://"+r.address("otlp http")+"/v1/logs", []byte(body), "Content-Type", "application/json")
		return status == 200
	})
	if counts := r.stop(); counts.Saved != records || counts.Refused != 0 {
		r.Errorf("got %+v", counts)
	}
}

func aLateErrorInAnExportAddsNothing(r *emitRig) {
	r.start("--otlp", ":0")
	body := `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{},{}]},{"logRecords":[{},1]}]}]}`
	if status, _, answer := r.request("POST", "http://"+r.address("otlp http")+"/v1/logs", []byte(body), "Content-Type", "application/json"); status != 400 {
		r.Errorf("got %d %q", status, answer)
	}
	r.stop()
	r.expect()
}

// objectsWithANaN come to more than one entry may have.
func objectsWithANaN() (objects []string) {
	for n := range 6000 {
		objects = append(objects, fmt.Sprintf(`{"n":%d,"message":"%s"}`, n, strings.Repeat("x", 200)))
	}
	objects[5] = `{"ratio":NaN}`
	return objects
}

func oneOddValueCostsNoOtherObject(r *emitRig) {
	r.start("--http", ":0")
	objects := objectsWithANaN()
	for _, body := range []string{"[" + strings.Join(objects, ", ") + "]", strings.Join(objects, "")} {
		if status, _, answer := r.request("POST", "http://"+r.address("http http"), []byte(body)); status != 200 {
			r.Errorf("got %d %q", status, answer)
		}
	}
	r.stop()
	r.expect(append(objects, objects...)...)
}

func aBatchThatCannotBeCutIsNotCountedAsOne(r *emitRig) {
	r.start("--http", ":0")
	body := "[" + strings.Join(objectsWithANaN(), ",") + `,{"broken off`
	status, _, answer := r.request("POST", "http://"+r.address("http http"), []byte(body))
	if status != 422 || !strings.Contains(answer, "and 0 are saved") {
		r.Errorf("got %d %q", status, answer)
	}
	r.stop()
	if report := r.expect(); r.sealedRefusals(report) != 1 || !strings.Contains(report, `"dropped"`) {
		r.Errorf("the report does not say that at least one entry is lost: %s", report)
	}
}

func aBinaryBodyIsNotCutIntoLines(r *emitRig) {
	r.start("--http", ":0")
	for _, format := range []string{"application/x-protobuf", "application/msgpack"} {
		if status, _, answer := r.request("POST", "http://"+r.address("http http"), []byte("\n\x02\n\x00"), "Content-Type", format); status != 415 {
			r.Errorf("%s gets %d %q", format, status, answer)
		}
	}
	r.stop()
	if refused := r.sealedRefusals(r.expect()); refused != 2 {
		r.Errorf("%d are refused", refused)
	}
}

func metricsAreNoRefusedEntries(r *emitRig) {
	r.start("--otlp", ":0")
	const oneItem = "\x0a\x04\x12\x02\x12\x00"
	for _, path := range []string{"/v1/metrics", "/v1/traces"} {
		if status, _, answer := r.request("POST", "http://"+r.address("otlp http")+path, []byte(oneItem), "Content-Type", "application/x-protobuf"); status != 404 {
			r.Errorf("%s gets %d %q", path, status, answer)
		}
	}
	r.stop()
	if report := r.expect(); r.sealedRefusals(report) != 0 || strings.Contains(report, `"dropped"`) {
		r.Errorf("the report tells of a loss: %s", report)
	}
}

func aClientThatClosesItsSendingSideIsConfirmed(r *emitRig) {
	r.start("--http", ":0", "--http", "unix://"+r.path("s"))
	port, socket := [2]string{"tcp", r.address("http http")}, [2]string{"unix", r.path("s")}
	for _, to := range [][2]string{port, port, socket} {
		c := r.send(to[0], to[1], postText("", "over "+to[0]))
		must(r, c.(interface{ CloseWrite() error }).CloseWrite())
		answer, err := http.ReadResponse(bufio.NewReader(c), nil)
		must(r, err)
		answer.Body.Close()
		if answer.StatusCode != 200 {
			r.Errorf("%s gets %s", to[0], answer.Status)
		}
	}
	r.stop()
	if report := r.expect("over tcp", "over tcp", "over unix"); strings.Contains(report, `"dropped"`) {
		r.Errorf("the report tells of a loss: %s", report)
	}
}

// Release 42feac1f remembered a listener by the address that it was bound to, as the first start here does.
func aListenerKeepsItsStandingUnderItsTypedName(r *emitRig) {
	ip, port, err := net.SplitHostPort(labtest.FreeAddress(r))
	must(r, err)
	r.start("--syslog", "udp://"+ip+":"+port)
	r.stop()
	typed := "udp://[::ffff:" + ip + "]:" + port
	for range 2 {
		r.start("--syslog", typed, "--input-rate", "syslog "+typed+"=2MiB")
		r.logged(`input="syslog (udp://\[::ffff:)`)
		r.stop()
	}
	if report := r.expect(); strings.Contains(report, `"trouble"`) {
		r.Errorf("the same listener gives a finding: %s", report)
	}
}
