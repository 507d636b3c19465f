package chain_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

func TestNoByteOfACheckpointCanBeChanged(t *testing.T) {
	w := fixture.New()
	good := w.Enroll("web-1", 1).Begin()
	b := good.Append(nil)
	for i := range b {
		b[i] ^= 1
		// Against the true one, so that the short cut for known links is tested too.
		if c, err := chain.ParseCheckpoint(b); err == nil && c.Verify(w.Cluster, good) == nil {
			t.Fatalf("byte %d can be changed", i)
		}
		b[i] ^= 1
	}
}

func TestTheSecretIsFoundAmongKeySharesOffThePolynomial(t *testing.T) {
	w := fixture.New()
	c := w.Enroll("web-1", 1).Begin()
	want := w.Secret(c)
	_, shares := disperse.NewSecret()
	for i := range shares {
		if i < 6 { // a thief commits to six shares of another secret
			must(c.Wrap(i, &shares[i], w.Cluster.Servers[i].Current().Unwrap))
		}
		shares[i], _, _ = c.Unwrap(i, w.Servers[i].Keys[0].Unwrap)
	}
	if got, ok := c.Secret(&shares, disperse.Everyone); !ok || got != want {
		t.Fatal("the committed secret was not found")
	}
	if _, ok := c.Secret(&shares, disperse.Everyone>>1); ok {
		t.Fatal("a secret that was not committed to was taken")
	}
}

func TestBatchesOpenInAnyOrder(t *testing.T) {
	w, random := fixture.New(), rand.New(rand.NewPCG(5, 6))
	h := w.Enroll("web-1", 1)
	c := h.Begin()
	var batches []*chain.Batch
	for _, count := range []int{1, 255, 0, 256, 257, 3, 700, 0, 64} {
		var entries [][]byte
		for i := range count {
			entries = append(entries, fmt.Append(nil, h.Tip.NextSeq+uint64(i)))
		}
		batches = append(batches, h.Batch(chain.More, entries...))
	}
	secret := w.Secret(c)
	for range 5 {
		o := must(chain.NewOpener(c, &secret))
		for range 20 {
			b := batches[random.IntN(len(batches))]
			got := must(o.Open(&b.Header, b.Codeword.Ciphertext(), nil, nil))
			if len(got.Entries) != int(b.Count) || slices.ContainsFunc(got.Entries, func(e chain.Entry) bool { return !e.Valid || string(e.Data) != fmt.Sprint(e.Seq) }) {
				t.Fatalf("batch %d opened wrongly", b.Index)
			}
		}
	}
}

func TestBatchesOpenWhateverKeysWereForgotten(t *testing.T) {
	w, random := fixture.New(), rand.New(rand.NewPCG(7, 8))
	h := w.Enroll("web-1", 1)
	c := h.Begin()
	var batches []*chain.Batch
	for range 9 {
		batches = append(batches, h.Batch(chain.More, []byte("entry")))
	}
	secret := w.Secret(c)
	o := must(chain.NewOpener(c, &secret))
	for range 200 {
		o.ForgetBefore(1 + random.Uint32N(10))
		b := batches[random.IntN(len(batches))]
		if _, err := o.Open(&b.Header, b.Codeword.Ciphertext(), nil, nil); err != nil {
			t.Fatalf("batch %d: %v", b.Index, err)
		}
	}
}

// fillEpoch writes entries of one size until the sealer ends the epoch.
func fillEpoch(h *fixture.Host, size int, notes chain.Notes) (headers []chain.Header) {
	h.Begin()
	s, entry := &h.Epoch.Sealer, make([]byte, size)
	for end := chain.More; end == chain.More; {
		for !s.BatchFull() {
			s.Append(h.Now, entry)
		}
		if s.LastBatch() {
			end = chain.Turn
		}
		headers = append(headers, s.Cut(h.Now, notes, end).Header)
	}
	return headers
}

func TestASealerKeepsTheLimitsOfAnEpoch(t *testing.T) {
	h := fixture.New().Enroll("web-1", 1)
	longest := slices.Repeat([]chain.Receipt{{Leaf: chain.MaxCommit - 1, Path: make([]chain.Hash, 16)}}, disperse.Servers)
	notes := chain.Notes{Refused: 1, Witnessed: slices.Repeat([]chain.Witnessed{{Receipts: longest}}, chain.MaxWitnessed)}
	longestName := string(bytes.Repeat([]byte("x"), chain.MaxSourceName))
	notes.Sources = slices.Repeat([]chain.SourceNote{{Trouble: chain.SourceCut, Source: longestName}}, chain.MaxSourceNotes)
	for _, size := range []int{40, 250 << 10, chain.MaxEntry} {
		total := 0
		for _, header := range fillEpoch(h, size, notes) {
			if total += int(header.Size); !header.Within(1) || total > chain.MaxEpochBytes {
				t.Fatalf("entries of %d bytes: batch %d passes a limit", size, header.Index)
			}
		}
	}
	h.Begin()
	batches := 1
	for ; !h.Epoch.Sealer.LastBatch(); batches++ {
		h.Epoch.Sealer.Cut(h.Now, chain.Notes{}, chain.More)
	}
	if batches != chain.MaxEpochBatches {
		t.Fatalf("an epoch of empty batches ends after %d", batches)
	}
}

func TestClosingAnEpochErasesItsKeys(t *testing.T) {
	h := fixture.New().Enroll("web-1", 1)
	h.Begin()
	e, key := h.Epoch, h.Epoch.Signer.Key
	h.Batch(chain.Turn, []byte("entry"))
	left := slices.Concat(key, e.Sealer.EntryKey[:], e.Sealer.BatchKey[:])
	if len(bytes.Trim(left, "\x00")) != 0 || e.Signer.Tickets != [disperse.Servers]seal.TicketRatchet{} {
		t.Fatal("a key is left")
	}
}

func TestThreeLiarsCannotMoveTheWitnessedTimePastTheHonestOnes(t *testing.T) {
	for _, honest := range [][]int64{{10, 11, 12, 13}, {10, 11, 12, 13, 14, 15, 16}} {
		for early := range disperse.Liars + 1 {
			times := slices.Concat(honest, slices.Repeat([]int64{-1e18}, early), slices.Repeat([]int64{1e18}, disperse.Liars-early))
			if got, ok := chain.WitnessedTime(times); !ok || !slices.Contains(honest, got) {
				t.Fatalf("%v gives %d", times, got)
			}
		}
	}
}
