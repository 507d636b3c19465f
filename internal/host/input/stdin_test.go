package input

import (
	"context"
	"io"
	"os"
	"testing"
	"time"
)

// The writer is ready all along, and it is the emitter that takes more than the grace over the line.
func TestAStopReadsToTheEndOfALineHoweverLongThatTakes(t *testing.T) {
	r, w, err := os.Pipe()
	check(t, err)
	defer r.Close()
	_, err = w.WriteString("a long line\nthe next\n")
	check(t, err)
	check(t, w.Close())
	p, err := openPipe(r)
	check(t, err)
	defer p.Close()
	stop, cancel := context.WithCancel(t.Context())
	s := &stdin{r: p, pipe: p, stop: stop, signs: new(signs)}

	var one [1]byte
	_, err = s.Read(one[:])
	check(t, err)
	cancel()
	_, err = s.Read(one[:])
	check(t, err)
	time.Sleep(grace + grace/10)
	if rest, err := io.ReadAll(s); string(rest) != "long line\n" || err != errStopped {
		t.Errorf("the rest of the line is %q, with %v", rest, err)
	}
	if left, _ := io.ReadAll(r); string(left) != "the next\n" {
		t.Errorf("the pipe is left with %q", left)
	}
}
