package fanout

import (
	"math/rand/v2"
	"testing"
)

func TestOpenPartsAreThoseOfAMapAndOnesThatAreNeverAnsweredDoNotGrowTheRing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var open openParts
	want := map[uint64]sent{}
	for number := range uint64(100_000) {
		want[number] = sent{request: new(request)}
		open.add(want[number])
		for range 5 {
			answered := number + 5 - random.Uint64N(200)
			if random.IntN(1000) == 0 {
				answered = random.Uint64N(number + 1)
			}
			s, isOpen := open.find(answered)
			if wanted, isWanted := want[answered]; s != wanted || isOpen != isWanted {
				t.Fatalf("part %d of %d is open: %v", answered, number, isOpen)
			}
			if isOpen {
				open.close(answered)
				delete(want, answered)
			}
		}
	}
	if open.count != len(want) || len(open.recent) > 256 || len(open.older) == 0 {
		t.Errorf("%d of %d parts are open, %d of them beyond a ring of %d", open.count, len(want), len(open.older), len(open.recent))
	}
}
