//go:build race && integration

package overlay

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Go's own runtime fails this test, by a crash inside the race detector. It passes with the
// correction that scripts/race makes, on which every test with a fake clock relies.
func TestTheRaceDetectorSurvivesFakeTimersThatAreReadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readers sync.WaitGroup
		for range 16 {
			readers.Go(func() {
				for range 100_000 {
					// A timer that is due when it is read is run by its reader.
					<-time.After(0)
				}
			})
		}
		readers.Wait()
	})
}
