package catchup

import "testing"

func TestThreeLiarsCannotMakeARepairedEpochOlderOrDateItAhead(t *testing.T) {
	const now = 1000
	for _, c := range []struct {
		dates []int64
		want  int64
	}{
		{nil, now},
		{[]int64{1, 2, 3}, now},
		{[]int64{500, 1, 2, 3}, 500},
		{[]int64{9000, 9000, 9000, 500}, now},
		{[]int64{9000, 9000, 9000, 500, 501, 502, 503}, 503},
		{[]int64{505, 504, 503, 502, 501, 500, -1, 0, 1}, 500},
	} {
		if got := DateOfRepair(c.dates, now); got != c.want {
			t.Errorf("%v give the date %d, want %d", c.dates, got, c.want)
		}
	}
}
