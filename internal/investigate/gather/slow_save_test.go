package gather

import (
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Promise 21. Three servers are down, and six of the others store a batch five seconds after the first.
func TestASlowSaveMakesNoRunningHostIncomplete(t *testing.T) {
	stored := sync.OnceValue(func() time.Time { return time.Now().Add(5 * time.Second) })
	isNotStored := func() bool { return time.Now().Before(stored()) }
	got := newBacklog(3, chain.More).judgedBy(t, group{1, honest}, group{6, lackingBatch(isNotStored)}, group{3, down})
	knownbug.Expect(t, "a batch that is stored slowly is called unavailable", func(t testing.TB) {
		if got != "open with 3 entries; open-end 4" {
			t.Error(got)
		}
	})
}
