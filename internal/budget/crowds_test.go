package budget

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
