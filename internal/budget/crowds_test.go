package budget

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// R26. Each stolen host may use its own time on the relay's key, and together that is more than the key has.
func TestManyStreamsThatFloodLeaveTheirCarrierTheTimeOfTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, relay := admit(t, newBudget(20_000), Relay, 0)
		var spent atomic.Int64
		end := flood(t, 600, func(ctx context.Context, _ int) { runUp(ctx, relay, &spent) })
		defer end()
		time.Sleep(20 * time.Second)

		began := time.Now()
		if err := relay.Spend(t.Context(), Millisecond); err != nil {
			t.Fatal(err)
		}
		waited := time.Since(began)
		if waited > 120*time.Millisecond {
			t.Errorf("the other hosts' offers have waited for %v", waited)
		}
	})
}

// R26. A relay takes no passes, so it greets a host as nobody, and the flood has a turn for each of its addresses.
func TestHandshakesFromThousandsOfAddressesDoNotHoldUpANewHostAtARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(20_000)
		const addresses = 3000
		end := flood(t, addresses, func(ctx context.Context, n int) {
			c := arrive(ctx, b, n)
			defer c.Close()
			c.Greet(c.ctx, Holder{}) // its handshake fails in any case
			time.Sleep(10 * time.Millisecond)
		})
		defer end()
		time.Sleep(5 * time.Second)

		began := time.Now()
		c := arrive(t.Context(), b, addresses)
		err := c.Greet(c.ctx, Holder{})
		waited := time.Since(began)
		knownbug.Expect(t, "handshakes from thousands of addresses keep new hosts from a relay", func(t testing.TB) {
			if err != nil || waited > time.Second {
				t.Errorf("the host has waited for %v: %v", waited, err)
			}
		})
	})
}
