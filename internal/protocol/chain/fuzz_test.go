package chain_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// canonical fuzzes a decoder: whatever it accepts must encode to the same bytes.
func canonical(f *testing.F, again func([]byte) ([]byte, error), seeds ...[]byte) {
	for _, seed := range seeds {
		f.Add(seed)
	}
	fuzz.Run(f, func(t *testing.T, b []byte) {
		if got, err := again(b); err == nil && !bytes.Equal(got, b) {
			t.Fatalf("a second encoding of %x", got)
		}
	})
}

func reread[T any, P interface {
	*T
	Read(*codec.Reader)
	Append([]byte) []byte
}](b []byte) ([]byte, error) {
	v, r := P(new(T)), codec.NewReader(b)
	v.Read(r)
	return v.Append(nil), r.Done()
}

func vectorBytes(f *testing.F, kind string) (seeds [][]byte) {
	for _, v := range readVectors(f, kind) {
		seeds = append(seeds, v.Bytes)
	}
	return seeds
}

func FuzzCheckpoint(f *testing.F) {
	canonical(f, func(b []byte) ([]byte, error) {
		c, err := chain.ParseCheckpoint(b)
		if err != nil {
			return nil, err
		}
		return c.Append(nil), nil
	}, readVectors(f, "batches")[0].Checkpoint)
}

func FuzzHeader(f *testing.F) {
	canonical(f, reread[chain.SignedHeader], readVectors(f, "batches")[0].Header)
}

func FuzzStatement(f *testing.F) {
	canonical(f, reread[chain.Statement], vectorBytes(f, "statements")...)
}

func FuzzWord(f *testing.F) {
	canonical(f, reread[chain.Word], vectorBytes(f, "words")...)
}

func FuzzOutline(f *testing.F) {
	o := chain.Outline{Epoch: 1, Spans: append(branch(chain.Span{NextSeq: 1}, 2, 0), chain.Span{})}
	canonical(f, reread[chain.Outline], o.Append(nil))
}

func FuzzRun(f *testing.F) {
	canonical(f, func(b []byte) ([]byte, error) {
		shares, err := chain.ParseRun(nil, b)
		if err != nil {
			return nil, err
		}
		return chain.AppendRun(nil, shares[:chain.RunLen(shares)]), nil
	}, vectorBytes(f, "runs")...)
}

func FuzzReceipts(f *testing.F) {
	canonical(f, func(b []byte) ([]byte, error) {
		r := codec.NewReader(b)
		return chain.AppendReceipts(nil, chain.ReadReceipts(r)), r.Done()
	}, vectorBytes(f, "receipts")...)
}

func FuzzLastSaved(f *testing.F) {
	v := readVectors(f, "batches")[0]
	canonical(f, func(b []byte) ([]byte, error) {
		l, err := chain.ParseLastSaved(b)
		if err != nil {
			return nil, err
		}
		return l.Append(nil), nil
	}, slices.Concat(codec.Bytes(nil, v.Checkpoint), v.Header, vectorBytes(f, "receipts")[0]))
}

// FuzzOpen plays a thief who has the batch key but no earlier entry key: any
// plaintext decrypts, and no entry may pass that the host did not write.
func FuzzOpen(f *testing.F) {
	s := newScene()
	_, key := seal.Ratchets(s.secret[:], s.checkpoint.Context("epoch"))
	opener, written := must(chain.NewOpener(s.checkpoint, &s.secret)), map[uint64]chain.Entry{}
	for _, b := range s.batches {
		ciphertext := b.Codeword.Ciphertext()
		f.Add(uint8(b.Index-1), uint8(b.Count), must(key.Cipher().Open(nil, ciphertext[:12], ciphertext[12:], b.Bound())))
		key.Step()
		for _, e := range must(opener.Open(&b.Header, ciphertext, nil, nil)).Entries {
			written[e.Seq] = e
		}
	}
	// The input is only a patch to a batch of up to 255 entries, which is sealed again.
	fuzz.Limit{Fixed: 128 << 10}.Run(f, func(t *testing.T, which, count uint8, plaintext []byte) {
		real := s.batches[int(which)%len(s.batches)]
		b := s.reseal(real, func(h *chain.Header, p []byte) { h.Count = uint32(count); copy(p, plaintext) })
		got, err := opener.Open(&b.Header, b.Codeword.Ciphertext(), nil, nil)
		if err == nil && (len(got.Entries) != int(count) || got.End != chain.More && b.Count != real.Count) {
			t.Fatalf("%d entries of %d, and the end %d", len(got.Entries), count, got.End)
		}
		for _, e := range got.Entries {
			if w := written[e.Seq]; e.Valid && (e.Time != w.Time || !bytes.Equal(e.Data, w.Data)) {
				t.Fatalf("a false entry %d is valid", e.Seq)
			}
		}
	})
}
