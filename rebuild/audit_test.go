package rebuild

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An audit passes ordinary epochs by their outlines. Each case puts something that only the
// headers show into the third of five epochs, which the audit must still find.
func TestAnAuditFindsWhatOnlyHeadersShow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		third func(*script) *script
		want  string
	}{
		"nothing": {
			func(s *script) *script { return s.epoch(chain.Turn) },
			"unbroken 30",
		},
		"refused entries": {
			func(s *script) *script {
				return s.begin().batch(3, chain.More, chain.Notes{Refused: 1}).batch(3, chain.Turn)
			},
			"unbroken 30; source 16",
		},
		"a clock that steps back": {
			func(s *script) *script {
				s.begin().batch(3, chain.More)
				s.Now -= 500_000
				return s.batch(3, chain.Turn)
			},
			"unbroken 30; clock 16",
		},
		"a crash": {
			func(s *script) *script { return s.epoch(chain.More) },
			"open 30; open-end 19",
		},
		"a batch that is lost": {
			func(s *script) *script {
				s.epoch(chain.Turn)
				s.epochs[2].batches = s.epochs[2].batches[1:]
				return s
			},
			"damaged 27; gap 13",
		},
		"an unsigned close, which the next checkpoint does not name": {
			func(s *script) *script {
				s.epoch(chain.Turn)
				forged := *s.epochs[2].batches[1]
				forged.MaxTime++
				forged.Fingerprint = forged.Sum()
				s.epochs[2].batches[1] = &forged
				return s
			},
			"damaged 27; rejected-share 16; altered 16",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, listeners := listen(t)
			s := newScript(w, "web-1")
			s.Now = time.Now().Add(-time.Minute).UnixMicro()
			s = c.third(s.epoch(chain.Turn).epoch(chain.Turn))
			v := s.epoch(chain.Turn).epoch(chain.Stop).serve(t, w.Cluster, listeners)
			v.awaitReady(t)

			report, err := v.Audit(t.Context(), "web-1", time.Time{}, time.Time{})
			check(t, err)
			got := fmt.Sprint(report.Verdict, " ", report.Entries)
			for _, f := range report.Findings {
				got += fmt.Sprint("; ", f.Kind, " ", f.First)
			}
			if got != c.want {
				t.Errorf("\ngot  %s\nwant %s", got, c.want)
			}
		})
	}
}
