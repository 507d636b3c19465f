package expiry_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// planOfEndings has all ten consent to a cut at epoch 5, and to a whole one. So many say one ending, and the rest another.
func planOfEndings(t *testing.T, servers int, say, others trust.Ending) *expiry.Plan {
	w := fixture.New()
	answers := &expiry.Answers{Date: date}
	for server := range 10 {
		whole := consentAt(trust.WholeLife)
		whole.Checkpoint = others.AsCheckpoint()
		if server < servers {
			whole.Checkpoint = say.AsCheckpoint()
		}
		answers.Signed = append(answers.Signed, answerOf(w, server, consentAt(5), whole))
	}
	plan := planOf(t, w, answers)
	if len(plan.Cuts) != 1 || plan.Faults != (expiry.Faults{}) {
		t.Fatalf("the plan is %+v", plan)
	}
	return plan
}

// Six may be three liars, and three servers that have missed a later start.
func TestACleanStopTakesSevenServersWord(t *testing.T) {
	for sayStop, want := range map[int]trust.Ending{6: trust.EndIsOld, 7: trust.EndIsStop} {
		cut := planOfEndings(t, sayStop, trust.EndIsStop, trust.EndIsOld).Cuts[0]
		if cut.Epoch != trust.WholeLife || trust.EndingIn(cut.Checkpoint) != want {
			t.Errorf("%d say that it stopped, and the cut is %+v", sayStop, cut)
		}
	}
}

// Promise 21.
func TestALifeKeepsItsLastEpochUntilSevenServersSayHowItEnded(t *testing.T) {
	for sayHow, want := range map[int]uint32{0: 5, 6: 5, 7: trust.WholeLife} {
		if cut := planOfEndings(t, sayHow, trust.EndIsStop, trust.EndUnsaid).Cuts[0]; cut.Epoch != want {
			t.Errorf("%d say how it ended, and the cut is %+v", sayHow, cut)
		}
	}
}

// The authority may still have such a sighting from before the servers' upgrade.
func TestASightingThatLacksAnEndingRaisesNoCutToTheWholeLife(t *testing.T) {
	for ending, want := range map[trust.Ending]uint32{trust.EndUnsaid: 5, trust.EndIsOld: trust.WholeLife} {
		plan := planOfEndings(t, 0, trust.EndUnsaid, trust.EndUnsaid)
		seen := seenAt(trust.WholeLife, date.Add(-time.Hour))
		seen.Cuts[0].Host, seen.Cuts[0].Life, seen.Cuts[0].Checkpoint = web.Host, web.Life, ending.AsCheckpoint()
		sightings := func(yield func(*expiry.Sighting, error) bool) { yield(seen, nil) }
		if err := plan.RaiseTo(sightings, seen); err != nil || plan.Cuts[0].Epoch != want {
			t.Errorf("with the ending %d, the cuts are %+v: %v", ending, plan.Cuts, err)
		}
	}
}
