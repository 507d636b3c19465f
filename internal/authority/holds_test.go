package authority

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var (
	holdOnWeb  = trust.Hold{Name: "case", Hosts: "web"}
	purgeOfWeb = trust.Purge{Host: "web", Life: 1, FromEpoch: 1, Ordered: cutDate}
	purgeOfDB  = trust.Purge{Host: "db", Life: 1, FromEpoch: 1, Ordered: cutDate}
)

// withRevokedHosts returns an authority that has enrolled and revoked web and db.
func withRevokedHosts(t *testing.T) (*Authority, *trust.Cluster) {
	a := newAuthority(t, faultfs.New())
	lives(t, a, hostRequest("web"), hostRequest("db"))
	c, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web", "db"}})
	must(t, err)
	return a, c
}

func checkDeletesNothing(t *testing.T, a *Authority) {
	t.Helper()
	c, err := a.Cluster()
	must(t, err)
	_, err = a.SignCuts(planFor(c, cutDate), time.Now())
	refused(t, err, "may have forgotten a quiet hold")
	_, err = a.Purge(purgeOfWeb)
	refused(t, err, "may have forgotten a quiet hold")
}

func TestARestoredAuthorityDeletesNothingUntilItsHoldsAreConfirmed(t *testing.T) {
	restores := map[string][]string{
		"the whole folder":           {ClusterFile, RegisterFile, StandingFile},
		"only the files that differ": {StandingFile},
		"the holds alone are lost":   nil,
	}
	for name, putBack := range restores {
		t.Run(name, func(t *testing.T) {
			a, inForce := withRevokedHosts(t)
			backup := readFolder(t, a)
			holdQuietly(t, a, holdOnWeb)
			must(t, a.fs.Remove(a.SealedHoldsPath())) // or it would not forget the hold at all
			must(t, a.fs.Remove(filepath.Join(a.dir, HoldsFile)))
			for _, name := range putBack {
				path := filepath.Join(a.dir, name)
				must(t, durable.WriteFile(a.fs, path, backup[path]))
			}

			checkDeletesNothing(t, a)
			refused(t, a.ConfirmHolds(), "shardwitness join")
			join(t, a, inForce)
			_, err := a.Recall()
			must(t, err)
			must(t, a.ConfirmNothingMissed())
			checkDeletesNothing(t, a)

			holdQuietly(t, a, holdOnWeb)
			must(t, a.ConfirmHolds())
			_, err = a.Purge(purgeOfWeb)
			refused(t, err, "the legal hold case covers web")
			_, err = a.Purge(purgeOfDB)
			must(t, err)
		})
	}
}

func TestAForgottenFileShowsThatAHoldMayBeForgottenToo(t *testing.T) {
	a, _ := withRevokedHosts(t)
	restore := backUp(t, a)
	forgotten, err := a.Retain(100)
	must(t, err)
	restore()
	must(t, a.ConfirmNothingMissed()) // as after an image of the whole disk was put back

	join(t, a, forgotten)
	checkDeletesNothing(t, a)
}

// Promises 46 and 50.
func TestAnAuthorityWhoseWholeDiskIsPutBackPurgesNothingUnderAQuietHold(t *testing.T) {
	a, _ := withRevokedHosts(t)
	disk := a.fs.(*faultfs.FS)
	image := disk.Kill()
	a.fs = disk.Kill()
	onServers := expiry.SealedHolds{holdQuietly(t, a, holdOnWeb)}
	_, err := a.Purge(purgeOfWeb)
	refused(t, err, "the legal hold case covers web")

	a.fs = image
	_, err = a.Purge(purgeOfWeb)
	must(t, err)
	c, err := a.Purge(purgeOfDB)
	must(t, err)
	cuts, err := a.SignCuts(planFor(c, cutDate), time.Now())
	must(t, err)
	expectStopped := func(when string) {
		if onServers.Suspend(c.Purges)[0].FromEpoch != trust.Suspended || !onServers.ContestCut(&cuts[0]) {
			t.Errorf("%s, the servers purge or cut the held host", when)
		}
	}
	expectStopped("while the hold is forgotten")

	_, err = a.RecallSealedHolds(onServers)
	must(t, err)
	must(t, a.NoteSpared(&expiry.Plan{Date: cutDate}, time.Now()))
	onServers, err = a.SealedHolds()
	must(t, err)
	expectStopped("after the next expiry")
	if onServers.Suspend(c.Purges)[1] != c.Purges[1] || slices.ContainsFunc(c.Purges, onServers.PredatePurge) {
		t.Error("the next expiry has not settled which purges the hold covers")
	}
}

