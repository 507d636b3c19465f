package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// Promise 26. The fourth epoch is sealed inside the window, by a clock that is a minute behind, and is then put right.
func TestAClockThatWasAMinuteBehindLeavesNoWindowIntact(t *testing.T) {
	s := host(t)
	began := s.Now
	s.later = 9 * time.Hour
	o := s.stepped(-time.Minute, -time.Minute, -time.Minute, -time.Minute, 0, 0).run(t, times(began+3500_000, began+5500_000), nil)
	knownbug.Expect(t, "the first error that a rebuild sees counts as the clock's usual one", func(t testing.TB) {
		if o.Verdict == Intact {
			t.Errorf("the window lacks the fourth epoch, and is %s with %+v", o.Verdict, o.Findings)
		}
	})
}
