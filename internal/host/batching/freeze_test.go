package batching

import (
	"testing"
	"time"
)

// Each case is an hour in which the detector's goroutine is late again and again.
func TestWhichStallsAreSealed(t *testing.T) {
	const never = 0
	for name, c := range map[string]struct {
		gap         time.Duration // between two signs of life
		worked      time.Duration // in that gap, on all cores
		punctual    time.Duration // for which signs come on time before each gap
		firstSealed int           // the number of the gap
	}{
		"one long freeze":                      {gap: 11 * time.Second, firstSealed: 1},
		"a long freeze after a burst of work":  {gap: 11 * time.Second, worked: 20 * time.Second, firstSealed: 1},
		"freezes of eight seconds":             {gap: 8 * time.Second, worked: 20 * time.Millisecond, firstSealed: 2},
		"the same, five minutes apart":         {gap: 8 * time.Second, punctual: 5 * time.Minute, firstSealed: 2},
		"freezes of two seconds":               {gap: 2 * time.Second, firstSealed: 6},
		"freezes of under two seconds":         {gap: 1900 * time.Millisecond, firstSealed: 7},
		"freezes of under a second":            {gap: 900 * time.Millisecond, firstSealed: 29},
		"freezes of half a second":             {gap: 500 * time.Millisecond, firstSealed: 120},
		"a machine that is always late":        {gap: 370 * time.Millisecond, firstSealed: never},
		"a machine that often stalls":          {gap: 1200 * time.Millisecond, punctual: 2 * time.Second, firstSealed: never},
		"a snapshot every ten minutes":         {gap: 6 * time.Second, punctual: 10 * time.Minute, firstSealed: never},
		"one of many emitters in a process":    {gap: 8 * time.Second, worked: 30 * time.Second, firstSealed: never},
		"the same, with one core for them all": {gap: 8 * time.Second, worked: 7 * time.Second, firstSealed: never},
	} {
		t.Run(name, func(t *testing.T) {
			var detector freezeDetector
			var sign signOfLife
			opened := time.Unix(1e9, 0)
			pass := func(elapsed, worked time.Duration) {
				sign.uptime += elapsed
				sign.processorTime += worked
				detector.awake(sign, opened.Add(sign.uptime))
			}
			pass(time.Minute, 0) // it takes long to open

			for gap := 1; sign.uptime < time.Hour; gap++ {
				before := detector.last.Load()
				for range c.punctual / awakeEvery {
					pass(awakeEvery, 0)
				}
				began := opened.Add(sign.uptime)
				pass(c.gap, c.worked)
				last := detector.last.Load()
				isSealed := last != before
				if want := c.firstSealed != never && gap >= c.firstSealed; isSealed != want {
					t.Fatalf("gap %d is sealed: %v", gap, isSealed)
				}
				if isSealed && !last.began.Equal(began) {
					t.Fatalf("gap %d began at %v, and is dated %v", gap, began, last.began)
				}
			}
		})
	}
}
