package watch

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Four servers' clocks were a day ahead when the host's last batch came.
func TestADateInTheFutureHidesNoSilence(t *testing.T) {
	now := time.Unix(1e9, 0)
	for ahead, want := range map[time.Duration]State{time.Second: Running, 24 * time.Hour: Silent} {
		w := &Watcher{Limits: Limits{SilentAfter: 2 * time.Minute}, hosts: map[string]*host{}}
		w.take("web", headOf(1, &chain.Outline{Epoch: 1, Received: now.Add(ahead).UnixMicro(), Spans: []chain.Span{{NextSeq: 1}}}))
		if got := w.stateOf(w.hosts["web"], now); got != want {
			t.Errorf("with a date %v ahead, the host is %s", ahead, got)
		}
	}
}
