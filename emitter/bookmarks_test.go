package emitter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R38. Many logs have been quiet for minutes when the emitter ends, and the next start finds other text in some.
func TestAnAuditAndAShortWindowFindALogThatWasRewritten(t *testing.T) {
	for name, isKilled := range map[string]bool{"stopped": false, "killed": true} {
		runOnFakeClock(t, name, func(t *testing.T) {
			w := up(t, "a")
			const files, rewrittenEvery = 3000, 250
			seal := func(e *emitter.Emitter, every int, digest uint64, resumed string) {
				for n := 0; n < files; n += every {
					mark := chain.Bookmark{File: uint64(n), Lines: 5, Digest: digest, Resumed: resumed}
					at := &batching.Move{Source: spool.Source{Name: fmt.Sprintf("%04d", n), Position: []byte{1}}, Bookmark: mark}
					eventually(t, "the position has room", func() bool { return (*batching.Host)(e.Hosts()[0]).Move(at, 0) == nil })
				}
				w.save(e.Hosts()[0], nil)
			}
			e := w.open(w.config("a"))
			seal(e, 1, 1, "")
			time.Sleep(4 * time.Minute)
			ended := time.Now()
			if isKilled {
				e.Kill()
			} else {
				check(t, e.Close(w.ctx))
			}
			e = w.open(w.config("a"))
			seal(e, rewrittenEvery, 2, "follow app.log")
			check(t, e.Close(w.ctx))

			v := must(rebuild.ConnectOn(testMachine{}, w.File(), w.Investigator()))(t)
			defer v.Close()
			audit := must(v.Audit(w.ctx, "a", ended.Add(-time.Hour), time.Time{}))(t)
			withoutAPeriod := must(v.Audit(w.ctx, "a", time.Time{}, time.Time{}))(t)
			ofHosts := must(v.LookBack(w.ctx, "a", ended.Add(-time.Hour)))(t)
			for _, report := range []*rebuild.Report{audit, withoutAPeriod, ofHosts, w.window(ended.Add(-2*time.Minute), time.Time{})} {
				found := slices.DeleteFunc(report.Findings, func(f rebuild.Finding) bool { return f.Source != "follow app.log" })
				if len(found) != files/rewrittenEvery {
					t.Errorf("%d of %d logs are found", len(found), files/rewrittenEvery)
				}
			}
		})
	}
}

// Promises 24 and 80. A rotated file is at rest during one run, so the epochs just before the last start have no bookmark of it.
func TestAWindowThatCannotCompareALogSaysSo(t *testing.T) {
	runOnFakeClock(t, "rewritten", func(t *testing.T) {
		w := up(t, "a")
		run := func(marks ...chain.Bookmark) {
			e := w.open(w.config("a"))
			for _, mark := range marks {
				at := &batching.Move{Source: spool.Source{Name: "log", Position: []byte{1}}, Bookmark: mark}
				check(t, (*batching.Host)(e.Hosts()[0]).Move(at, 0))
			}
			w.save(e.Hosts()[0], nil)
			time.Sleep(90 * time.Second)
			check(t, e.Close(w.ctx))
		}
		began := time.Now()
		run(chain.Bookmark{File: 1, Lines: 5, Digest: 1})
		run()
		stopped := time.Now()
		run(chain.Bookmark{File: 1, Lines: 5, Digest: 2, Resumed: "follow app.log"})

		for since, want := range map[time.Time]rebuild.Cause{began: "", stopped: "unchecked"} {
			found := slices.DeleteFunc(w.window(since, time.Time{}).Findings, func(f rebuild.Finding) bool { return f.Source != "follow app.log" })
			if len(found) != 1 || found[0].Trouble != rebuild.SourceCut || found[0].Cause != want {
				t.Errorf("from %v on, the findings are %+v", since.Sub(began), found)
			}
		}
	})
}
