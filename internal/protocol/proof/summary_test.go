package proof

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// Seven servers agree on an epoch, and three hold a thief's checkpoint for it. Whichever of the
// two an audit hears of first, it must not pass the epoch by its outline.
func TestAnEpochWithASignedRivalIsNotSummedUp(t *testing.T) {
	host := fixture.New().Enroll("web-1", 1)
	thief := *host
	tree, err := seal.ParseTree(host.Tree.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	thief.Tree = tree
	epochs := []*sealed{sealEpoch(host, 2, 2, 10), sealEpoch(&thief, 2, 2, 10)}

	for i, agreed := range epochs {
		for _, rivalHolders := range []int{0, disperse.Liars} {
			prover := agreed.prover()
			prover.HeadersOnly = true
			assembly := prover.NewAssembly(agreed.checkpoint.Epoch)
			for server := range disperse.Servers {
				shown := agreed
				if server < rivalHolders {
					shown = epochs[1-i]
				}
				assembly.AddCheckpoint(server, shown.raw, nil)
			}
			assembly.Try(0, true)
			all := disperse.Everyone
			epoch := assembly.Close(&Answers{Fetched: all, Usable: all, Ready: all, LastIndex: chain.MaxEpochBatches})

			isSummedUp := epoch.SumUp(&agreed.outline(2).Spans[0])
			if isSummedUp != (rivalHolders == 0) {
				t.Errorf("with a rival on %d servers, it is %v that the epoch is summed up", rivalHolders, isSummedUp)
			}
		}
	}
}
