package seal

import (
	"crypto/ed25519"
	"crypto/rand"
	"testing"
)

func TestSignAgreesWithTheStandardLibrary(t *testing.T) {
	for size := range 300 {
		_, key, _ := ed25519.GenerateKey(nil)
		message := make([]byte, size)
		rand.Read(message)
		if got, want := Sign(key, message), ed25519.Sign(key, message); got != [64]byte(want) {
			t.Fatalf("key %x signs %x as %x, want %x", key, message, got, want)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	_, key, _ := ed25519.GenerateKey(nil)
	message := make([]byte, 32)
	b.ReportAllocs()
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			Erasing(func() { ed25519.Sign(key, message) })
		}
	})
	b.Run("on the stack", func(b *testing.B) {
		for b.Loop() {
			Erasing(func() { Sign(key, message) })
		}
	})
}
