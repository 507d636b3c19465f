package investigate

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/watch"
)

func TestAFeedThatResumesIntoAFileBeginsOnALineOfItsOwn(t *testing.T) {
	for left, want := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{\"ho": "{}\n{\"ho\n"} {
		name := filepath.Join(t.TempDir(), "feed.jsonl")
		if err := os.WriteFile(name, []byte(left), 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			t.Fatal(err)
		}
		w := newLineWriter(t.Context(), file, true)
		err = errors.Join(w.Deliver(t.Context(), []byte("1\n")), w.Deliver(t.Context(), []byte("2\n")), w.Secure(), file.Close())
		if got, _ := os.ReadFile(name); err != nil || string(got) != want+"1\n2\n" {
			t.Errorf("after %q the file has %q (%v)", left, got, err)
		}
	}
}

func TestLinesThatDieInAPipeAreNotDelivered(t *testing.T) {
	lines := strings.Repeat("{}\n", 2000) + strings.Repeat("x", 2*atomicWrite) + "\n"
	for _, read := range []int{len(lines) - 1, len(lines)} {
		from, to, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer to.Close()
		w := newLineWriter(t.Context(), to, true)
		if err := w.Deliver(t.Context(), []byte(lines)); err != nil {
			t.Fatal(err)
		}
		go func() {
			defer from.Close()
			io.CopyN(io.Discard, from, int64(read))
		}()
		if err := w.Secure(); errors.Is(err, syscall.EPIPE) != (read < len(lines)) || err != nil && read == len(lines) {
			t.Errorf("with %d of %d bytes read: %v", read, len(lines), err)
		}
	}
}

// fullPipe returns a writer whose lines wait in a pipe, and that pipe's two ends.
func fullPipe(t *testing.T, running context.Context) (w *lineWriter, from, to *os.File) {
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { from.Close(); to.Close() })
	w = newLineWriter(running, to, true)
	if err := w.write([]byte(strings.Repeat("{}\n", 10_000))); err != nil {
		t.Fatal(err)
	}
	return w, from, to
}

// meanwhile does something ten times a second, until the function that it returns is called.
func meanwhile(do func()) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var doing sync.WaitGroup
	doing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			do()
		}
	})
	return func() { cancel(); doing.Wait() }
}

// It takes a hundred reads, and ten seconds, to empty the pipe.
func TestAStopPassesOnlyLinesThatAreRead(t *testing.T) {
	for reads, want := range map[int]error{0: errUnread, 10: errUnread, 100: nil} {
		synctest.Test(t, func(t *testing.T) {
			stopped, stop := context.WithCancel(t.Context())
			stop()
			w, from, _ := fullPipe(t, stopped)
			left := reads
			defer meanwhile(func() {
				if left--; left >= 0 {
					from.Read(make([]byte, 300))
				}
			})()
			if err := w.Secure(); err != want {
				t.Errorf("with %d reads: %v", reads, err)
			}
		})
	}
}

func TestAPipeWithAnotherWriterHoldsNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		w, _, to := fullPipe(t, running)
		defer meanwhile(func() { to.WriteString("other\n") })()
		if err := w.Secure(); err != nil || running.Err() != nil {
			t.Errorf("it has waited, and ends with %v", err)
		}
	})
}

func TestAWatchersCursorPassesNoEventInAPipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out, _, _ := fullPipe(t, t.Context())
		w := &watching{out: out, kept: new(watch.Cursor)}
		if err := w.saveCursor(w.secureBriefly); err != errUnread {
			t.Errorf("saving gives %v", err)
		}
	})
}
