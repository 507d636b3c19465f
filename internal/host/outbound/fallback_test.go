package outbound

import (
	"fmt"
	"testing"
	"time"
)

// R32. No relay ever saves anything, and the servers need some time for each save. The host has to
// go direct after its turn and a few of those saves, however often it replaces its relays meanwhile.
func TestAHostGoesDirectAlthoughTheServersAreSlow(t *testing.T) {
	t.Parallel()
	for name, hostile := range map[string]time.Duration{"silent": never, "giving up": givesUp} {
		for _, save := range []time.Duration{time.Second, 3 * time.Second} {
			t.Run(fmt.Sprint(name, " ", save), func(t *testing.T) {
				t.Parallel()
				const relays = 2
				n := newNetwork(t, relays)
				n.takes = func(route string, _ *Item) time.Duration {
					if route == direct {
						return save
					}
					return hostile
				}
				n.write(3 * time.Minute)
				if !n.box.HasFallenBack() {
					t.Errorf("after three minutes it has not gone direct, and has offered the servers only %d batches", n.offered[direct])
				}
				itsTurn := stalledAfter + furtherRelayTrial + relays*fallBackSpread
				n.expectNoWaitOver(itsTurn + (winsForChangeover+1)*(save+longestRest))
			})
		}
	}
}

// R32. A host's turn is drawn at random, and may come just before or just after it replaces its
// main relay. The same limit holds for each.
func TestAHostGoesDirectInTimeWheneverItsTurnComes(t *testing.T) {
	t.Parallel()
	for _, save := range []time.Duration{2 * time.Second, 3 * time.Second} {
		for _, turn := range []float64{0, 0.25, 0.5, 0.75, 1} {
			t.Run(fmt.Sprint(save, " ", turn), func(t *testing.T) {
				t.Parallel()
				const relays = 2
				n := newNetwork(t, relays)
				n.box.progress.turn = turn
				n.setTimes(map[string]time.Duration{"r0": never, "r1": never, direct: save})
				n.write(time.Minute)
				n.expectMain(direct)
				latestTurn := stalledAfter + furtherRelayTrial + relays*fallBackSpread
				n.expectNoWaitOver(latestTurn + (winsForChangeover+1)*(save+longestRest))
			})
		}
	}
}
