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
				// By then the receipts are stale, and the servers need as long again for their words (R36).
				n.expectNoWaitOver(itsTurn + (winsForChangeover+1)*(save+longestRest) + save)
			})
		}
	}
}
