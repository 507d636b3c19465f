package expiry_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestConsentsAloneDateACutBeforeAHoldThatHasEnded(t *testing.T) {
	w := fixture.New()
	w.Cluster.Holds = []trust.Hold{{Name: "case", Hosts: "*", Since: ago(97), Until: ago(95)}}
	if err := w.Cluster.Sign(w.Authority); err != nil {
		t.Fatal(err)
	}
	cut := planOf(t, w, answersOf(w, 7, consentAt(2))).Cuts[0]
	knownbug.Expect(t, "a consent does not say which hold has stopped it", func(t testing.TB) {
		if !cut.Date.Before(ago(97)) {
			t.Errorf("the cut is dated %v", cut.Date)
		}
	})
}
