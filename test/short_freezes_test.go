//go:build slow

package test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"
)

// R25. The emitter stands still for 36 seconds of 37, and never for a whole one.
func TestFreezesOfUnderASecondAddUp(t *testing.T) {
	r := oneHostRig(t)
	r.start("--timeout", "3m")
	fmt.Fprintln(r.stdin, "before")
	r.untilSaved(1)
	for range 40 {
		must(t, r.cmd.Process.Signal(syscall.SIGSTOP))
		time.Sleep(900 * time.Millisecond)
		must(t, r.cmd.Process.Signal(syscall.SIGCONT))
		time.Sleep(20 * time.Millisecond)
	}
	r.feed("after\n")
	r.exited(0)

	output := investigate(t, r.c, 0, []string{"rebuild", r.host}, "2 entries proven")
	if !strings.Contains(output, "the host was not recording") {
		t.Errorf("the rebuild says nothing of the freezes:\n%s", output)
	}
}
