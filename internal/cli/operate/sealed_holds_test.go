package operate

import (
	"errors"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Promise 75. The file sealed-holds was copied before the public hold was signed, so its release awaits nothing.
func TestNoReleaseIsSentBeforeSevenServersHaveAFileWithAHold(t *testing.T) {
	holds := expiry.SealedHolds{{ID: [16]byte{1}}, {ID: [16]byte{2}, IsReleased: true}}
	given := &trust.Cluster{Holds: []trust.Hold{{Name: "case", Hosts: "web"}}}
	for away, want := range map[int]int{3: 2, 4: 1} {
		answers := make([]answer, disperse.Servers)
		for server := range away {
			answers[server].err = errors.New("no answer")
		}
		if sent := withoutEarlyReleases(holds, given, answers); len(sent) != want {
			t.Errorf("with %d servers away, %d of the sealed holds are sent", away, len(sent))
		}
	}
}
