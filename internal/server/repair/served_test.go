package repair

import (
	"bytes"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func served(c *chain.Checkpoint, shares ...chain.Share) []wire.Frame {
	frames := []wire.Frame{{Kind: wire.KindHeldCheckpoint, Body: (&wire.HeldCheckpoint{Checkpoint: c.Append(nil)}).Append(nil)}}
	for i := range shares {
		run := &wire.HeldRun{Epoch: c.Epoch, Run: chain.AppendRun(nil, shares[i:i+1])}
		frames = append(frames, wire.Frame{Kind: wire.KindHeldRun, Body: run.Append(nil)})
	}
	return frames
}

func TestThreeLiarsCannotPoisonWhatIsKept(t *testing.T) {
	t.Run("marked", func(t *testing.T) { poisonWhatIsKept(t, fixture.NewWith(true)) })
	t.Run("unmarked", func(t *testing.T) { poisonWhatIsKept(t, fixture.NewWithoutAgreement()) })
}

func poisonWhatIsKept(t *testing.T, w *fixture.World) {
	h := w.Enroll("web-1", 1)
	c := h.Begin()
	batches := []*chain.Batch{h.Batch(chain.More, []byte("one")), h.Batch(chain.More, []byte("two"))}
	check := func(c *chain.Checkpoint) error { return c.Verify(w.Cluster, nil) }
	const me = 9
	for name, lie := range map[string]func(*chain.Checkpoint, *chain.Share){
		"data":                 func(_ *chain.Checkpoint, s *chain.Share) { s.Data = bytes.Repeat([]byte{1}, len(s.Data)) },
		"signature":            func(_ *chain.Checkpoint, s *chain.Share) { s.Signature[0]++ },
		"checkpoint signature": func(c *chain.Checkpoint, _ *chain.Share) { c.Signature[0]++ },
		"header":               func(_ *chain.Checkpoint, s *chain.Share) { s.Root[0]++ },
	} {
		g, kept := newServedEpoch(h.Stream(), c.Epoch), 0
		for peer := range disperse.Quorum {
			own := *c
			shares := []chain.Share{fixture.ShareOf(batches[0], peer), fixture.ShareOf(batches[1], peer)}
			if peer < disperse.Liars {
				lie(&own, &shares[0])
			}
			if err := g.add(peer, served(&own, shares...)); err != nil {
				t.Fatal(err)
			}
			all, _ := g.rebuild(me, check)
			for _, one := range all {
				if peer < disperse.Liars || check(one.checkpoint) != nil {
					t.Fatalf("%s: kept a checkpoint that is bad, or that too few served", name)
				}
				for _, s := range one.shares {
					want := batches[s.Index-1]
					if kept++; s.SignedHeader != want.SignedHeader || !bytes.Equal(s.Data, want.Codeword.Share(me)) {
						t.Fatalf("%s: kept a wrong share of batch %d", name, s.Index)
					}
				}
			}
		}
		if kept != len(batches) {
			t.Errorf("%s: kept %d shares", name, kept)
		}
	}
}

// R15. The servers have agreed on a copy that a thief has stripped of its signature. Three liars
// serve the signed one, which was not agreed, and which no honest server may therefore come to hold.
func TestAMarkedBatchIsKeptAsFourPeersServeItWithoutACheck(t *testing.T) {
	h := fixture.NewWith(true).Enroll("web-1", 1)
	checkpoint, signed := h.Begin(), h.Batch(chain.More, []byte("one"))
	agreed := *signed
	agreed.Signature[0]++

	e := newServedEpoch(h.Stream(), checkpoint.Epoch)
	var kept []chain.Share
	for peer := range disperse.Quorum {
		batch := &agreed
		if peer < disperse.Liars {
			batch = signed
		}
		if len(kept) > 0 {
			t.Fatalf("it keeps a batch that %d peers have served, of which three lie", peer)
		}
		if err := e.add(peer, served(checkpoint, fixture.ShareOf(batch, peer))); err != nil {
			t.Fatal(err)
		}
		all, _ := e.rebuild(9, func(*chain.Checkpoint) error { return nil })
		for _, one := range all {
			kept = append(kept, one.shares...)
		}
	}
	if len(kept) != 1 || kept[0].SignedHeader != agreed.SignedHeader || e.unpaidSignatures != 0 {
		t.Errorf("it keeps %d shares after %d checks, and not just the agreed one after none", len(kept), e.unpaidSignatures)
	}
}

// R16. No share of the first two batches is right, so neither decodes. Only three peers serve the second.
func TestOnlyWhatFourPeersServeAlikeInVainLeavesAVote(t *testing.T) {
	h := fixture.NewWith(true).Enroll("web-1", 1)
	checkpoint := h.Begin()
	junk, invented, good := h.Batch(chain.More, []byte("one")), h.Batch(chain.More, []byte("two")), h.Batch(chain.More, []byte("three"))
	e := newServedEpoch(h.Stream(), checkpoint.Epoch)
	for peer := range disperse.Needed {
		shares := []chain.Share{fixture.ShareOf(junk, peer+1), fixture.ShareOf(good, peer)}
		if peer < disperse.Liars {
			shares = append(shares, fixture.ShareOf(invented, peer+1))
		}
		if err := e.add(peer, served(checkpoint, shares...)); err != nil {
			t.Fatal(err)
		}
	}
	e.rebuild(9, func(*chain.Checkpoint) error { return nil })
	votes, _ := e.unbroughtVotes()
	if len(votes) != 1 || votes[0] != agree.ForBatch(h.Stream(), checkpoint.Epoch, &junk.SignedHeader) {
		t.Errorf("it would copy %+v", votes)
	}
}
