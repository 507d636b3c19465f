package fetch_test

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"

	"github.com/shardwitness/shardwitness/internal/budget/brake"
	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
)

// It acts on the whole process, and so runs alone.
func TestAnswersWaitForTheCollector(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	brake.Set(1)
	defer brake.Set(math.MaxInt64)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	synctest.Test(t, func(t *testing.T) {
		w := &world{World: fixture.New(), t: t}
		w.Fetcher = fetch.New(client{w}, fetch.Config{})
		defer w.Close()
		w.mustRead(0, "web", 64<<20/frameSize)
	})
	runtime.ReadMemStats(&after)
	if after.NumForcedGC == before.NumForcedGC {
		t.Error("64 MiB were taken in above the ceiling, and nothing was collected")
	}
}
