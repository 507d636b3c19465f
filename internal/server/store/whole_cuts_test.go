package store

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Promise 125. A host has had a new life each day for three years, and all of them have expired.
func TestTheCutsOfWhollyExpiredLivesDoNotPileUp(t *testing.T) {
	t.Parallel()
	const lives = 3 * 365
	s, h := open(t, t.TempDir(), Options{}), newHost(0)
	var cuts []trust.Cut
	for age := lives * day; age > 0; age -= day {
		cuts = append(cuts, cutOf(h, trust.WholeLife, 90*day+age)...)
		h.stream.Life++
	}
	must(t, s.AddCuts(cuts))
	must(t, s.expire())
	knownbug.Expect(t, "the cut of a wholly expired life is kept for ever", func(t testing.TB) {
		if kept := len(s.Cuts().Cuts); kept > lives/3 {
			t.Errorf("it keeps %d cuts for %d lives", kept, lives)
		}
	})
}
