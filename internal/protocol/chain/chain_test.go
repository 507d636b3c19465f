package chain_test

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

func TestEveryFourSharesGiveTheEntriesBack(t *testing.T) {
	w := fixture.New()
	h := w.Enroll("web-1", 1)
	c := h.Begin()
	entries := [][]byte{{}, []byte("plain"), {0, 0xff, '\n'}, bytes.Repeat([]byte{7}, 5000)}
	h.Batch(chain.More, []byte("an earlier batch"))
	b := h.Batch(chain.Stop, entries...)
	secret := w.Secret(c)

	sets := 0
	for four := range disperse.Everyone.Fours(0) {
		sets++
		var shares [disperse.Servers][]byte
		for i := range four.All() {
			shares[i] = b.Codeword.Share(i)
		}
		word, _ := disperse.Recover(nil, b.Root, int(b.Size), &shares, 0)
		if word == nil {
			t.Fatalf("servers %010b do not rebuild the batch", four)
		}
		o, err := chain.NewOpener(c, &secret)
		if err != nil {
			t.Fatal(err)
		}
		got, err := o.Open(&b.Header, word.Ciphertext(), nil, nil)
		if err != nil || got.End != chain.Stop || len(got.Entries) != len(entries) {
			t.Fatalf("servers %010b: %+v, %v", four, got, err)
		}
		for i, e := range got.Entries {
			if !e.Valid || e.Seq != uint64(2+i) || !bytes.Equal(e.Data, entries[i]) {
				t.Fatalf("servers %010b: entry %d is %+v", four, i, e)
			}
		}
	}
	if sets != 210 {
		t.Fatalf("tried %d sets, want 210", sets)
	}
}

func TestCheckpointsVerifyAloneAcrossNodeBoundaries(t *testing.T) {
	w := fixture.New()
	h := w.Enroll("web-1", 1)
	var known *chain.Checkpoint
	for _, epoch := range []uint32{1, 2, 15, 16, 17, 255, 256, 4096} {
		h.Tree.EraseThrough(epoch - 1)
		c, err := chain.ParseCheckpoint(h.Begin().Append(nil))
		if err != nil || c.Epoch != epoch || c.Verify(w.Cluster, nil) != nil || c.Verify(w.Cluster, known) != nil {
			t.Fatalf("epoch %d does not verify (%v)", epoch, err)
		}
		known = c
	}
}

func TestRunsAndOutlinesKeepEveryHeader(t *testing.T) {
	h := fixture.New().Enroll("web-1", 1)
	c := h.Begin()
	var shares []chain.Share
	for i := range 9 {
		shares = append(shares, fixture.ShareOf(h.Batch(chain.More, fmt.Append(nil, "entry ", i)), 6))
	}
	got, err := chain.ParseRun(nil, chain.AppendRun(nil, shares[:chain.RunLen(shares)]))
	if err != nil || !reflect.DeepEqual(got, shares) {
		t.Fatalf("the run came back changed (%v)", err)
	}
	var o chain.Outline
	for _, i := range []int{4, 0, 8, 2, 1, 7, 3, 5, 6} {
		o.Add(shares[i].Span())
	}
	o.Add(c.Span())
	if len(o.Spans) != 1 || o.Spans[0].Indexes != (chain.Range{First: 0, Last: 9}) || o.Spans[0].Tip != shares[8].Fingerprint {
		t.Fatalf("outline is %+v", o)
	}
}
