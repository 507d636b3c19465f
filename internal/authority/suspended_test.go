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
