package search

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestASecondStopJustAfterTheFirstCarriesItsBacklogOn(t *testing.T) {
	stop := func(since, until time.Duration) rebuild.Report {
		return rebuild.Report{
			Findings: []rebuild.Finding{{Kind: rebuild.Stopped, Since: began.Add(since), Until: began.Add(until)}},
			Inputs:   []rebuild.Input{{Name: "follow /var/log/auth.log"}},
		}
	}
	late := entryAt(1, time.Hour+time.Second, "logged during a stop")
	late.Source = "follow /var/log/auth.log"
	o := order{Since: began, Until: began.Add(30 * time.Second)}
	for ranFor, hits := range map[time.Duration]uint64{time.Second: 1, 5 * time.Minute: 0} {
		answers := []answer{{report: stop(0, time.Minute)}, {report: stop(time.Minute+ranFor, time.Hour)}, {entries: []rebuild.Entry{late}}}
		if got := play(t, t.TempDir(), o, script{answers: answers}).Report; got.Hits != hits || got.Verdict != rebuild.Intact {
			t.Errorf("with %v between the stops, the search is %s with %d hits", ranFor, got.Verdict, got.Hits)
		}
	}
}
