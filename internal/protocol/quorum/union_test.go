package quorum

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// everySetOf returns all sets of so many servers.
func everySetOf(size int) (sets []disperse.Set) {
	for set := range disperse.Everyone + 1 {
		if set.Len() == size {
			sets = append(sets, set)
		}
	}
	return sets
}

// Whichever seven gave receipts, whichever three of the ten lie by denying everything, and
// whoever has answered so far: a rebuild looks for the batch, or knows that it is not done.
func TestARebuildNeverOverlooksWhatWasSaved(t *testing.T) {
	t.Parallel()
	for _, liars := range everySetOf(disperse.Liars) {
		for _, receipts := range everySetOf(disperse.Quorum) {
			honestHolders := receipts &^ liars
			for heard := range disperse.Everyone + 1 {
				if HeardEnough(heard.Len()) && !MustLook(honestHolders&heard, heard) {
					t.Fatalf("saved on %010b, with the liars %010b: overlooked after hearing %010b", receipts, liars, heard)
				}
			}
		}
	}
}

// The rule asks for no more than it must, or three silent servers would stop a rebuild.
func TestTheHonestServersAloneEndTheSearch(t *testing.T) {
	t.Parallel()
	for _, liars := range everySetOf(disperse.Liars) {
		honest := disperse.Everyone &^ liars
		if !HeardEnough(honest.Len()) {
			t.Fatalf("the honest servers %010b are not enough", honest)
		}
		for claimants := range disperse.Everyone + 1 {
			if claimants&^liars == 0 && MustLook(claimants, honest|claimants) {
				t.Fatalf("an invention of %010b is followed although %010b deny it", claimants, honest)
			}
		}
	}
}

// A claim is followed exactly if some story with three liars has it saved.
func TestAClaimIsFollowedIfItCouldBeSaved(t *testing.T) {
	t.Parallel()
	possibleHolders := everySetOf(disperse.Quorum - disperse.Liars)
	var couldBeSaved [disperse.Everyone + 1]bool // by the servers that deny it
	for deniers := range disperse.Everyone + 1 {
		for _, honestHolders := range possibleHolders {
			if honestHolders&deniers == 0 {
				couldBeSaved[deniers] = true
			}
		}
	}
	for claimants := range disperse.Everyone + 1 {
		for heard := range disperse.Everyone + 1 {
			want := claimants != 0 && couldBeSaved[heard&^claimants]
			if MustLook(claimants, heard) != want {
				t.Fatalf("claimed by %010b, after hearing %010b: MustLook is %v", claimants, heard, !want)
			}
		}
	}
}

func TestOnlyReadyServersProveAbsence(t *testing.T) {
	t.Parallel()
	for heard := range disperse.Servers + 1 {
		for ready := range heard + 1 {
			turnout := FullTurnout().Min(Turnout{Heard: heard, Ready: ready})
			if turnout.ShowsAllSaved() != (heard >= 7) || turnout.ProvesAbsence() != (ready >= 7) {
				t.Errorf("%+v shows all: %v, and proves absence: %v", turnout, turnout.ShowsAllSaved(), turnout.ProvesAbsence())
			}
		}
	}
}

func TestThreeLiarsCannotMoveABelievedValue(t *testing.T) {
	t.Parallel()
	const truth = 5
	for _, liars := range everySetOf(disperse.Liars) {
		for claimants := range disperse.Everyone + 1 {
			for _, lie := range []int{0, 2 * truth} {
				var claims [disperse.Servers]int
				for server := range claimants.All() {
					claims[server] = truth
				}
				for server := range liars.All() {
					claims[server] = lie
				}
				believed := BelievedValue(claims)
				honestClaimants := (claimants &^ liars).Len()
				tooHigh := believed > truth || believed > 0 && honestClaimants == 0
				tooLow := believed < truth && honestClaimants >= 4
				if tooHigh || tooLow {
					t.Fatalf("of %v, with the liars %010b, %d is believed", claims, liars, believed)
				}
			}
		}
	}
}

func TestDoingWithoutServersLeavesAHolder(t *testing.T) {
	t.Parallel()
	for leftOut := range disperse.Everyone + 1 {
		losesAnEntry := false
		for holders := range disperse.Everyone + 1 {
			if CanRebuild(holders) && holders&^leftOut == 0 {
				losesAnEntry = true
			}
		}
		if MayDoWithout(leftOut) == losesAnEntry {
			t.Fatalf("doing without %010b loses an entry: %v", leftOut, losesAnEntry)
		}
	}
}

// Whichever servers break off early, the rebuild goes on without them only if they are three at most.
func TestOnlyFourServersShortenAPage(t *testing.T) {
	t.Parallel()
	const early, last = 10, 100
	for short := range disperse.Everyone + 1 {
		var ends [disperse.Servers]uint32
		for server := range ends {
			ends[server] = last
			if short.Has(server) {
				ends[server] = early
			}
		}
		for caught := range disperse.Everyone + 1 {
			want := uint32(last)
			if (short|caught).Len() > 3 && short&^caught != 0 {
				want = early
			}
			if got := ListedThrough(disperse.Everyone, ends, caught, last); got != want {
				t.Fatalf("with %010b short and %010b caught, the page ends at %d", short, caught, got)
			}
		}
	}
}

// Whoever has wasted how much, one of any four holders is not doubted.
func TestAtMostThreeAreDoubted(t *testing.T) {
	const patience = 10 * time.Second
	random := rand.New(rand.NewPCG(1, 2))
	for overdrawn := range disperse.Everyone + 1 {
		var wasted [disperse.Servers]time.Duration
		for server := range overdrawn.All() {
			wasted[server] = patience + time.Duration(random.IntN(3))*time.Second
		}
		for _, caught := range []disperse.Set{0, 0b1, 0b10_0001_0000, 0b111} {
			doubted := WhomToDoubt(wasted, patience, caught)
			want := min((overdrawn | caught).Len(), disperse.Liars)
			if doubted.Len() != want || caught&^doubted != 0 || doubted&^(overdrawn|caught) != 0 {
				t.Fatalf("with %010b overdrawn and %010b caught, %010b are doubted", overdrawn, caught, doubted)
			}
		}
	}
}
