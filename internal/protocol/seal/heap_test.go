//go:build !race

package seal

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// P4. What is on the heap outlasts Erasing, and this key leads to all ticket keys of its epoch.
// The race detector moves the key there, but no released build has that.
func TestTheEphemeralKeyIsNeverOnTheHeap(t *testing.T) {
	if allocations := testing.AllocsPerRun(20, func() { exchange(&x25519Base) }); allocations > 0 {
		t.Errorf("an exchange puts %v values on the heap", allocations)
	}
}

func TestTheEpochSecretIsNeverOnTheHeap(t *testing.T) {
	for _, context := range [][]byte{make([]byte, 60), make([]byte, 100)} {
		derive := func() {
			secret, _ := disperse.NewSecret()
			Ratchets(secret[:], context)
		}
		if allocations := testing.AllocsPerRun(20, derive); allocations > 0 {
			t.Errorf("making a secret and its ratchets puts %v values on the heap", allocations)
		}
	}
}
