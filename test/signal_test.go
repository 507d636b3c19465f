package test

import (
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestACommandThatIsStuckOnAPipeEndsOnOneSignal(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "a")}
	line := strings.Repeat("x", 1000)
	r.emit("a", strings.Repeat(line+"\n", 5000)+line)

	var waits []func()
	for _, args := range [][]string{{"search"}, {"search", "--order", "event"}, {"rebuild", "a"}, {"search", "-f", "-"}} {
		cmd := labtest.Command(t.Context(), r.Programs.Shardwitness(), append(args, "--cluster", r.File(), "--identity", r.Investigator())...)
		in, err := cmd.StdinPipe()
		must(t, err)
		out, written, err := os.Pipe()
		must(t, err)
		defer out.Close()
		cmd.Stdout = written
		must(t, cmd.Start())
		must(t, written.Close())
		defer cmd.Process.Kill()

		// Each has taken its signals once it reads or writes. Neither pipe is then served any further.
		if args[len(args)-1] == "-" {
			_, err = io.WriteString(in, strings.Repeat(line+"\n", 1000))
		} else {
			_, err = out.Read(make([]byte, 1))
		}
		must(t, err)
		must(t, cmd.Process.Signal(syscall.SIGTERM))
		stuck := time.AfterFunc(2*time.Minute, func() { cmd.Process.Kill() })
		waits = append(waits, func() {
			err := cmd.Wait()
			if !stuck.Stop() || err == nil {
				t.Errorf("%q has not ended, or has passed for a success", args)
			}
		})
	}
	for _, wait := range waits {
		wait()
	}
}
