package input

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"
)

func TestAPipeWaitsUntilItsDeadlineAndLosesNothing(t *testing.T) {
	for _, askFirst := range []bool{false, true} {
		r, w, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		p, err := openPipe(r)
		if p == nil || err != nil {
			t.Fatal(p, err)
		}
		defer p.Close()
		p.askFirst = askFirst
		p.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		if _, err := p.Read(make([]byte, 8)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("an empty pipe gives %v", err)
		}
		p.SetReadDeadline(time.Now().Add(time.Minute))
		go func() {
			defer w.Close()
			for _, part := range []string{"one", " two", " three"} {
				time.Sleep(time.Millisecond)
				w.WriteString(part)
			}
		}()
		if got, err := io.ReadAll(p); string(got) != "one two three" || err != nil {
			t.Errorf("got %q and %v", got, err)
		}
	}
}
