package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// takeAllPlaces begins reads until one would have to wait, and returns how many it has begun.
func takeAllPlaces(t *testing.T, account *Account, kind ReadKind) (taken int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for ; taken < 10_000; taken++ {
		if _, err := account.BeginRead(ctx, kind, "thief"); err != nil {
			break
		}
	}
	return taken
}

func TestOneGrantTakesOnlyTheSparePlacesFromAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
		_, stolen := admit(t, b, Investigator, 0)
		if taken := takeAllPlaces(t, stolen, LongRead); taken != maxReadsByCaller+MinMemory/memoryPerSpareRead {
			t.Errorf("the first grant has %d reads under way", taken)
		}
		for _, class := range []Class{Investigator, Peer} {
			_, other := admit(t, b, class, 1)
			for kind := range readKinds {
				if taken := takeAllPlaces(t, other, kind); taken != maxReadsByCaller {
					t.Errorf("a caller of class %d has %d reads of kind %d under way", class, taken, kind)
				}
			}
		}
	})
}

func TestOnlyAFewOtherHostsPassOneThatHasAllPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
		_, peer := admit(t, b, Peer, 0)
		takeAllPlaces(t, peer, Listing)
		mayBegin := func(host string) (end func()) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			end, _ = peer.BeginRead(ctx, Listing, host)
			return end
		}
		endFirst := mayBegin("web-1")
		if endFirst == nil || mayBegin("web-1") != nil {
			t.Fatal("another host does not get exactly one place")
		}
		if mayBegin("web-2") == nil || mayBegin("web-3") != nil {
			t.Fatal("the kept places are not for exactly two hosts")
		}
		endFirst()
		if mayBegin("thief") != nil || mayBegin("web-3") == nil {
			t.Error("the place that was left has not gone to the host without one")
		}
	})
}

// R26. Each grant has places of its own, and only a fetch's buffer is charged for.
func TestTheReadsOfManyGrantsFitIntoMemory(t *testing.T) {
	const grants, memoryOfARead = 50, 1 << 20
	reads := 0
	synctest.Test(t, func(t *testing.T) {
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory}, startClock())
		for key := range grants {
			_, stolen := admit(t, b, Investigator, key)
			for kind := range readKinds {
				reads += takeAllPlaces(t, stolen, kind)
			}
		}
	})
	knownbug.Expect(t, "many stolen grants can take a server past its memory limit", func(t testing.TB) {
		if reads*memoryOfARead > MinMemory {
			t.Errorf("%d grants have %d reads under way", grants, reads)
		}
	})
}
