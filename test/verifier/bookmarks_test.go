//go:build integration

package verifier

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// R38. The second run finds its log grown, and the third finds it rewritten.
func TestBothVerifiersFindALogThatWasRewritten(t *testing.T) {
	d := newDocket(t, "web")
	log := filepath.Join(t.TempDir(), "app.log")
	for _, text := range []string{"a\n", "a\nb\n", "x\ny\nz\n"} {
		must(t, os.WriteFile(log, []byte(text), 0o600))
		cmd := labtest.Command(t.Context(), d.c.Programs.Shardwitness(), "emit", "--cluster", d.c.File(), "--identity", d.c.Host("web"), "--follow", log)
		must(t, cmd.Start())
		lastLine := []byte(text[len(text)-2:])
		for began := time.Now(); !bytes.HasSuffix(labtest.Rebuild(t, d.c, "web", "--format", "raw").Stdout, lastLine); {
			if time.Since(began) > time.Minute {
				t.Fatalf("%q is not saved", lastLine)
			}
		}
		must(t, cmd.Process.Signal(syscall.SIGTERM))
		must(t, cmd.Wait())
	}
	d.expect(intact, "whole", "web")
	d.expect(intact, "before", "web", "--to=1")
	d.expect(intact, "from-the-start", "web", "--from=3")
	d.compare("source", "stopped")
}

// R38. The second run follows another file, so a window that begins after it has nothing to compare the first log with.
func TestBothVerifiersDoubtALogThatTheWindowCannotCompare(t *testing.T) {
	d := newDocket(t, "web")
	dir := t.TempDir()
	run := func(name, text string) {
		log := filepath.Join(dir, name)
		must(t, os.WriteFile(log, []byte(text), 0o600))
		cmd := labtest.Command(t.Context(), d.c.Programs.Shardwitness(), "emit", "--cluster", d.c.File(), "--identity", d.c.Host("web"), "--follow", log)
		must(t, cmd.Start())
		lastLine := []byte(text[len(text)-2:])
		for began := time.Now(); !bytes.HasSuffix(labtest.Rebuild(t, d.c, "web", "--format", "raw").Stdout, lastLine); {
			if time.Since(began) > time.Minute {
				t.Fatalf("%q is not saved", lastLine)
			}
		}
		must(t, cmd.Process.Signal(syscall.SIGTERM))
		must(t, cmd.Wait())
	}
	run("app.log", "a\n")
	run("other.log", "b\n")
	run("other.log", "b\nc\n")
	run("app.log", "a\nd\n")
	if report := labtest.Rebuild(t, d.c, "web", "--from=3").Stderr; !bytes.Contains(report, []byte("may have been rewritten while the emitter was down")) {
		t.Errorf("the window says: %s", report)
	}
	d.expect(intact, "whole", "web")
	d.expect(intact, "late", "web", "--from=3")
	d.compare("source", "stopped")
}
