package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestAWholeCutThatIsDatedTooEarlyIsStillReported(t *testing.T) {
	const months = 60 * 24 * time.Hour
	s := host(t).dated(chain.Turn).dated(chain.Stop)
	all := times(s.epochs[0].checkpoint.Time, s.Now)
	s.Now -= months.Microseconds()
	cut := s.CutWhole()
	s.Now += months.Microseconds()
	s.World.AddRegistrar("provisioning", "*")

	o := s.showing(cut, oneServer).without(at(1, 0), at(2, 0)).run(t, all, nil)
	knownbug.Expect(t, "a life that was cut whole under slow clocks is not reported as expired", func(t testing.TB) {
		if o.Count(Expired) == 0 {
			t.Errorf("all entries of the window have expired, yet: %v", o)
		}
	})
}

// The cut's date is true, and its entries claim a time that is a year later.
func TestAnExpiredEntryThatClaimsAFutureTimeIsReportedInItsWindow(t *testing.T) {
	s := host(t)
	now := s.wait(365 * 24 * hour)
	s.dated(chain.Stop)
	s.Now = now
	cut := s.dated(chain.Stop).cutAt(2)

	o := s.showing(cut, oneServer).without(at(1, 0)).run(t, since(s.Now+hour), nil)
	knownbug.Expect(t, "a cut does not carry the latest time that its entries claim", func(t testing.TB) {
		if o.Count(Expired) == 0 {
			t.Errorf("entries that claim a time in the window have expired, yet: %v", o)
		}
	})
}

func TestAWindowAcrossAKilledHostsWholeCutIsOpen(t *testing.T) {
	s := host(t).dated(chain.More)
	o := s.showing(s.CutWhole(), oneServer).without(at(1, 0)).run(t, since(s.Now-hour), nil)
	knownbug.Expect(t, "a whole cut does not say how its life ended", func(t testing.TB) {
		if o.Verdict != Open {
			t.Errorf("the window is %v", o)
		}
	})
}
