//go:build !race

package seal

import "testing"

// P4. What is on the heap outlasts Erasing, and this key leads to all ticket keys of its epoch.
// The race detector moves the key there, but no released build has that.
func TestTheEphemeralKeyIsNeverOnTheHeap(t *testing.T) {
	if allocations := testing.AllocsPerRun(20, func() { exchange(&x25519Base) }); allocations > 0 {
		t.Errorf("an exchange puts %v values on the heap", allocations)
	}
}
