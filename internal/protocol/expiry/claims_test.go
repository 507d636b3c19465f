package expiry_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// Promise 80. A window after the date has the entries that claim a time in it.
func TestASightingPassesAYoungClaimOnlyAfterAnotherRetention(t *testing.T) {
	w := fixture.New()
	for age, cuts := range map[time.Duration]int{time.Hour: 0, w.Cluster.Retention(): 1} {
		then := &expiry.Sighting{Taken: date.Add(-age), Cuts: planOf(t, w, answersOf(w, 7, consentAt(5))).Cuts}
		answers := answersOf(w, 7)
		answers.Obstacles = []expiry.Obstacle{{Stream: web, Stop: expiry.AtClaim}}
		plan := planOf(t, w, answers)
		if plan.EarliestDate().After(then.Taken) {
			t.Errorf("the authority may forget a sighting from %v before the date", age)
		}
		err := plan.RaiseTo(func(yield func(*expiry.Sighting, error) bool) { yield(then, nil) }, then)
		if err != nil || len(plan.Cuts) != cuts || len(plan.Obstacles) != 1-cuts {
			t.Errorf("a sighting from %v before the date gives the cuts %v, and leaves the obstacles %v (%v)", age, plan.Cuts, plan.Obstacles, err)
		}
	}
}

func TestAClockThatWasAheadJustBeforeTheDateIsAnObstacle(t *testing.T) {
	l := newLife()
	l[6] = epochAt(6, date.Add(-time.Hour))
	l[6].LastSealed = ago(5).UnixMicro()
	wantReach(t, l.walk(nil), 5, 5, expiry.AtClaim)
}
