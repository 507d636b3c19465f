package catchup

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const setBits = 5

// setOf returns the numbers base+i for which bit i is set.
func setOf(bits int, base uint32) Ranges {
	var numbers []chain.Range
	for i := range uint32(setBits) {
		if bits>>i&1 == 1 {
			numbers = append(numbers, chain.Only(base+i))
		}
	}
	slices.Reverse(numbers)
	return RangesOf(numbers...)
}

func TestRangesAgreeWithBitsAtBothEndsOfTheNumbers(t *testing.T) {
	for _, base := range []uint32{0, chain.Everything.Last - setBits + 1} {
		expect := func(what string, got Ranges, bits int) {
			t.Helper()
			if want := setOf(bits, base); !slices.Equal(got, want) {
				t.Fatalf("%s gave %v, want %v", what, got, want)
			}
		}
		for a := range 1 << setBits {
			for b := range 1 << setBits {
				first, second := setOf(a, base), setOf(b, base)
				expect("With", first.With(second...), a|b)
				expect("Within", first.Within(second), a&b)
				expect("Without", first.Without(second), a&^b)
				for c := range 1 << setBits {
					expect("AtLeast", AtLeast(2, first, second, setOf(c, base)), a&b|a&c|b&c)
				}
			}
		}
	}
}

func TestACoverClosesTheNarrowestGaps(t *testing.T) {
	s := Ranges{chain.Only(1), chain.Only(3), chain.Only(100), chain.Only(103), chain.Only(110)}
	want := Ranges{{First: 1, Last: 3}, {First: 100, Last: 103}, chain.Only(110)}
	if got := s.coveredBy(3); !slices.Equal(got, want) {
		t.Errorf("the cover is %v, want %v", got, want)
	}
}
