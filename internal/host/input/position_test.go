package input

import "testing"

// A log that is written to while the buffer is full must not fill the spool with positions.
func TestWhichPositionsAreWorthABatch(t *testing.T) {
	for name, c := range map[string]struct {
		saved, later position
		willDo       bool
	}{
		"written to, and not read": {position{}, position{fileFacts: fileFacts{modified: 1}}, true},
		"no longer at rest":        {position{fileFacts: fileFacts{isAtRest: true}}, position{fileFacts: fileFacts{modified: 1}}, true},
		"come to rest":             {position{}, position{fileFacts: fileFacts{isAtRest: true}}, false},
		"a line was refused":       {position{}, position{lines: 1}, false},
		"truncated":                {position{lines: 1, size: sizeStep}, position{}, false},
		"a new horizon":            {position{}, position{fileFacts: fileFacts{horizon: 1}}, false},
		"another file":             {position{}, position{fileFacts: fileFacts{fileID: fileID{inode: 1}}}, false},
	} {
		if c.saved.willDoFor(c.later) != c.willDo {
			t.Errorf("%s: the saved position will do: %v", name, !c.willDo)
		}
	}
}

// The last byte is written only while it is set. So a position that ends in a zero there is not the emitter's.
func TestAPositionHasOnlyOneEncoding(t *testing.T) {
	var p position
	if _, err := decodePosition(append(p.encode(), 0)); err == nil {
		t.Error("a position with a needless last byte was accepted")
	}
	for _, p.firstBlock = range []uint64{0, 1 << 40} {
		for _, p.hasUnnotedChange = range []bool{false, true} {
			for _, p.neverHadName = range []bool{false, true} {
				if got, err := decodePosition(p.encode()); err != nil || got != p {
					t.Errorf("%+v came back as %+v, %v", p, got, err)
				}
			}
		}
	}
}

// 42feac1f wrote this of a mapped log whose padding had been cut off. Only its last byte is not zero.
func TestAPositionThatJudgedNULsStillDecodes(t *testing.T) {
	earlier := append(make([]byte, positionSizeWithNULs-1), 1)
	if _, err := decodePosition(earlier); err != nil {
		t.Error(err)
	}
}
