package fanout

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestALineGivesTheLowestTurnHoweverLateItJoins(t *testing.T) {
	t.Parallel()
	dice := rand.New(rand.NewPCG(1, 2))
	var l line
	var want []uint64
	turnOf := map[*track]uint64{}
	for step := range uint64(10_000) {
		joining := new(track)
		turnOf[joining] = step + dice.Uint64N(4*nearTheEnd)
		l.push(joining, turnOf[joining])
		want = append(want, turnOf[joining])
		slices.Sort(want)
		for len(want) > dice.IntN(1000) {
			if got := turnOf[l.pop()]; got != want[0] {
				t.Fatalf("turn %d comes before %d", got, want[0])
			}
			want = want[1:]
		}
	}
}
