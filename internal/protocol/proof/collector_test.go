package proof

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// collect proves one epoch, of which four servers hold all the given versions, a few
// indexes at a time. It also checks that the epoch passes as evidence.
func collect(t *testing.T, versions ...*sealed) *SignedEpoch {
	t.Helper()
	return collectWith(t, nil, versions...)
}

func collectWith(t *testing.T, favour *Favour, versions ...*sealed) *SignedEpoch {
	t.Helper()
	const width = 4
	first := versions[0]
	collector := Collector{Cluster: first.Cluster, Favour: favour}
	for index := uint32(1); index <= 48; index += width {
		prover := first.prover()
		prover.Arena = NewArena()
		c := prover.NewAssembly(first.checkpoint.Epoch)
		indexes := chain.Range{First: index, Last: index + width - 1}
		c.Restrict(indexes)
		for server := range disperse.Needed {
			for _, version := range versions {
				var shares []chain.Share
				for _, b := range version.batches {
					if indexes.Has(b.Index) {
						shares = append(shares, fixture.ShareOf(b, server))
					}
				}
				version.offer(c, server, shares)
			}
		}
		c.Try(0, true)
		collector.Add(c.Close(allAnswered()))
		prover.Arena.Free() // the next slice writes over it
	}
	d := collector.Close()
	if _, err := first.prover().Read(d.Append(nil)); err != nil {
		t.Fatalf("the epoch does not pass again: %v", err)
	}
	return d
}

// fill adds batches of one large entry each, whose bytes are its batch's index.
func (s *sealed) fill(batches int) *sealed {
	for range batches {
		index := byte(len(s.batches) + 1)
		s.batches = append(s.batches, s.host.Batch(chain.More, bytes.Repeat([]byte{index}, chain.MaxEntry)))
	}
	return s
}

// opened returns how many of s's leading batches came back with their entries.
func (s *sealed) opened(d *SignedEpoch) int {
	var all []*Batch
	for _, br := range d.Branches {
		all = append(all, br.Batches...)
	}
	for n, want := range s.batches {
		b := all[slices.IndexFunc(all, func(b *Batch) bool { return b.Fingerprint == want.Fingerprint })]
		if !b.Sound || b.Count > 0 && bytes.Count(b.Contents.Entries[0].Data, []byte{byte(b.Index)}) != chain.MaxEntry {
			return n
		}
	}
	return len(s.batches)
}

// resigned returns s with each header changed and signed again, as the header key allows.
func (s *sealed) resigned(change func(*chain.Header)) *sealed {
	version := *s
	version.batches = nil
	for _, b := range s.batches {
		copied := *b
		change(&copied.Header)
		copied.Fingerprint = copied.Sum()
		copied.Signature = trust.Sign(s.host.Epoch.Signer.Key, copied.Fingerprint[:])
		version.batches = append(version.batches, &copied)
	}
	return &version
}

const fullEpoch = chain.MaxEpochBytes/chain.MaxEntry - 1

func TestASwollenEpochIsOpenedUpToABound(t *testing.T) {
	t.Parallel()
	s := newSealed(0).fill(3 * fullEpoch)
	d := collect(t, s)
	n := s.opened(d)
	if n < fullEpoch || n == len(s.batches) || slices.ContainsFunc(lacks(d)[n:], func(l Lack) bool { return l != Spoiled }) {
		t.Errorf("the first %d of %d batches were opened, and the lacks are %v", n, len(s.batches), lacks(d))
	}
}

// With the header key a thief signs, beside each true batch, twins and headers under which
// it does not decrypt (P4).
func TestAThiefCannotCrowdOutEarlierBatches(t *testing.T) {
	t.Parallel()
	s := newSealed(0).fill(fullEpoch)
	versions := []*sealed{s}
	for i := range byte(3) {
		versions = append(versions, s.resigned(func(h *chain.Header) { h.Prev[0] += 1 + i }))
	}
	versions = append(versions, s.resigned(func(h *chain.Header) { h.MaxTime++ }), s.resigned(func(h *chain.Header) { h.MaxTime += 2 }))
	if n := s.opened(collect(t, versions...)); n != fullEpoch {
		t.Errorf("%d of %d true batches were opened", n, fullEpoch)
	}
}

