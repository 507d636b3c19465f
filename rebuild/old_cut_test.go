package rebuild

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A host that stopped cleanly and one that was killed leave the same cut, if that does not say how they ended.
func TestAWholeCutWithoutAnEndingLeavesEitherHostOpen(t *testing.T) {
	t.Parallel()
	for _, end := range []chain.End{chain.Stop, chain.More} {
		s := newScript(fixture.New(), "web-1").dated(end)
		shown := s.showing(s.CutWholeWith(trust.EndUnsaid), oneServer).without(at(1, 0))
		shown.run(t, since(s.Now+hour), nil).is(t, "open; valid; expired 7; stopped 7; open-end 7")
	}
}
