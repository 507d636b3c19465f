package rebuild

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Promise 21.
func TestAHostThatStoppedCleanlyStaysIntactWhenOldServersCutItWhole(t *testing.T) {
	s := host(t).dated(chain.Stop)
	o := s.showing(s.CutWholeWith(trust.EndUnsaid), oneServer).without(at(1, 0)).run(t, since(s.Now+hour), nil)
	knownbug.Expect(t, "the whole cut of old servers does not say that a life stopped cleanly", func(t testing.TB) {
		if o.Verdict != Intact {
			t.Errorf("it is %s", o.Verdict)
		}
	})
}
