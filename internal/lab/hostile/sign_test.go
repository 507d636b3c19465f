package hostile

import (
	"crypto/ed25519"
	"testing"
)

// A forgery that failed at its own signature would not test the checks behind it.
func TestForgersSignaturesAreValid(t *testing.T) {
	for _, message := range []string{"", "a fingerprint"} {
		if s := forgersSignature([]byte(message)); !ed25519.Verify(forgersPoint, []byte(message), s[:]) {
			t.Errorf("the signature of %q does not pass", message)
		}
	}
}