func TestAQuietHoldLetsPassWhatIsSignedForOtherHosts(t *testing.T) {
	for _, isOfAnEarlierRelease := range []bool{false, true} {
		a, c := withRevokedHosts(t)
		sealed := holdQuietly(t, a, trust.Hold{Name: "case", Hosts: "other"})
		cuts, err := a.SignCuts(planFor(c, cutDate), time.Now())
		must(t, err)
		if isOfAnEarlierRelease {
			sealed.StopsOthers = false
			sealed.Sign(c, a.key)
			must(t, durable.WriteFile(a.fs, a.SealedHoldsPath(), expiry.SealedHolds{sealed}.Marshal()))
		}
		c, err = a.Purge(purgeOfDB)
		must(t, err)
		holds, err := a.SealedHolds()
		must(t, err)
		if !holds[0].StopsOthers || holds.ContestCut(&cuts[0]) || !slices.Equal(holds.Suspend(c.Purges), c.Purges) {
			t.Errorf("the hold is %+v", holds[0])
		}
	}
}

// Promise 50. The week's answers bring the servers' sealed holds.
func TestAnAuthorityWhoseWholeDiskIsPutBackGetsAQuietHoldFromTheServers(t *testing.T) {
	a, _ := withRevokedHosts(t)
	disk := a.fs.(*faultfs.FS)
	image := disk.Kill()
	a.fs = disk.Kill()
	onServers := expiry.SealedHolds{holdQuietly(t, a, holdOnWeb)}
	if bytes.Contains(onServers.Marshal(), []byte(`"`+holdOnWeb.Hosts)) {
		t.Error("the sealed hold shows its hosts")
	}

	a.fs = image
	forgotten, err := a.RecallSealedHolds(onServers)
	if err != nil || len(forgotten) != 1 || forgotten[0] != holdOnWeb {
		t.Fatalf("it recalls %+v (%v)", forgotten, err)
	}
	c, err := a.Cluster()
	must(t, err)
	_, err = a.SignCuts(planFor(c, cutDate), time.Now())
	refused(t, err, "quiet hold")
	_, err = a.Purge(purgeOfWeb)
	refused(t, err, "the legal hold case covers web")

	// Servers that have yet to hear of the release do not bring the hold back.
	_, err = a.Release(holdOnWeb.Name)
	must(t, err)
	_, err = a.RecallSealedHolds(onServers)
	must(t, err)
	_, err = a.Purge(purgeOfWeb)
	must(t, err)
}

func TestTheNextExpirySealsAQuietHoldOfAnEarlierRelease(t *testing.T) {
	a, _ := withRevokedHosts(t)
	hold := trust.Hold{Name: "case", Hosts: "web", Since: time.Date(2020, 1, 2, 3, 4, 5, 0, time.FixedZone("", 3600))}
	holdQuietly(t, a, hold)
	must(t, a.fs.Remove(a.SealedHoldsPath()))
	plan := &expiry.Plan{Date: cutDate, Spared: []trust.Cut{{Host: "web", Enrollment: trust.Digest{1}}}}
	for range 2 {
		must(t, a.NoteSpared(plan, time.Now()))
	}
	sealed, err := a.SealedHolds()
	must(t, err)
	if len(sealed) != 1 || !sealed.Spare(trust.Digest{1}) || sealed.Spare(trust.Digest{2}) || sealed.Contest(cutDate) {
		t.Errorf("the sealed holds are %+v", sealed)
	}
}

