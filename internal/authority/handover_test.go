package authority

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Promise 75. The release is signed before the hold that takes its place.
func TestTheReleaseOfAQuietHoldAwaitsALaterHoldOnItsHosts(t *testing.T) {
	a, before := withRevokedHosts(t)
	holdQuietly(t, a, holdOnWeb)
	_, err := a.Release(holdOnWeb.Name)
	must(t, err)
	first, err := a.SealedHolds()
	must(t, err)
	if first[0].AwaitsLaterFile(before) {
		t.Error("the release awaits a file before there is any hold")
	}

	other, err := a.Hold(trust.Hold{Name: "other", Hosts: "db"})
	must(t, err)
	second, err := a.SealedHolds()
	must(t, err)

	holding, err := a.Hold(holdOnWeb)
	must(t, err)
	holds, err := a.SealedHolds()
	must(t, err)
	if len(holds) != 1 || !holds[0].AwaitsLaterFile(before) || !holds[0].AwaitsLaterFile(other) || holds[0].AwaitsLaterFile(holding) ||
		!first.Lacks(holds[0]) || !second.Lacks(holds[0]) {
		t.Errorf("the sealed holds are %+v", holds[0])
	}
}

// R33. The servers know the hosts of a public hold, so which releases it changes must not depend on theirs.
func TestAPublicHoldTiesEveryRelease(t *testing.T) {
	a, before := withRevokedHosts(t)
	for _, host := range []string{"web", "db"} {
		holdQuietly(t, a, trust.Hold{Name: host, Hosts: host})
		_, err := a.Release(host)
		must(t, err)
	}
	earlier, err := a.SealedHolds()
	must(t, err)
	holding, err := a.Hold(trust.Hold{Name: "public", Hosts: "web"})
	must(t, err)
	releases, err := a.SealedHolds()
	if err != nil || len(releases) != 2 {
		t.Fatalf("there are %d sealed holds: %v", len(releases), err)
	}
	for _, release := range releases {
		if !earlier.Lacks(release) || !release.AwaitsLaterFile(before) || release.AwaitsLaterFile(holding) {
			t.Errorf("the release %x shows that its hold did not cover web", release.ID)
		}
	}
}

// Promises 48 and 50. No server will take that release, so the authority must know the hold again, or it signs no cut that passes it.
func TestAReleaseIsGivenUpWithItsBranch(t *testing.T) {
	for _, step := range []string{"join", "expiry"} {
		t.Run(step, func(t *testing.T) {
			a, _ := withRevokedHosts(t)
			holdQuietly(t, a, holdOnWeb)
			inForce, err := a.Hold(trust.Hold{Name: "other", Hosts: "db"})
			must(t, err)
			onServers, err := a.SealedHolds()
			must(t, err)
			_, err = a.Retain(100)
			must(t, err)
			_, err = a.Release(holdOnWeb.Name)
			must(t, err)
			must(t, durable.WriteFile(a.fs, a.ClusterPath(), inForce.Marshal()))

			if step == "join" {
				_, err = a.TakeIn([]*trust.Cluster{inForce}, trust.ShortDigest{}, nil)
				must(t, err)
				if holds, err := a.SealedHolds(); len(holds) > 0 || err != nil {
					t.Errorf("after the join there are %d sealed holds to publish: %v", len(holds), err)
				}
			}
			forgotten, err := a.RecallSealedHolds(onServers)
			must(t, err)
			if len(forgotten) != 1 {
				t.Errorf("the authority gets back the holds %v", forgotten)
			}
		})
	}
}

// R33. The servers know whose hosts each version has released, so what a sealed hold precedes must not depend on its hosts.
func TestASealedHoldPrecedesEveryRelease(t *testing.T) {
	a, _ := withRevokedHosts(t)
	holdQuietly(t, a, trust.Hold{Name: "earlier", Hosts: "web"})
	var versions []uint32
	for _, host := range []string{"web", "db"} {
		_, err := a.Hold(trust.Hold{Name: "old", Hosts: host})
		must(t, err)
		c, err := a.Release("old")
		must(t, err)
		versions = append(versions, c.Version)
	}
	holdQuietly(t, a, trust.Hold{Name: "later", Hosts: "web"})
	opened, err := a.openSealed()
	if err != nil || len(opened) != 2 {
		t.Fatalf("there are %d sealed holds: %v", len(opened), err)
	}
	for _, hold := range opened {
		for _, version := range versions {
			if !hold.sealed.PrecedesAny(version-1, version) {
				t.Errorf("the hold %s shows that it covers no host of version %d", hold.terms.Name, version)
			}
		}
	}
}
