package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Promise 27. Headers show nothing of spoiled key shares, or of servers that give no data.
func TestAnAuditReportsWhatItsRebuildsMeet(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		play     func(*script) (since int64)
		unharmed Verdict
	}{
		"an epoch that came late": {func(s *script) int64 {
			s.datedBy(time.Hour, chain.Turn).dated(chain.Stop)
			return chain.Whole.Since
		}, Unbroken},
		"the start of a running host's period": {func(s *script) int64 {
			return s.dated(chain.Turn).dated(chain.More).epochs[0].checkpoint.Time + 1
		}, Open},
	} {
		s := newScript(fixture.New(), "web-1")
		since := c.play(s)
		servers := &spread{script: s, dateOf: func(_ int, e *epoch) int64 { return e.checkpoint.Time + e.seenAfter }}
		expect := func(when string, want Verdict) {
			t.Helper()
			report := servers.audit(t, since, chain.Whole.Until)
			hasReason := want == Unbroken
			for _, f := range report.Findings {
				hasReason = hasReason || f.Kind.Verdict() == want
			}
			if report.Verdict != want || !hasReason {
				t.Errorf("%s, %s: the audit is %s, with %+v", name, when, report.Verdict, report.Findings)
			}
		}
		expect("unharmed", c.unharmed)

		servers.isOut = func(part wire.Part) bool {
			fetch, isFetch := part.(*wire.Fetch)
			return isFetch && fetch.Want&wire.KeyShares != 0
		}
		expect("without key shares", Incomplete)

		servers.isOut = nil
		s.epochs[0].keyShares = [disperse.Servers]disperse.Secret{}
		expect("with spoiled key shares", Damaged)
	}
}
