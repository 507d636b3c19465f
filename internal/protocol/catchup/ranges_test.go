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
