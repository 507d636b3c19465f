package gate

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// With a sync.Once, the bubble's clock would never move.
func TestLaterCallersWaitWhileTheFirstOneSleeps(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var once Once
		var callers sync.WaitGroup
		finished := 0
		for range 3 {
			callers.Go(func() {
				once.Do(func() {
					time.Sleep(time.Second)
					finished++
				})
				if finished != 1 {
					t.Errorf("a caller returned when the work had been done %d times", finished)
				}
			})
		}
		callers.Wait()
	})
}
