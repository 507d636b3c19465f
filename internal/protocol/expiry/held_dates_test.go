package expiry_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// With fewer than seven consents for the hold's start, the life may have begun after the hold.
func TestConsentsAloneDateACutBeforeAHoldThatHasEnded(t *testing.T) {
	w := fixture.New()
	w.Cluster.Holds = []trust.Hold{{Name: "case", Hosts: "*", Since: ago(97), Until: ago(95)}}
	if err := w.Cluster.Sign(w.Authority); err != nil {
		t.Fatal(err)
	}
	answers := answersOf(w, 7, consentAt(2))
	for server := range 7 {
		if cut := planOf(t, w, answers).Cuts[0]; !cut.Date.Equal(date) {
			t.Errorf("%d consents date the cut %v", server, cut.Date)
		}
		earlier := answerOf(w, server, consentAt(2))
		earlier.Date = ago(97)
		earlier.Sign(w.Cluster.ID(), w.Servers[server].Link())
		answers.Signed = append(answers.Signed, earlier)
	}
	if plan := planOf(t, w, answers); !plan.Cuts[0].Date.Before(ago(97)) || plan.Faults != (expiry.Faults{}) {
		t.Errorf("the cut is dated %v, with the faults %v", plan.Cuts[0].Date, plan.Faults)
	}
}
