package setup

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestOnlyFourServersShowThatARegistrarWasNotRenewed(t *testing.T) {
	ended := &trust.Registrar{Name: "provisioning", Until: time.Unix(1e9, 0)}
	for refusals, want := range map[int]bool{0: false, 3: false, 4: true} {
		said := tally{cannotBegin: refusals}
		if got := said.showsEndOf(ended, new(trust.Cluster)); got != want {
			t.Errorf("with %d refusals, the registrar counts as ended: %v", refusals, got)
		}
	}
}
