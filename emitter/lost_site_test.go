package emitter_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Four destroyed disks are beyond the margin. Entries are saved while a small site is down. The site with four servers is then destroyed, and the host with it.
func TestWhatIsLostWithTheLargeSiteIsReportedAsDamage(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		e := w.open(w.config("a"))
		saved := w.saveOnSeven(e.Hosts()[0], 1)
		e.Kill()
		w.loseFourDisks()
		time.Sleep(time.Minute)

		report := w.window(time.Time{}, time.Time{})
		if report.Verdict != rebuild.Damaged {
			t.Errorf("with %d of %d saved entries, the verdict is %s", report.Entries, len(saved), report.Verdict)
		}
		knownbug.Expect(t, "nobody keeps the shares of the three that are away", func(t testing.TB) {
			if int(report.Entries) < len(saved) {
				t.Errorf("%d of %d saved entries come back", report.Entries, len(saved))
			}
		})
	})
}
