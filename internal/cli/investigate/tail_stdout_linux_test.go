package investigate

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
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
		w := newTailWriter(t.Context(), file, true)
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
		w := newTailWriter(t.Context(), to, true)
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
