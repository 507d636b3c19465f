package test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// terminal returns the two ends of a pseudo-terminal.
func terminal(t *testing.T) (screen, device *os.File) {
	fd, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	must(t, err)
	screen = os.NewFile(uintptr(fd), "screen")
	t.Cleanup(func() { screen.Close() })
	must(t, unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0))
	must(t, unix.IoctlSetWinsize(fd, unix.TIOCSWINSZ, &unix.Winsize{Row: 24, Col: 80}))
	number, err := unix.IoctlGetInt(fd, unix.TIOCGPTN)
	must(t, err)
	device, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	must(t, err)
	return screen, device
}

func TestProgressIsShownOnATerminalAndNowhereElse(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	// The rebuild gets past the first epoch, and then waits until its output is read.
	first, second := "first\n", strings.Repeat(strings.Repeat("x", 999)+"\n", 20_000)
	for _, entries := range []string{first, second} {
		if out := labtest.Emit(t, c, "web-1", strings.NewReader(entries)); out.Exit != 0 {
			t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
		}
	}
	screen, device := terminal(t)
	cmd := labtest.Command(t.Context(), c.Programs.Shardwitness(), "rebuild", "--cluster", c.File(), "--identity", c.Investigator(), "web-1", "--format", "raw")
	cmd.Stderr = device
	stdout, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	device.Close()
	screen.SetReadDeadline(time.Now().Add(time.Minute))
	shown := bufio.NewReader(screen)
	if !regexp.MustCompile(`web-1 [1-9]\d* of [1-9]\d* epochs`).MatchReader(shown) {
		t.Fatal("no progress was shown")
	}
	entries, err := io.ReadAll(stdout)
	must(t, err)
	rest, _ := io.ReadAll(shown)
	verdictLine := regexp.MustCompile(`web-1: intact, 20001 entries proven, but the host was not recording for \w+ \(stopped once\)\r\n$`)
	if err := cmd.Wait(); err != nil || string(entries) != first+second || !verdictLine.Match(rest) {
		t.Errorf("%v, with %d bytes of entries; the terminal ends in %q", err, len(entries), rest)
	}
	if out := labtest.Rebuild(t, c, "web-1"); bytes.Contains(out.Stderr, []byte("epochs")) {
		t.Errorf("progress went into a pipe: %q", out.Stderr)
	}
}
