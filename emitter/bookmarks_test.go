package emitter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R38. A log has been quiet for minutes when the emitter ends, and the next start finds other text in it.
func TestAnAuditAndAShortWindowFindALogThatWasRewritten(t *testing.T) {
	for name, isKilled := range map[string]bool{"stopped": false, "killed": true} {
		runOnFakeClock(t, name, func(t *testing.T) {
			w := up(t, "a")
			seal := func(e *emitter.Emitter, mark chain.Bookmark) {
				at := &batching.Move{Source: spool.Source{Name: "file", Position: []byte{1}}, Bookmark: mark}
				check(t, (*batching.Host)(e.Hosts()[0]).Move(at, 0))
				w.save(e.Hosts()[0], nil)
			}
			e := w.open(w.config("a"))
			seal(e, chain.Bookmark{File: 1, Lines: 5, Digest: 1})
			time.Sleep(4 * time.Minute)
			ended := time.Now()
			if isKilled {
				e.Kill()
			} else {
				check(t, e.Close(w.ctx))
			}
			e = w.open(w.config("a"))
			seal(e, chain.Bookmark{File: 1, Lines: 5, Digest: 2, Resumed: "follow app.log"})
			check(t, e.Close(w.ctx))

			v := must(rebuild.ConnectOn(testMachine{}, w.File(), w.Investigator()))(t)
			defer v.Close()
			audit := must(v.Audit(w.ctx, "a", ended.Add(-time.Hour), time.Time{}))(t)
			for _, report := range []*rebuild.Report{audit, w.window(ended.Add(-2*time.Minute), time.Time{})} {
				if !slices.ContainsFunc(report.Findings, func(f rebuild.Finding) bool { return f.Source == "follow app.log" }) {
					t.Errorf("the findings are %+v", report.Findings)
				}
			}
		})
	}
}
