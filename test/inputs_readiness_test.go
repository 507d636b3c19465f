package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// untilUnready waits until the monitoring shows one input, and no other, as not being read.
func (r *emitRig) untilUnready(input string) {
	r.Helper()
	r.until(input+" to be unready", func() bool {
		status, body := r.monitor("/readyz")
		return status == http.StatusServiceUnavailable && strings.Contains(body, input) && r.metric("inputs_unreadable") == 1
	})
}

func (r *emitRig) untilReady() {
	r.Helper()
	r.until("readiness", func() bool {
		status, _ := r.monitor("/readyz")
		return status == http.StatusOK && r.metric("inputs_unreadable") == 0
	})
}

func TestAnEmitterIsReadyOnlyWhileItsInputsAreRead(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"file": func(r *emitRig) {
			r.start("--follow", r.path("app.log"), "--relp", ":0")
			r.untilUnready("app.log")
			r.appendTo("app.log", "first\n")
			r.untilReady()
			r.stop()
		},
		"socket": func(r *emitRig) {
			dir, err := os.MkdirTemp("", "") // a socket's name has to be short
			must(r, err)
			defer os.RemoveAll(dir)
			r.start("--syslog", "unix://"+filepath.Join(dir, "log"))
			r.untilReady()
			must(r, os.Remove(filepath.Join(dir, "log")))
			r.untilUnready("syslog unix")
			r.stop()
		},
	})
}
