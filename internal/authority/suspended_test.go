package authority

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestAJoinDoesNotPutASuspendedPurgeBackInForce(t *testing.T) {
	a, _ := withRevokedHosts(t)
	_, err := a.Purge(purgeOfWeb)
	must(t, err)
	restore := backUp(t, a)
	_, err = a.Hold(holdOnWeb)
	must(t, err)
	forgotten, err := a.Release(holdOnWeb.Name)
	must(t, err)
	restore()
	ours, err := a.Retain(100)
	must(t, err)

	reversed, err := trust.Join(forgotten, ours, trust.ShortDigest{})
	must(t, err)
	for _, joined := range []*trust.Cluster{join(t, a, forgotten), reversed} {
		if len(joined.Purges) != 1 || joined.Purges[0].FromEpoch != trust.Suspended {
			t.Errorf("the purges are %+v", joined.Purges)
		}
	}
}

// The servers may have erased from the first order's epoch on. With a later one they would call that hole a loss, and a rebuild would not know why it is there.
func TestAPurgeThatWasSuspendedCannotComeBackFromALaterEpoch(t *testing.T) {
	first, later := purgeOfWeb, purgeOfWeb
	first.FromEpoch, later.FromEpoch = 2, 5
	for name, suspend := range map[string]func(*testing.T, *Authority){
		"by a hold": func(t *testing.T, a *Authority) {
			_, err := a.Purge(first)
			must(t, err)
			_, err = a.Hold(holdOnWeb)
			must(t, err)
		},
		"by a join": func(t *testing.T, a *Authority) {
			ours, err := a.Cluster()
			must(t, err)
			theirs := ours.Successor()
			order, err := a.preparePurge(ours, first)
			must(t, err)
			theirs.Purges = append(theirs.Purges, order)
			must(t, theirs.Sign(a.key))
			_, err = a.Hold(holdOnWeb)
			must(t, err)
			join(t, a, theirs)
			must(t, a.ConfirmHolds())
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := withRevokedHosts(t)
			suspend(t, a)
			_, err := a.Release(holdOnWeb.Name)
			must(t, err)
			_, err = a.Purge(later)
			refused(t, err, "from epoch 2 on already")
		})
	}
}
