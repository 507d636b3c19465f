package authority

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var cutDate = time.Date(2026, 10, 1, 0, 0, 0, 0, time.UTC)

func planFor(cluster *trust.Cluster, date time.Time) *expiry.Plan {
	cut := trust.Cut{Host: "web", Life: 1, Date: date, Epoch: 5, FirstSeq: 50}
	return &expiry.Plan{Cluster: cluster, Date: date, Cuts: []trust.Cut{cut}}
}

func TestAHoldThatComesWhileThePlanIsReadStopsTheSigning(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	before, err := a.Cluster()
	must(t, err)
	_, err = a.Hold(trust.Hold{Name: "case", Hosts: "web"})
	must(t, err)
	_, err = a.SignCuts(planFor(before, cutDate), time.Now())
	refused(t, err, "the cluster file has changed")
}

func TestNoCrashForgetsTheDateOfSignedCuts(t *testing.T) {
	sign := func(a *Authority, date time.Time) error {
		cluster, err := a.Cluster()
		if err == nil {
			_, err = a.SignCuts(planFor(cluster, date), time.Now())
		}
		return err
	}
	eachCrash(t, func(a *Authority) error { return sign(a, cutDate) }, func(a *Authority) {
		must(t, sign(a, cutDate.AddDate(0, 0, -7)))
		latest, err := a.LatestCutDate()
		if err != nil || !latest.Equal(cutDate) {
			t.Fatalf("the latest date is %v (%v)", latest, err)
		}
	})
}

func TestAQuietHoldThatComesWhileThePlanIsReadStopsTheSigning(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	cluster, err := a.Cluster()
	must(t, err)
	must(t, a.HoldQuietly(trust.Hold{Name: "case", Hosts: "web"}))
	_, err = a.SignCuts(planFor(cluster, cutDate), time.Now())
	refused(t, err, "a quiet hold was placed meanwhile")
}

func TestOnlySightingsThatNoCutNeedsAreForgotten(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	for weeks := range 20 {
		must(t, a.writeSighting(&expiry.Sighting{Taken: cutDate.AddDate(0, 0, 7*(10-weeks))}))
	}
	oldestAfterSigning := func() time.Time {
		cluster, err := a.Cluster()
		must(t, err)
		_, err = a.SignCuts(planFor(cluster, cutDate), time.Now())
		must(t, err)
		times, err := a.sightingTimes()
		must(t, err)
		return times[0]
	}

	_, err := a.Hold(trust.Hold{Name: "case", Hosts: "db"})
	must(t, err)
	if oldest := oldestAfterSigning(); !oldest.Equal(expiry.Undated) {
		t.Errorf("under a hold, the oldest is of %v", oldest)
	}
	_, err = a.Release("case")
	must(t, err)
	if oldest := oldestAfterSigning(); !oldest.Equal(cutDate.AddDate(0, 0, -35)) {
		t.Errorf("the oldest is of %v", oldest)
	}
}
