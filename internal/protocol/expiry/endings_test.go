package expiry_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Six may be three liars, and three servers that have missed a later start.
func TestACleanStopTakesSevenServersWord(t *testing.T) {
	w := fixture.New()
	for _, others := range []trust.Ending{trust.EndUnsaid, trust.EndIsOld} {
		for sayStop, want := range map[int]trust.Ending{6: others, 7: trust.EndIsStop} {
			answers := &expiry.Answers{Date: date}
			for server := range 10 {
				consent := consentAt(trust.WholeLife)
				consent.Checkpoint = others.AsCheckpoint()
				if server < sayStop {
					consent.Checkpoint = trust.EndIsStop.AsCheckpoint()
				}
				answers.Signed = append(answers.Signed, answerOf(w, server, consent))
			}
			plan := planOf(t, w, answers)
			if len(plan.Cuts) != 1 || trust.EndingIn(plan.Cuts[0].Checkpoint) != want || plan.Faults != (expiry.Faults{}) {
				t.Errorf("%d say that it stopped, and the plan is %+v", sayStop, plan)
			}
		}
	}
}
