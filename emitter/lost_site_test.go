package emitter_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Promise 3. Entries are saved while a small site is down. The site with four servers is then destroyed, and the host with it.
func TestEntriesSavedInASmallSitesOutageOutlastTheLargeSite(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		e := w.open(w.config("a"))
		saved := w.saveOnSeven(e.Hosts()[0], 1)
		e.Kill()
		w.loseFourDisks()
		time.Sleep(time.Minute)

		report := w.window(time.Time{}, time.Time{})
		isWhole := report.Entries == uint64(len(saved))
		if !isWhole && report.Verdict == rebuild.Intact {
			t.Error("the loss is called intact")
		}
		knownbug.Expect(t, "seven receipts can include only three from outside one site", func(t testing.TB) {
			if !isWhole {
				t.Errorf("%d of %d saved entries come back", report.Entries, len(saved))
			}
		})
	})
}
