package replay

import (
	"testing"
	"time"
)

// R17. The relay claims a backlog whenever that would be believed.
func TestRelaysHoldUpRepairForAThirdOfTheTimeAtMost(t *testing.T) {
	for _, pause := range []time.Duration{0, 2 * time.Second, time.Minute, time.Hour} {
		var p precedence
		const length = 24 * time.Hour
		var held, longest, inARow time.Duration
		began := time.Now()
		for now := began; now.Sub(began) < length; now = now.Add(precedenceLingers) {
			p.claim(now)
			p.release(now, true)
			if p.holds(now) {
				held, inARow = held+precedenceLingers, inARow+precedenceLingers
				longest = max(longest, inARow)
			} else {
				inARow = 0
				now = now.Add(pause)
			}
		}
		if longest != longestPrecedence || held > length/3+longestPrecedence {
			t.Errorf("with pauses of %v, repair has waited for %v in all, and for %v at once", pause, held, longest)
		}
	}
}

func TestRepairGoesOnAsSoonAsNoRelayHasMore(t *testing.T) {
	var p precedence
	now := time.Now()
	for _, isMoreLeft := range []bool{true, false} {
		p.claim(now)
		p.release(now, isMoreLeft)
		if p.holds(now) != isMoreLeft {
			t.Errorf("with more left (%v), repair waits: %v", isMoreLeft, p.holds(now))
		}
	}
}
