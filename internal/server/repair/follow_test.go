package repair

import (
	"fmt"
	"io"
	"syscall"
	"testing"
	"time"
)

func TestOnlyAPeerThatKeepsHangingUpIsLeftAloneForLong(t *testing.T) {
	restAfter := func(r *redialer, failures int, err error) (rest time.Duration) {
		for range failures {
			rest = r.restAfter(fmt.Errorf("server 3: %w", err))
		}
		return rest
	}
	var r redialer
	if rest := restAfter(&r, 50, io.EOF); rest != time.Second {
		t.Errorf("a peer that keeps hanging up is called every %v", rest)
	}
	if rest := restAfter(&r, 1, syscall.ECONNREFUSED); rest != 100*time.Millisecond {
		t.Errorf("a peer that is down is called every %v", rest)
	}
	restAfter(&r, 50, io.EOF)
	r.reset()
	if rest := restAfter(&r, 1, io.EOF); rest != firstRedial {
		t.Errorf("a peer that restarts is called again after %v", rest)
	}
}
