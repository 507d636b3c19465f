package rebuild

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const heldVectors = "../testdata/held.json"

func TestTheVectorsOfLoweredCuts(t *testing.T) {
	if *updateVectors {
		vectors := slices.Concat(vectorsOfLoweredCuts(t), vectorsOfUncontestedCuts(t), []absenceVector{vectorOfNeighbours(t)})
		for _, world := range []*fixture.World{fixture.New(), fixture.NewWithoutAgreement()} {
			vectors = append(vectors, vectorsOfRivalsAtLoweredCuts(t, newScript(world, "web-1"))...)
		}
		writeVectors(t, heldVectors, vectors)
	}
	checkVectors(t, heldVectors)
}

// Promise 47.
func TestALoweredCutExpiresOnlyWhatIsMissingBelowIt(t *testing.T) {
	vectorsOfLoweredCuts(t)
}

func vectorsOfLoweredCuts(t *testing.T) (vectors []absenceVector) {
	s := host(t).dated(chain.Turn).dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	lowering := func(cut *trust.Cut, to uint32, missing uint32) *script {
		shown := s.showing(cut, 0).without(at(missing, 0))
		shown.cutIsLoweredTo = to
		return shown
	}
	add := func(name string, shown *script, w chain.Window, want string) *outcome {
		o := shown.run(t, w, nil).is(t, want)
		vectors = append(vectors, vectorOf(t, name, o.evidence.Bytes()))
		return o
	}
	sound := add("an erased beginning", lowering(s.cutAt(4), 2, 1), chain.Whole, "intact; valid 7-24; expired 1-6")
	add("a window that begins with what is kept", lowering(s.cutAt(4), 2, 1), numbers(7, 9), "intact; valid 7-9")
	add("a hole in the middle", lowering(s.cutAt(4), 3, 2), chain.Whole, "intact; valid 1-6 13-24; expired 7-12")
	add("the cut of a whole life", lowering(s.CutWhole(), 2, 1), chain.Whole, "intact; valid 7-24; expired 1-6")

	shut := s.without(at(1, 0))
	shut.beforeGrant = 2
	unopened := s.forge(t, withLowered(records(t, shut.fold(t, chain.Whole, nil, 4, shut.signedEpochs()).evidence.Bytes()), s.cutAt(4), 2, s.quietHold()))
	if v := vectorOf(t, "an epoch that does not open", unopened); v.Expect == "malformed" {
		vectors = append(vectors, v)
	} else {
		t.Errorf("%s passes as %+v", v.Name, v.Result)
	}

	forged := s.cutAt(4)
	forged.Signature[0]++
	fewerNumbers := s.cutAt(4)
	fewerNumbers.FirstSeq = 6
	check(t, fewerNumbers.Sign(s.World.Cluster, s.World.Authority))
	for _, bad := range []struct {
		name string
		cut  *trust.Cut
	}{{"a forged cut", forged}, {"a cut that is not above the epoch", s.cutAt(2)}, {"a cut that keeps lower numbers", fewerNumbers}} {
		all := records(t, sound.evidence.Bytes())
		for _, r := range all {
			if r.kind == recordLoweredCut {
				r.body = bad.cut.Append(nil)
			}
		}
		v := vectorOf(t, bad.name, s.forge(t, all))
		if v.Expect != "malformed" {
			t.Errorf("%s passes as %+v", bad.name, v.Result)
		}
		vectors = append(vectors, v)
	}
	return vectors
}
