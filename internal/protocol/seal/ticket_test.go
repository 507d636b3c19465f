package seal

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const ticketIndexes = 8194

// ticketPath follows docs/formats/records.md. It returns all values from the secret to an index's key.
func ticketPath(secret TicketSecret, index uint32) [][32]byte {
	path := [][32]byte{secret}
	hashWith := func(prefix byte) {
		last := path[len(path)-1]
		path = append(path, sha256.Sum256(append([]byte{prefix}, last[:]...)))
	}
	for _, digit := range fmt.Sprintf("%04d", index) {
		for range digit - '0' {
			hashWith(0x16)
		}
		hashWith(0x17)
	}
	return path
}

func TestATicketKeyIsTheSameHoweverItIsReached(t *testing.T) {
	secret := TicketSecret{1}
	random := rand.New(rand.NewPCG(1, 1))
	stepping := secret.Ratchet(0)
	for index := range uint32(ticketIndexes) {
		path := ticketPath(secret, index)
		wanted := TicketKey(path[len(path)-1])
		direct := secret.Ratchet(index)
		stepping.Advance(index)
		jumping := secret.Ratchet(random.Uint32N(index + 1))
		jumping.Advance(index)
		if *direct.Key() != wanted || stepping != direct || jumping != direct {
			t.Fatalf("the ratchets differ at index %d", index)
		}
	}
}

func TestATicketRatchetHoldsNothingThatLeadsToAnEarlierKey(t *testing.T) {
	secret := TicketSecret{1}
	leadsToAnEarlierKey := map[[32]byte]bool{}
	r := secret.Ratchet(0)
	for index := range uint32(ticketIndexes) {
		for _, value := range ticketPath(secret, index) {
			leadsToAnEarlierKey[value] = true
		}
		r.Advance(index + 1)
		r.Advance(index)
		held := append(r.nextLinks[:], r.key)
		if slices.ContainsFunc(held, func(value [32]byte) bool { return leadsToAnEarlierKey[value] }) {
			t.Fatalf("a key up to index %d can still be had", index)
		}
	}
}

func BenchmarkTicketKey(b *testing.B) {
	secret := TicketSecret{1}
	b.Run("the next", func(b *testing.B) {
		r := secret.Ratchet(0)
		for b.Loop() {
			r.Advance(r.Index() + 1)
		}
	})
	b.Run("the furthest from the secret", func(b *testing.B) {
		for b.Loop() {
			secret.Ratchet(7999)
		}
	})
}
