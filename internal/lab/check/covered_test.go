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
