package chain_test

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

func arrivalOf(signer chain.Signer, b *chain.Batch, server int) chain.Arrival {
	share := fixture.ShareOf(b, server)
	share.Root, share.Fingerprint, share.Data = chain.Hash{}, chain.Hash{}, slices.Clone(share.Data)
	ratchet := &signer.Tickets[server]
	ratchet.Advance(b.Index)
	return chain.Arrival{Share: &share, Path: b.Codeword.AppendPath(nil, server), Ticket: b.Tickets[server], Key: *ratchet.Key()}
}

func TestOnlyAnUntouchedArrivalIsGood(t *testing.T) {
	h := fixture.New().Enroll("web-1", 1)
	h.Begin()
	atFirst := h.Epoch.Signer
	damages := []func(*chain.Arrival){
		nil,
		func(a *chain.Arrival) { a.Share.Data[len(a.Share.Data)-1]++ },
		func(a *chain.Arrival) { a.Share.Count++ },
		func(a *chain.Arrival) { a.Share.Signature[63]++ },
		func(a *chain.Arrival) { a.Ticket[15]++ },
		func(a *chain.Arrival) { a.Key[0]++ },
		func(a *chain.Arrival) { a.Path[len(a.Path)-1][0]++ },
		func(a *chain.Arrival) { a.Path = a.Path[:len(a.Path)-1] },
		func(a *chain.Arrival) { a.Path = append(a.Path, chain.Hash{}) },
		func(a *chain.Arrival) { a.Path = nil },
		nil,
	}
	var batches []*chain.Batch
	for i := range 4 * len(damages) {
		batches = append(batches, h.Batch(chain.More, make([]byte, i*i*7%5000)))
	}
	for server := range disperse.Servers {
		var arrivals []chain.Arrival
		for i, b := range batches {
			a := arrivalOf(atFirst, b, server)
			if a.Good = true; damages[i%len(damages)] != nil {
				damages[i%len(damages)](&a)
			}
			arrivals = append(arrivals, a)
		}
		chain.NameArrivals(server, arrivals)
		chain.CheckArrivals(server, arrivals)
		for i, a := range arrivals {
			if a.Good != (damages[i%len(damages)] == nil) || a.Good && a.Share.SignedHeader != batches[i].SignedHeader {
				t.Fatalf("server %d, share %d: good is %v, or the header differs", server, i, a.Good)
			}
		}
	}
}

// BenchmarkArrivals checks the shares of batches of five 300-byte entries.
func BenchmarkArrivals(b *testing.B) {
	h := fixture.New().Enroll("web-1", 1)
	h.Begin()
	atFirst := h.Epoch.Signer
	var arrivals []chain.Arrival
	for range 16 {
		arrivals = append(arrivals, arrivalOf(atFirst, h.Batch(chain.More, slices.Repeat([][]byte{make([]byte, 300)}, 5)...), 3))
	}
	loop(b, "sixteen in turn", func() {
		for _, a := range arrivals {
			a.Share.Root, _ = disperse.RootOf(3, a.Share.Data, a.Path)
			a.Share.Fingerprint = a.Share.Sum()
			seal.MAC((*[32]byte)(&a.Key), a.Share.Fingerprint[:], a.Share.Signature[:])
		}
	})
	check := func(arrivals []chain.Arrival) {
		chain.NameArrivals(3, arrivals)
		chain.CheckArrivals(3, arrivals)
	}
	loop(b, "sixteen side by side", func() { check(arrivals) })
	loop(b, "one", func() { check(arrivals[:1]) })
}
