package verdict

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// Each sign that something may follow a stop is enough, alone or with others (R22).
func TestOnlyAStopThatNothingFollowsEndsALife(t *testing.T) {
	t.Parallel()
	const lastEpoch = 3
	for _, end := range []chain.End{chain.More, chain.Turn, chain.Stop} {
		for signs := range 1 << 5 {
			var after hole
			if signs&1 != 0 {
				after.add(piece{first: 7, next: 7, lack: proof.Absent})
			}
			if signs&2 != 0 {
				after.forkedBelow = 7
			}
			rest := tail{holdsSaved: signs&4 != 0, hasSignedEnd: signs&16 != 0}
			attested := attestation{lastEpoch: lastEpoch}
			if signs&8 != 0 {
				attested.lastEpoch++
			}
			got := endsInCleanStop(&place{end: end}, &after, rest, lastEpoch, attested)
			if got != (end == chain.Stop && signs == 0) {
				t.Errorf("with the end %d and the signs %05b, a clean stop is %v", end, signs, got)
			}
		}
	}
}

// What three liars can make of a batch that was never saved is no damage (R20).
func TestTheTailIsDamageOnlyWithProof(t *testing.T) {
	t.Parallel()
	for lack, want := range map[proof.Lack]struct{ unsaved, saved Kind }{
		proof.Absent:   {"", Truncated},
		proof.Doubtful: {"", Truncated},
		proof.Spoiled:  {Altered, Altered},
		proof.Awaited:  {Unavailable, Unavailable},
	} {
		for savedBelow, wantKind := range map[uint64]Kind{4: want.unsaved, 7: want.saved} {
			kind, _, isFinding := nameTailLack(piece{first: 4, next: 7, lack: lack}, savedBelow)
			if isFinding != (wantKind != "") || isFinding && kind != wantKind {
				t.Errorf("lack %d, saved below %d: %q (%v), want %q", lack, savedBelow, kind, isFinding, wantKind)
			}
		}
	}
}
