package gather

import (
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Promise 37. Seven servers fail every fetch for two seconds from the first one on, which is well within the patience.
func TestARebuildOutwaitsAnOutageOfTwoSeconds(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	one := &crowd{names: hosts.names[:1], streams: hosts.streams}
	entriesAfter := func(outage time.Duration) int {
		began := sync.OnceValue(time.Now)
		restarts := func(c *call) error {
			if time.Since(began()) < outage {
				return down(c)
			}
			return honest(c)
		}
		return one.rebuild(t, 1, group{7, on(wire.KindFetch, restarts, honest)}, group{3, honest}).entries
	}
	if entriesAfter(50*time.Millisecond) != 1 {
		t.Fatal("the rebuild lacks its entry after an outage of 50 ms")
	}
	entries := entriesAfter(2 * time.Second)
	knownbug.Expect(t, "a rebuild gives up on a failing call after three quick tries", func(t testing.TB) {
		if entries != 1 {
			t.Errorf("the rebuild lacks its entry, with a patience of %v", patience)
		}
	})
}
