package authority

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// fold revokes every host as if the file were nearly full.
func fold(t *testing.T, a *Authority) *trust.Cluster {
	records, err := a.Records()
	must(t, err)
	c, err := a.amend(func(c *trust.Cluster) error { return foldOrders(c, records) })
	must(t, err)
	return c
}

// The backup is from before the fold, and the restored authority answers a breach before it joins. It revokes no host.
func TestAJoinDoesNotBringFoldedOrdersBack(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	old := newLife(t, a, "web")
	_, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	must(t, err)
	restore := backUp(t, a)
	inForce := fold(t, a)
	current := newLife(t, a, "web")
	restore()

	stray, err := a.Hold(trust.Hold{Name: "case", Hosts: "*"})
	must(t, err)
	mirrored, err := trust.Join(inForce, stray, trust.ShortDigest{})
	must(t, err)
	for _, joined := range []*trust.Cluster{join(t, a, inForce), mirrored} {
		if err := current.InForce(joined, time.Now()); err != nil || len(joined.Revocations) != len(inForce.Revocations) {
			t.Errorf("the join has the orders %v, and the current life: %v", joined.Revocations, err)
		}
		refused(t, old.InForce(joined, time.Now()), "revoked")
	}
}

// Copies of one folder begin lives, revoke them, fold and join at random. Each step is held against every file that it replaces.
func TestNoFoldOrJoinBringsALifeBack(t *testing.T) {
	t.Parallel()
	hosts := []string{"db", "web"}
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		a := newAuthority(t, faultfs.New())
		backups := []func(){backUp(t, a)}
		var files, folds []*trust.Cluster
		var all, checked []*trust.Enrollment
		for range 50 {
			host := hosts[random.IntN(len(hosts))]
			var err error
			switch random.IntN(8) {
			case 0:
				must(t, a.ConfirmNothingMissed())
				e := newLife(t, a, host)
				if !mayTakeAReopenedNumber(t, a, e, all, folds) {
					checked = append(checked, e)
				}
				all = append(all, e)
			case 1, 2:
				_, err = a.RevokeHosts(HostRevocation{Hosts: []string{host}, Life: random.Uint32N(3), Forgotten: true})
			case 3:
				folds = append(folds, fold(t, a))
			case 4:
				backups[random.IntN(len(backups))]()
			case 5:
				_, err = a.Recall(all[:random.IntN(len(all)+1)]...)
			default:
				if len(files) > 0 {
					join(t, a, files[random.IntN(len(files))])
				}
			}
			must(t, err)
			c, err := a.Cluster()
			must(t, err)
			for _, old := range files {
				if c.Supersedes(old) {
					checkNothingComesBack(t, old, c, hosts, checked)
				}
			}
			if t.Failed() {
				t.Fatalf("that was with the seed %d", seed)
			}
			backups, files = append(backups, backUp(t, a)), append(files, c)
		}
	}
}

// After a fold only the register keeps a revoked life's number from being given to new keys. That is no life coming back.
func mayTakeAReopenedNumber(t *testing.T, a *Authority, e *trust.Enrollment, earlier []*trust.Enrollment, folds []*trust.Cluster) bool {
	c, err := a.Cluster()
	must(t, err)
	isAfterFold := slices.ContainsFunc(folds, func(fold *trust.Cluster) bool { return c.Includes(fold.Digest()) })
	isForgotten := func(other *trust.Enrollment) bool { return other.Host == e.Host && other.Life >= e.Life }
	return isAfterFold && slices.ContainsFunc(earlier, isForgotten)
}

func checkNothingComesBack(t *testing.T, old, c *trust.Cluster, hosts []string, lives []*trust.Enrollment) {
	for _, host := range hosts {
		if c.TimesRevoked(host) < old.TimesRevoked(host) {
			t.Errorf("version %d has fewer orders for %s than version %d", c.Version, host, old.Version)
		}
	}
	// A server takes nothing from a life whose orders it lacks.
	maySave := func(e *trust.Enrollment, c *trust.Cluster) bool {
		return !e.IsRevoked(c) && e.TimesRevoked == c.TimesRevoked(e.Host)
	}
	for _, e := range lives {
		if e.IsRevoked(old) && maySave(e, c) {
			t.Errorf("%s is revoked in version %d, and may save in version %d", e.LifeName(), old.Version, c.Version)
		}
		if since, isRevoked := c.RevokedSince(e.Host, e.Life, e); isRevoked && since <= old.Version && maySave(e, old) {
			t.Errorf("version %d takes %s for revoked since %d, and it may save in version %d", c.Version, e.LifeName(), since, old.Version)
		}
	}
}

// The life counts orders that a restore has lost, and was revoked by its number. The register has only the life after it.
func TestFoldingKeepsAnOrderForALifeThatTheRegisterHasSkipped(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	newLife(t, a, "web")
	restore := backUp(t, a)
	for range 2 {
		_, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
		must(t, err)
	}
	forgotten := newLife(t, a, "web")
	restore()
	must(t, a.ConfirmNothingMissed())
	_, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}, Life: forgotten.Life, Forgotten: true})
	must(t, err)
	newLife(t, a, "web")
	refused(t, forgotten.InForce(fold(t, a), time.Now()), "revoked")
}
