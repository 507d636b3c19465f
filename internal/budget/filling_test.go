package budget

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// timeToAct plays stolen hosts at the default allowance, beside a hundred honest ones that have filled 70% of a disk
// in 90 days. It returns the time from the alert at 15% free until an honest host is held back, or at most a week.
// The server may be restarted an hour after the alert.
func timeToAct(size int64, stolen int, isRestarted bool) time.Duration {
	const step, day, honest = 10 * time.Second, 24 * time.Hour, 100
	disk := Disk{Space: Room{Left: size * 3 / 10, Size: size}, Backlog: Room{Left: 1 << 50, Size: 1 << 50}}
	ofHonest := size * 7 / 10 / honest / int64(90*day/step)
	ofStolen := trust.DefaultAllowance().BytesPerSecond * int64(step/time.Second) / disperse.Needed
	lives := make([]Life, honest+stolen)
	var sinceAlert time.Duration
	for now := step; sinceAlert < 7*day; now += step {
		if disk.Space.Left < size*15/100 {
			sinceAlert += step
		}
		if isRestarted && sinceAlert == time.Hour {
			for i := range lives {
				taken := lives[i].SpaceTaken(now)
				lives[i] = Life{}
				lives[i].Recall(now, taken)
			}
		}
		for i := range lives {
			bytes, isHeldBack := ofStolen, lives[i].IsHeldBack(now, disk)
			if i < honest && isHeldBack {
				return sinceAlert
			}
			if i < honest {
				bytes = ofHonest
			}
			if !isHeldBack {
				lives[i].Stored(now, bytes)
				disk.Space.Left -= bytes
			}
		}
	}
	return sinceAlert
}

// R27. On so small a disk, the thieves take what they can within hours.
func TestStolenHostsLeaveTheOperatorTwoDays(t *testing.T) {
	expectTwoDays := func(t testing.TB, stolen int, isRestarted bool) {
		if left := timeToAct(1e12, stolen, isRestarted); left < 48*time.Hour {
			t.Errorf("%d stolen hosts leave %v (restarted: %t)", stolen, left, isRestarted)
		}
	}
	expectTwoDays(t, 5, true)
	expectTwoDays(t, 30, false)
	expectTwoDays(t, 30, true)
}
