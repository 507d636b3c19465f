package test

import (
	"bytes"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func oneHostRig(t *testing.T) *emitRig {
	t.Parallel()
	return newEmitRig(t, labtest.Up(t, "web"), "web")
}

func TestARotatedLogWithTwoNamesIsReadOnce(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\nb\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(2)
	must(r, os.Link(r.path("app.log"), r.path("app.log.20270105")))
	must(r, os.Rename(r.path("app.log"), r.path("app.log-20270106")))
	r.appendTo("app.log", "c\n")
	r.untilSaved(3)
	r.stop()
	r.expect("a", "b", "c")
}

// docs/inputs.md lists "is not a regular file" as a trouble, also if it began while the emitter was stopped.
func TestOneUnusableLogDoesNotKeepTheOtherInputsFromStarting(t *testing.T) {
	r := oneHostRig(t)
	must(r, os.Symlink(os.DevNull, r.path("app.log")))
	r.appendTo("audit.log", "the intruder logs in\n")
	out := labtest.Command(r.Context(), r.c.Programs.Shardwitness(), "emit", "--cluster", r.c.File(), "--identity", r.c.Host(r.host),
		"--follow", r.path("app.log"), "--follow", r.path("audit.log"))
	var log bytes.Buffer
	out.Stderr = &log
	must(r, out.Start())
	stopper := time.AfterFunc(10*time.Second, func() { out.Process.Signal(syscall.SIGTERM) })
	err := out.Wait()
	if stopper.Stop() {
		t.Fatalf("emit did not start (%v): %s", err, &log)
	}
	if report := r.expect("the intruder logs in"); len(r.sourceFindings(report)) == 0 {
		t.Error("nothing says that app.log is not read")
	}
}

// curl --fail-with-body, which inputs.md recommends, exits 0 on a redirection.
func TestAPostToAnUncleanPathIsSavedOrFails(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0")
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	answer, err := client.Post("http://"+r.address("http http")+"//ingest", "text/plain", strings.NewReader("a\n"))
	must(r, err)
	answer.Body.Close()
	if counts := r.stop(); answer.StatusCode < 400 && counts.Saved != 1 {
		t.Fatalf("the answer was %d, and the counts are %+v", answer.StatusCode, counts)
	}
}
