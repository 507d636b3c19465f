package trust_test

import (
	"bytes"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestAgreementIsSwitchedOnOnce(t *testing.T) {
	w := fixture.NewWith(false)
	sign := func(c *trust.Cluster) *trust.Cluster {
		t.Helper()
		if err := c.Sign(w.Authority); err != nil {
			t.Fatal(err)
		}
		parsed, err := trust.ParseCluster(c.Marshal())
		if err != nil {
			t.Fatal(err)
		}
		return parsed
	}
	before := w.Cluster
	if bytes.Contains(before.Marshal(), []byte("agreement")) {
		t.Error("a file without the switch has a field that earlier releases refuse")
	}
	w.SwitchToAgreement()
	switched := w.Cluster
	if !switched.Supersedes(before) || !sign(switched.Successor()).Agreement {
		t.Error("the switch is not taken, or does not last")
	}

	if before.Includes(sign(switched.Successor()).KeysDigest()) {
		t.Error("a host from which the switch is hidden would go on counting receipts")
	}

	undone := switched.Successor()
	undone.Agreement = false
	if sign(undone).Supersedes(switched) {
		t.Error("a later file switches agreement off")
	}

	restored := before.Successor()
	restored.RetentionDays++
	restored = sign(restored)
	if !(trust.Known{Own: restored}).With(switched).Agreement() {
		t.Error("a server on a restored authority's branch ignores the switch")
	}
	for _, pair := range [][2]*trust.Cluster{{restored, switched}, {switched, restored}} {
		joined, err := trust.Join(pair[0], pair[1], switched.Digest().Short())
		if err != nil {
			t.Fatal(err)
		}
		if !sign(joined).Supersedes(switched) || !joined.Agreement {
			t.Error("a join loses the switch")
		}
	}
}
