package chain_test

import (
	"fmt"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
)

func loop(b *testing.B, name string, f func()) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			f()
		}
	})
}

// BenchmarkEpoch is what everyone pays once an epoch.
func BenchmarkEpoch(b *testing.B) {
	w := fixture.New()
	h := w.Enroll("web-1", 1)
	before, c := h.Begin(), h.Begin()
	b.Logf("a checkpoint has %d bytes", len(c.Append(nil)))
	loop(b, "open", func() { h.Begin() })
	loop(b, "verify alone", func() { c.Verify(w.Cluster, nil) })
	loop(b, "verify after its neighbour", func() { c.Verify(w.Cluster, before) })
	loop(b, "unwrap", func() { c.Unwrap(0, w.Servers[0].Keys[0].Unwrap) })
	loop(b, "unwrap four and combine", func() { w.Secret(c) })
}

// BenchmarkBatch is what everyone pays for a batch of ten 300-byte entries.
func BenchmarkBatch(b *testing.B) {
	w := fixture.New()
	h := w.Enroll("web-1", 1)
	c := h.Begin()
	entries := make([][]byte, 10)
	for i := range entries {
		entries[i] = make([]byte, 300)
	}
	batch, hash, key, secret := h.Batch(chain.More, entries...), c.Hash(), h.Epoch.Signer.Tickets[0], w.Secret(c)
	opener, plaintext := must(chain.NewOpener(c, &secret)), make([]byte, batch.Size)
	loop(b, "seal", func() { h.Batch(chain.More, entries...) })
	loop(b, "check the signature", func() { batch.SignedUnder(c, hash) })
	loop(b, "make a ticket", func() { batch.Ticket(&key) })
	loop(b, "open", func() { opener.Open(&batch.Header, batch.Codeword.Ciphertext(), plaintext, nil) })
}

func BenchmarkCommit(b *testing.B) {
	w, leaves := fixture.New(), make([]chain.Hash, 1000)
	for name, n := range map[string]int{"one batch": 1, "1000 batches": 1000} {
		loop(b, name, func() {
			tree, commit := merkle.Build(leaves[:n]), chain.Commit{Size: uint32(n)}
			commit.Sign(w.Cluster.ID(), tree.Root(), w.Servers[0].Link())
		})
	}
}

func BenchmarkFullEpoch(b *testing.B) {
	h := fixture.New().Enroll("web-1", 1)
	for b.Loop() {
		headers := fillEpoch(h, 300, chain.Notes{})
		b.ReportMetric(float64(headers[len(headers)-1].NextSeq()-1), "entries/epoch")
	}
}

// BenchmarkPrepareEpoch runs on all cores, as it does in an emitter with many hosts.
func BenchmarkPrepareEpoch(b *testing.B) {
	h := fixture.New().Enroll("a", 1)
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			chain.PrepareEpoch(h.World.Cluster, h.Enrollment, 1)
		}
	})
}

// BenchmarkAppend is the work for each entry, with its part of cutting full batches.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{60, 300, 4000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			h := fixture.New().Enroll("a", 1)
			h.Begin()
			s, entry := &h.Epoch.Sealer, make([]byte, size)
			for b.Loop() {
				if s.Append(h.Now, entry); s.BatchFull() {
					s.Cut(h.Now, chain.Notes{}, chain.More)
				}
			}
		})
	}
}
