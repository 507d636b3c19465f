package input

import (
	"testing"
	"time"
)

func TestWhatCountsAsHeldBack(t *testing.T) {
	for name, c := range map[string]struct {
		look look
		want bool
	}{
		"an idle input":                         {look{}, false},
		"an outage that the buffer takes":       {look{handedOver: 100, emitterIsStuck: true}, false},
		"a fast pipe":                           {look{waiting: true, handedOver: 50 << 20}, false},
		"no room":                               {look{waiting: true}, true},
		"room for a trickle":                    {look{waiting: true, handedOver: 4096}, true},
		"a client that a flood keeps out":       {look{blocked: true, handedOver: 50 << 20}, true},
		"a client that is about to be answered": {look{needsEmitter: true}, false},
		"a client that is not":                  {look{needsEmitter: true, emitterIsStuck: true}, true},
	} {
		if got := c.look.isHeldBack(); got != c.want {
			t.Errorf("%s: held back is %v", name, got)
		}
	}
}

func TestOnlyALongDelayIsReportedAndThenAllOfIt(t *testing.T) {
	var d delay
	now := time.Unix(1e9, 0)
	heldFor := func(seconds int) (reported uint64) {
		for range seconds + 1 {
			reported += d.advance(true, now)
			now = now.Add(time.Second)
		}
		return reported + d.advance(false, now)
	}
	for _, c := range [][2]int{{9, 0}, {9, 0}, {10, 10}, {45, 45}, {3, 0}} {
		if got := heldFor(c[0]); got != uint64(c[1]) {
			t.Errorf("of %d seconds %d were reported, want %d", c[0], got, c[1])
		}
	}
}

func TestAFollowerThatIsFarBehindIsHeldBack(t *testing.T) {
	var l lag
	var s signs
	began := time.Unix(1e9, 0)
	for second, c := range []struct {
		offset, size int64
		blocked      int32
	}{
		{10, 10, 0}, {20, 30, 0}, {30, 900, 0}, // it keeps up with a file that grows
		{100, 900, 0}, {200, 900, 1}, {800, 950, 1},
		{950, 950, 0},
	} {
		l.update(&s, c.offset, c.size, began.Add(time.Duration(second)*time.Second))
		if got := s.blocked.Load(); got != c.blocked {
			t.Errorf("in second %d, blocked is %d", second, got)
		}
	}
}
