package check

import "testing"

// A host can die while a later batch has overtaken an earlier one. The hole is then an open end
// with a count, which names exactly so many entries (R20).
func TestAnOpenEndNamesAHoleOnlyByItsCount(t *testing.T) {
	hole := span{first: 101, last: 150}
	for count, want := range map[uint64]bool{0: false, 49: false, 50: true} {
		findings := []finding{{Kind: "open-end", First: 101, Count: count}, {Kind: "open-end", First: 200}}
		got := covered(hole, false, hole.first-1, findings)
		if got != want {
			t.Errorf("with a count of %d, it is %v that the hole is named", count, got)
		}
	}
}

func TestAnOpenEndWithACountDoesNotStandForTheWholeTail(t *testing.T) {
	tail := span{first: 101, last: 150}
	if covered(tail, true, tail.last, []finding{{Kind: "open-end", First: 101, Count: 3}}) {
		t.Error("a count of three names fifty entries")
	}
	if covered(tail, true, tail.last, []finding{{Kind: "open-end", First: 100, Count: 51}}) {
		t.Error("an open end that begins at an entry which came back names the tail")
	}
}

// R35. A host dies while batch 4-6 is on its way, and 7-9 has overtaken it. The product rightly
// reports an open end with a count. The checker must take that for a report of those entries.
func TestAnOpenEndWithACountNamesAHoleBeforeTheTail(t *testing.T) {
	const savedThrough = 3
	onItsWay := finding{Kind: "open-end", First: 4, Count: 3}
	if !covered(span{4, 6}, false, savedThrough, []finding{onItsWay}) {
		t.Error("a right report would be called a violation of P2")
	}
	if covered(span{4, 7}, false, savedThrough, []finding{onItsWay}) {
		t.Error("the count is too small, and passes")
	}
}
