package expiry

import (
	"math"
	"slices"
	"testing"
	"time"
)

const (
	today = int64(1_800_000_000e6)
	year  = int64(365 * 24 * time.Hour / time.Microsecond)
)

// heard returns so many right clocks, and so many that show another time.
func heard(right, wrong int, shown int64) PeerClocks {
	return slices.Concat(slices.Repeat(PeerClocks{today}, right), slices.Repeat(PeerClocks{shown}, wrong))
}

func TestThreeLiarsAndOneWrongClockMoveNoDate(t *testing.T) {
	for _, wrong := range []int64{math.MinInt64 / 2, 1, today - year, today + year, math.MaxInt64 / 2} {
		for right := range 7 {
			ownIsWrong := heard(right, 3, wrong)
			if ownIsWrong.Confirm(wrong) {
				t.Errorf("%v confirm %d", ownIsWrong, wrong)
			}
			if date := ownIsWrong.DateOfRepair(today, wrong); date != today {
				t.Errorf("with %v, a repair is dated %d", ownIsWrong, date)
			}
			if ownIsWrong.Confirm(today) != (right == 6) {
				t.Errorf("%v are wrong about today", ownIsWrong)
			}
		}
		for right := range 6 {
			aPeerIsWrong := heard(right, 4, wrong)
			reached, _ := aPeerIsWrong.Reached()
			if reached > today || right == 5 && reached != today {
				t.Errorf("%v have reached %d", aPeerIsWrong, reached)
			}
		}
	}
}

func TestARepairIsDatedNoLaterThanAConfirmedPresent(t *testing.T) {
	for witnessed, want := range map[int64]int64{0: today, today - year: today - year, today + year: today} {
		if got := heard(6, 3, today+year).DateOfRepair(witnessed, today); got != want {
			t.Errorf("witnessed at %d, and dated %d", witnessed, got)
		}
	}
}
