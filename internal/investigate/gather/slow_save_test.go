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
	judgedAfter := func(delay time.Duration) string {
		stored := sync.OnceValue(func() time.Time { return time.Now().Add(delay) })
		isNotStored := func() bool { return time.Now().Before(stored()) }
		return newBacklog(3, chain.More).judgedBy(t, group{1, honest}, group{6, lackingBatch(isNotStored)}, group{3, down})
	}
	const want = "open with 3 entries; open-end 4"
	if got := judgedAfter(5 * time.Second); got != want {
		t.Error(got)
	}
	beyondPatience := judgedAfter(2 * patience)
	knownbug.Expect(t, "a batch that takes longer than the patience to be stored is called unavailable", func(t testing.TB) {
		if beyondPatience != want {
			t.Error(beyondPatience)
		}
	})
}
