package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Promise 26.
func TestAShortRunShowsThatItsClockIsWrong(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t)
	for by, isWrong := range map[time.Duration]bool{-time.Minute: true, -9 * time.Second: false, 9 * time.Second: false, time.Minute: true} {
		host := fmt.Sprint("wrong-by", by)
		must(t, c.Enroll(t.Context(), host))
		now := func() time.Time { return time.Now().Add(by) }
		e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host(host)}, Now: now})
		must(t, err)
		mark, err := e.Hosts()[0].Append([]byte("an entry"))
		must(t, err)
		_, err = e.Hosts()[0].Wait(t.Context(), mark)
		must(t, err)
		must(t, e.Close(t.Context()))
		if said := investigate(t, c, 0, []string{"rebuild", host}); strings.Contains(said, "the host's clock looks wrong") != isWrong {
			t.Errorf("of a clock that is wrong by %v, a rebuild says:\n%s", by, said)
		}
	}
}
