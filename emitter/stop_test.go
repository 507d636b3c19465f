package emitter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// R25. A host stops recording when Close is called, however long that then waits for the servers.
func TestAStopDuringAnOutageIsDatedWhenRecordingEnded(t *testing.T) {
	t.Parallel()
	// This is longer than a batch may claim to be older than the receipts that it carries.
	const outage = 13 * time.Second
	for name, checkpointIsSaved := range map[string]bool{"with the receipts in hand": true, "with the receipts still to come": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := up(t, "a")
			if !checkpointIsSaved {
				w.stop(6, 7, 8, 9)
			}
			e := w.open(w.config("a"))
			if checkpointIsSaved {
				check(t, e.WaitOpened(w.ctx))
				w.stop(6, 7, 8, 9)
			}
			h := e.Hosts()[0]
			want := entries("a", 2, 10)
			must(h.Append(want[0]))(t)

			closed := make(chan error)
			go func() { closed <- e.Close(w.ctx) }()
			eventually(t, "the host takes nothing more", func() bool { return h.SetPosition("source", nil) != nil })
			recordingHadEnded := time.Now()
			time.Sleep(outage)
			outageEnded := time.Now()
			w.start(6, 7, 8, 9)
			check(t, <-closed)
			if saved := h.Stats().Saved; saved != 1 {
				t.Errorf("Close gave no error, and %d entries are saved", saved)
			}

			e = w.open(w.config("a"))
			w.save(e.Hosts()[0], want[1])
			check(t, e.Close(w.ctx))
			findings := w.expect("a", rebuild.Intact, want).Findings
			coversTheOutage := func(f rebuild.Finding) bool {
				return f.Kind == rebuild.Stopped && f.Since.Before(recordingHadEnded) && f.Until.After(outageEnded)
			}
			if !slices.ContainsFunc(findings, coversTheOutage) {
				t.Errorf("no stop covers the time from %v to %v: %+v", recordingHadEnded, outageEnded, findings)
			}
			if checkpointIsSaved && len(findings) != 1 {
				t.Errorf("one stop gave the findings %+v", findings)
			}

			v := must(rebuild.Connect(w.File(), w.Investigator()))(t)
			defer v.Close()
			inside := rebuild.Request{Host: "a", Since: recordingHadEnded, Until: outageEnded}
			report := must(v.Rebuild(w.ctx, inside, func(rebuild.Entry) error { return nil }))(t)
			if report.Verdict != rebuild.Open {
				t.Errorf("a window that ends in the stop is %s", report.Verdict)
			}
		})
	}
}