// Promise 120.
func TestAFloodCanBePurgedHoweverManyCameBefore(t *testing.T) {
	const before = 4096
	a, _ := withRevokedHosts(t)
	_, err := a.amend(func(next *trust.Cluster) error {
		for i := range before {
			order := purgeOfDB
			order.Enrollment = trust.Digest{1, byte(i), byte(i >> 8)}
			next.Purges = append(next.Purges, order)
		}
		return nil
	})
	must(t, err)
	_, err = a.Purge(purgeOfWeb)
	must(t, err)
	c, err := a.Cluster()
	if err != nil || len(c.Purges) != before+1 {
		t.Fatalf("the file does not read back with all its purges (%v)", err)
	}
}

func TestAHoldSuspendsThePurgesOfItsHosts(t *testing.T) {
	a, _ := withRevokedHosts(t)
	for _, order := range []trust.Purge{purgeOfWeb, purgeOfDB} {
		_, err := a.Purge(order)
		must(t, err)
	}
	held, err := a.Hold(holdOnWeb)
	must(t, err)
	if held.Purges[0].FromEpoch != trust.Suspended || held.Purges[1].FromEpoch != 1 {
		t.Errorf("under the hold, the purges are %+v", held.Purges)
	}

	_, err = a.Release(holdOnWeb.Name)
	must(t, err)
	again, err := a.Purge(purgeOfWeb)
	must(t, err)
	if again.Purges[0].FromEpoch != 1 {
		t.Errorf("ordered again, the purge is %+v", again.Purges[0])
	}
}

// An order is given and taken back. The authority is restored, and gives it again.
func TestAJoinKeepsAHoldAndARetentionThatWereOrderedAgain(t *testing.T) {
	for _, isOrderInBackup := range []bool{false, true} {
		a := newAuthority(t, faultfs.New())
		order := func() {
			_, err := a.Hold(holdOnWeb)
			must(t, err)
			_, err = a.Retain(365)
			must(t, err)
		}
		restore := backUp(t, a)
		order()
		if isOrderInBackup {
			restore = backUp(t, a)
		}
		_, err := a.Release(holdOnWeb.Name)
		must(t, err)
		inForce, err := a.Retain(7)
		must(t, err)
		restore()

		order()
		if joined := join(t, a, inForce); len(joined.Holds) != 1 || joined.RetentionDays != 365 {
			t.Errorf("the join has the holds %v, and a retention of %d days", joined.Holds, joined.RetentionDays)
		}
	}
}

// An authority that had forgotten the hold would sign the same cluster file, so only the release may end the suspension.
func TestAPurgeThatIsOrderedAgainWaitsOnlyForTheRelease(t *testing.T) {
	a, _ := withRevokedHosts(t)
	first, err := a.Purge(purgeOfWeb)
	must(t, err)
	sealed, err := a.HoldQuietly(holdOnWeb, purgeOfWeb.Ordered.Add(-time.Hour)) // the clock was set back
	must(t, err)
	_, err = a.Release(holdOnWeb.Name)
	must(t, err)
	second, err := a.Purge(purgeOfWeb)
	must(t, err)

	onServers := expiry.SealedHolds{sealed}
	if onServers.Suspend(first.Purges)[0].FromEpoch != trust.Suspended {
		t.Error("the hold does not suspend the order from before it")
	}
	if onServers.Suspend(second.Purges)[0].FromEpoch != trust.Suspended || !onServers.PredatePurge(second.Purges[0]) {
		t.Error("without the release, the second order is obeyed, or waits unnoticed")
	}
	onServers, err = a.SealedHolds()
	must(t, err)
	if onServers.Suspend(second.Purges)[0].FromEpoch != purgeOfWeb.FromEpoch {
		t.Error("the hold suspends the order from after its release")
	}
	if onServers.With(holdQuietly(t, a, holdOnWeb)).Suspend(second.Purges)[0].FromEpoch != trust.Suspended {
		t.Error("a new hold does not suspend that order")
	}
}
