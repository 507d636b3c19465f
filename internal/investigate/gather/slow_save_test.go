package gather

import (
	"sync"
	"testing"
	"time"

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

	// Beyond the patience, that looks like a batch which three liars hide, and which the three that are down have saved.
	hidden := lackingBatch(func() bool { return true })
	ifSaved := newBacklog(3, chain.More).judgedBy(t, group{1, honest}, group{6, hidden}, group{3, down})
	const wantOfBoth = "incomplete with 2 entries; unavailable 2; open-end 4"
	if ifSlow := judgedAfter(2 * patience); ifSlow != wantOfBoth || ifSaved != wantOfBoth {
		t.Errorf("a slow save gives %q, and a hidden one %q", ifSlow, ifSaved)
	}
}
