package voting

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
)

// A server starts in 1970, and its clock is then set right.
func TestALeapOfDecadesEndsEveryEchoAndUsesUpNoYears(t *testing.T) {
	counted := withLeap(time.Second, 57*365*24*time.Hour)
	if counted <= 2*agree.OfferWaits || counted > time.Hour {
		t.Errorf("the leap counts for %v", counted)
	}
	for _, byWallClock := range []time.Duration{-time.Hour, time.Second + leastLeap} {
		if counted := withLeap(time.Second, byWallClock); counted != time.Second {
			t.Errorf("a second that is %v by the wall clock counts for %v", byWallClock, counted)
		}
	}
	if counted := withLeap(time.Second, 20*time.Second); counted != 20*time.Second {
		t.Errorf("a suspension of 19 s and a second count for %v", counted)
	}
}
