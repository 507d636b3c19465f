package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestAWholeCutThatIsDatedTooEarlyIsStillReported(t *testing.T) {
	const months = 60 * 24 * time.Hour
	s := host(t).dated(chain.Turn).dated(chain.Stop)
	all := times(s.epochs[0].checkpoint.Time, s.Now)
	s.Now -= months.Microseconds()
	cut := s.CutWholeWith(trust.EndUnsaid) // only an earlier release consents to it
	s.Now += months.Microseconds()

	shown := s.showing(cut, oneServer).without(at(1, 0), at(2, 0))
	shown.run(t, all, nil).is(t, "open; valid; expired 13; stopped 13; open-end 13")

	s.World.AddRegistrar("provisioning", "*")
	shown.run(t, all, nil).is(t, "open; valid; expired 13; stopped 13; open-end 13")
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

// Promise 19.
func TestAWindowAcrossAKilledHostsWholeCutIsOpen(t *testing.T) {
	s := host(t).dated(chain.More)
	for _, cut := range []*trust.Cut{s.CutWhole(), s.CutWholeWith(trust.EndUnsaid)} {
		shown := s.showing(cut, oneServer).without(at(1, 0))
		shown.run(t, since(s.Now-hour), nil).is(t, "open; valid; expired 1-6; open-end 7")
		shown.run(t, chain.Whole, nil).is(t, "open; valid; expired 1-6; open-end 7")
		shown.run(t, numbers(2, 6), nil).is(t, "intact; valid; expired 2-6")
	}
}

// Promise 21.
func TestAHostThatStoppedCleanlyStaysIntactWhenItIsCutWhole(t *testing.T) {
	s := host(t).dated(chain.Stop)
	shown := s.showing(s.CutWhole(), oneServer).without(at(1, 0))
	shown.run(t, chain.Whole, nil).is(t, "intact; valid; expired 1-6")
	shown.run(t, since(s.Now+hour), nil).is(t, "intact; valid; stopped 7")
	shown.run(t, times(s.Now+hour, s.Now+2*hour), nil).is(t, "open; valid; stopped 7; open-end 7")
}
