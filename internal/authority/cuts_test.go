package authority

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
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
	holdQuietly(t, a, trust.Hold{Name: "case", Hosts: "web"})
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
	if oldest := oldestAfterSigning(); !oldest.Equal(cutDate.AddDate(0, 0, -63)) {
		t.Errorf("under a hold, the oldest is of %v", oldest)
	}
	_, err = a.Release("case")
	must(t, err)
	if oldest := oldestAfterSigning(); !oldest.Equal(cutDate.AddDate(0, 0, -35)) {
		t.Errorf("the oldest is of %v", oldest)
	}
}

// The error for a damaged sighting says to remove it. A cluster that began with sightings must not then pass for an older one.
func TestLosingAllSightingsOnlyPutsOffACut(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	names, err := a.fs.List(a.sightingsPath())
	must(t, err)
	for _, name := range names {
		must(t, a.fs.Remove(filepath.Join(a.sightingsPath(), name)))
	}
	if hasBegun, err := a.HasBegunSightings(); !hasBegun || err != nil {
		t.Errorf("it would now go by the servers' dates (%v)", err)
	}
}

// A branch that the authority has forgotten purges a host, on which it has since placed a quiet hold.
func TestAJoinTakesInNoPurgeOfWhatIsQuietlyHeld(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	newLife(t, a, "web")
	_, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	must(t, err)
	restore := backUp(t, a)
	stray, err := a.Purge(trust.Purge{Host: "web", Life: 1, FromEpoch: 1, Ordered: cutDate})
	must(t, err)
	restore()

	hold := trust.Hold{Name: "case", Hosts: "web"}
	holdQuietly(t, a, hold)
	_, err = a.TakeIn([]*trust.Cluster{stray}, trust.ShortDigest{}, func([]Joining) error { return nil })
	refused(t, err, "without --quiet")

	_, err = a.Hold(hold)
	must(t, err)
	if purges := join(t, a, stray).Purges; len(purges) != 1 || purges[0].FromEpoch != trust.Suspended {
		t.Errorf("the join has the purges %+v", purges)
	}
}

func holdQuietly(t *testing.T, a *Authority, h trust.Hold) *expiry.SealedHold {
	t.Helper()
	sealed, err := a.HoldQuietly(h, time.Now())
	must(t, err)
	return sealed
}

// Promise 46.
func TestASealedHoldContestsEveryEarlierCut(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	if sealed := holdQuietly(t, a, trust.Hold{Name: "first", Hosts: "none"}); !sealed.CutsUpTo.IsZero() {
		t.Errorf("no cuts were signed, and it contests those up to %v", sealed.CutsUpTo)
	}
	first, err := a.Cluster()
	must(t, err)
	restore := backUp(t, a)
	_, err = a.SignCuts(planFor(first, cutDate), time.Now())
	must(t, err)
	hold := func(when string) {
		t.Helper()
		sealed := holdQuietly(t, a, trust.Hold{Name: "second", Hosts: "none"})
		c, err := a.Cluster()
		must(t, err)
		if c.Digest() != first.Digest() || !(expiry.SealedHolds{sealed}).Contest(cutDate) {
			t.Errorf("%s, there is version %d, and cuts are contested up to %v", when, c.Version, sealed.CutsUpTo)
		}
	}
	hold("at first")
	_, err = a.SignCuts(planFor(first, cutDate), time.Now())
	refused(t, err, "ask again")
	_, err = a.SignCuts(planFor(first, cutDate.Add(time.Second)), time.Now())
	must(t, err)

	restore()
	a.fs.Remove(filepath.Join(a.dir, SigningsFile))
	hold("after a restore that forgets the cuts")
	join(t, a, first)
	must(t, a.ConfirmHolds())
	hold("once that restore is complete")
}

func TestAVersionIsSignedOnlyIfThereMayBeCutsToOutdate(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	if c, err := a.OutdateCuts(); c != nil || err != nil {
		t.Fatalf("no cuts were signed, and there is a file to publish (%v)", err)
	}
	first, err := a.Cluster()
	must(t, err)
	backup := readFolder(t, a)
	_, err = a.SignCuts(planFor(first, cutDate), time.Now())
	must(t, err)
	outdate := func(when string) {
		t.Helper()
		c, err := a.OutdateCuts()
		must(t, err)
		if c == nil || c.Version != first.Version+1 {
			t.Errorf("%s, the file to publish is not the one after that of the cuts", when)
		}
	}
	outdate("at first")
	outdate("the second time")

	must(t, a.fs.Remove(filepath.Join(a.dir, SigningsFile)))
	name := filepath.Join(a.dir, ClusterFile)
	must(t, durable.WriteFile(a.fs, name, backup[name]))
	outdate("after a restore that forgets the cuts")
}
