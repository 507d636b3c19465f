package test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
)

func TestWhatIsSealedIsWhatWasPosted(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"continue": aClientLeavesBeforeItIsToldToContinue,
		"resource": smallRecordsOfALargeResourceAreAllSaved,
		"late":     aLateErrorInAnExportAddsNothing,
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