// A copy of the host fills the same epoch under checkpoints of its own (R21).
func TestRivalCheckpointsCannotCrowdOutTheSavedOne(t *testing.T) {
	t.Parallel()
	host := fixture.New().Enroll("web-1", 1)
	var rivals []*sealed
	for range 3 {
		copied := *host
		copied.Tree, _ = seal.ParseTree(host.Tree.Append(nil))
		rivals = append(rivals, sealEpoch(&copied, 0, 0, 0).fill(fullEpoch))
	}
	s := sealEpoch(host, 0, 0, 0)
	note := chain.Witnessed{Epoch: s.checkpoint.Epoch, Checkpoint: s.checkpoint.Hash()}
	for server := range disperse.Quorum {
		r := chain.Receipt{Commit: chain.Commit{Server: uint8(server), Time: host.Now, Size: 1}}
		r.Sign(s.Cluster.ID(), merkle.Build([]chain.Hash{note.Checkpoint}).Root(), s.Servers[server].Link())
		note.Receipts = append(note.Receipts, r)
	}
	s.batches = append(s.batches, host.Epoch.Signer.Sign(host.Epoch.Sealer.Cut(host.Now, chain.Notes{Witnessed: []chain.Witnessed{note}}, chain.More)))
	s.fill(fullEpoch)
	if n := s.opened(collect(t, append(rivals, s)...)); n != len(s.batches) {
		t.Errorf("%d of %d saved batches were opened", n, len(s.batches))
	}
}

// The same, after an outage: the checkpoint's receipts are sealed only in a later epoch.
func TestACheckpointWhoseReceiptsComeLaterGetsItsRoomInASecondReading(t *testing.T) {
	t.Parallel()
	host := fixture.New().Enroll("web-1", 1)
	var versions []*sealed
	for range 4 {
		copied := *host
		copied.Tree, _ = seal.ParseTree(host.Tree.Append(nil))
		versions = append(versions, sealEpoch(&copied, 0, 0, 0).fill(fullEpoch))
	}
	s := versions[0]
	hash := s.checkpoint.Hash()
	var receipts []chain.Receipt
	for server := range disperse.Quorum {
		r := chain.Receipt{Commit: chain.Commit{Server: uint8(server), Time: host.Now, Size: 1}}
		r.Sign(s.Cluster.ID(), merkle.Build([]chain.Hash{hash}).Root(), s.Servers[server].Link())
		receipts = append(receipts, r)
	}

	first := collect(t, versions...)
	if s.opened(first) == len(s.batches) || !first.Lend(hash, receipts) {
		t.Fatal("nothing was crowded out, or the receipts do not count")
	}
	favour := first.Favour(nil, nil)
	second := collectWith(t, favour, versions...)
	favour.Restore(second)
	if n := s.opened(second); n != len(s.batches) || !second.Saved() {
		t.Errorf("%d of %d saved batches were opened; the checkpoint is saved: %v", n, len(s.batches), second.Saved())
	}
}

// R21. Three servers are left when the first slice is read, and so its batch and the secret are both awaited.
func TestAStampIsCheckedWithTheSecretOfAnotherSlice(t *testing.T) {
	s := newSealed(2)
	collector := Collector{Cluster: s.Cluster}
	for i, up := range []disperse.Set{0b111, 0b1111} {
		c := s.prover().NewAssembly(s.checkpoint.Epoch)
		c.Restrict(chain.Only(uint32(i + 1)))
		for server := range up.All() {
			s.offer(c, server, s.shares(server, 2))
		}
		c.Try(0, true)
		collector.Add(c.Close(&Answers{Fetched: up, Usable: up, Ready: up, LastIndex: chain.MaxEpochBatches}))
	}
	if b := collector.Close().Branches[0].Batches[0]; b.Lack != Awaited || !b.Stamped {
		t.Errorf("its lack is %d, and stamped is %v", b.Lack, b.Stamped)
	}
}
