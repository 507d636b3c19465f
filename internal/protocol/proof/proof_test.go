package proof

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A sealed is one epoch, with every server's key share.
type sealed struct {
	*fixture.World
	host       *fixture.Host
	checkpoint *chain.Checkpoint
	raw        []byte
	keyShares  [disperse.Servers]disperse.Secret
	batches    []*chain.Batch
}

func sealEpoch(h *fixture.Host, batches, entries, size int) *sealed {
	s := &sealed{World: h.World, host: h, checkpoint: h.Begin()}
	s.raw = s.checkpoint.Append(nil)
	for i := range s.keyShares {
		s.keyShares[i], _, _ = s.checkpoint.Unwrap(i, s.Servers[i].Keys[0].Unwrap)
	}
	for range batches {
		s.batches = append(s.batches, h.Batch(chain.More, slices.Repeat([][]byte{bytes.Repeat([]byte{'x'}, size)}, entries)...))
	}
	return s
}

func newSealed(batches int) *sealed {
	return sealEpoch(fixture.New().Enroll("web-1", 1), batches, 2, 10)
}

func (s *sealed) prover() *Prover {
	return &Prover{Cluster: s.Cluster, Stream: s.host.Stream(), Known: s.checkpoint, KeepCiphertext: true}
}

func (s *sealed) shares(server, n int) (shares []chain.Share) {
	for _, b := range s.batches[:n] {
		share := fixture.ShareOf(b, server)
		share.Data = slices.Clone(share.Data)
		shares = append(shares, share)
	}
	return shares
}

func (s *sealed) offer(c *Assembly, server int, shares []chain.Share) {
	c.AddCheckpoint(server, s.raw, &s.keyShares[server])
	for len(shares) > 0 {
		n := chain.RunLen(shares)
		c.AddRun(server, chain.AppendRun(nil, shares[:n]))
		shares = shares[n:]
	}
}

func (s *sealed) outline(n int) *chain.Outline {
	o := &chain.Outline{Spans: []chain.Span{s.checkpoint.Span()}}
	for _, b := range s.batches[:n] {
		o.Add(b.Span())
	}
	return o
}

func allAnswered() *Answers {
	return &Answers{Fetched: disperse.Everyone, Usable: disperse.Everyone, Ready: disperse.Everyone, LastIndex: chain.MaxEpochBatches}
}

func lacks(d *SignedEpoch) (found []Lack) {
	for _, b := range d.Branches[0].Batches {
		found = append(found, b.Lack)
	}
	return found
}

// However the ten are split into three liars, four holders and three that never
// got a batch, an assembly does not stop asking before that batch is open (P1, R18).
func TestEveryThreeLiarsAndFourHolders(t *testing.T) {
	s := newSealed(1)
	for liars := range disperse.Everyone {
		if liars.Len() != disperse.Liars {
			continue
		}
		t.Run(fmt.Sprintf("%010b", liars), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(liars), 0))
			for holders := range (disperse.Everyone &^ liars).Fours(0) {
				s.askUntilSettled(t, random, liars, holders)
			}
		})
	}
}

func (s *sealed) askUntilSettled(t *testing.T, random *rand.Rand, liars, holders disperse.Set) {
	c, p := s.prover().NewAssembly(1), &Answers{Usable: disperse.Everyone, Ready: disperse.Everyone, LastIndex: chain.MaxEpochBatches}
	// The holders answer last, and only if they are still wanted.
	for _, server := range slices.Concat(slices.Collect((disperse.Everyone &^ holders).All()), slices.Collect(holders.All())) {
		if c.Try(0, false); !c.Wanted(p).Has(server) {
			continue
		}
		shares := s.shares(server, 1)
		switch {
		case holders.Has(server):
		case !liars.Has(server) || random.IntN(3) == 0:
			shares = nil
		case random.IntN(2) == 0:
			shares[0].Data[0]++
		default:
			shares[0].Signature[0]++
		}
		s.offer(c, server, shares)
		p.Outlines[server], p.Fetched = s.outline(len(shares)), p.Fetched.With(server)
	}
	c.Try(0, true)
	if d := c.Close(p); !slices.Equal(lacks(d), []Lack{None}) || !d.Branches[0].Batches[0].Sound || d.Turnout.Heard < disperse.Quorum || c.Wrong&^liars != 0 {
		t.Fatalf("holders %010b: lacks %v, %+v, blamed %010b", holders, lacks(d), d.Turnout, c.Wrong)
	}
}

// Whatever three liars say and whoever is silent, a saved batch that cannot be
// opened is awaited. It is never absent or spoiled, which would be a false alarm (R20).
func TestASavedBatchIsNeverCalledLost(t *testing.T) {
	for offered := range disperse.Everyone + 1 {
		for denied := range disperse.Everyone + 1 {
			if offered&denied != 0 {
				continue
			}
			// It was saved if four honest holders fit among those who offered and those who
			// are silent. It stays shut only if one of them is silent.
			silent := disperse.Everyone &^ offered &^ denied
			maybeSaved := silent != 0 && (offered|silent).Len() >= disperse.Needed
			lack := lackOf(offered, denied)
			if (lack == Awaited) != maybeSaved || lack == Spoiled && offered.Len()-disperse.Liars < disperse.Needed {
				t.Fatalf("offered by %010b, denied by %010b: lack %d", offered, denied, lack)
			}
		}
	}
}

func TestOutlinesThatMatchSaveAsking(t *testing.T) {
	s := newSealed(3)
	c, p := s.prover().NewAssembly(1), &Answers{Usable: disperse.Everyone, Fetched: 0b1111, LastIndex: 3}
	for server := range 4 {
		s.offer(c, server, s.shares(server, 2))
	}
	c.Try(0, false)
	p.Outlines[4], p.Outlines[5], p.Outlines[6] = s.outline(2), s.outline(0), s.outline(3)
	if got := c.Wanted(p); got != 0b11_1100_0000 {
		t.Errorf("with one outline that claims more, %010b are wanted", got)
	}
	p.Outlines[7] = new(chain.Outline)
	if got := c.Wanted(p); got != 0 {
		t.Errorf("with seven that claim no more, %010b are wanted", got)
	}
	p.Usable &^= 1 << 7
	if c.Wanted(p) == 0 {
		t.Error("a server that is starting was counted (R16)")
	}
}

func TestABadlySignedLastHeaderHidesNothing(t *testing.T) {
	s := newSealed(5)
	c := s.prover().NewAssembly(1)
	for server := range disperse.Servers {
		shares := s.shares(server, 5)
		shares[4].Signature[0]++
		shares[3].Signature[0]++
		shares[1].Signature[0]++ // the one after it vouches for it
		s.offer(c, server, shares)
	}
	c.Try(0, true)
	d := c.Close(allAnswered())
	if !slices.Equal(lacks(d), []Lack{None, None, None}) || !slices.Equal(d.Forged, []chain.Range{{First: 4, Last: 5}}) ||
		!slices.Equal(d.Rejected, []Rejection{{7, 10, 20}}) {
		t.Fatalf("lacks %v, forged %v, rejected %v", lacks(d), d.Forged, d.Rejected)
	}
	if again, err := s.prover().Read(d.Append(nil)); err != nil || !slices.Equal(lacks(again), lacks(d)) {
		t.Fatalf("the epoch does not pass again: %v", err)
	}
}

// Batches are decoded in groups. Whatever is wrong with one, and whatever its
// size, it must not change what becomes of its neighbours.
func TestEachBatchOfAGroupIsProvenByItself(t *testing.T) {
	const batches = 5 * groupBatches
	random, s := rand.New(rand.NewPCG(rand.Uint64(), 0)), newSealed(0)
	entry := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i*i*i%9000) }
	for i := range batches {
		s.batches = append(s.batches, s.host.Batch(chain.More, entry(i)))
	}
	for range 50 {
		c := s.prover().NewAssembly(1)
		var offered, bad [batches]disperse.Set
		for _, server := range random.Perm(disperse.Servers)[:4+random.IntN(3)] {
			var shares []chain.Share
			for i, share := range s.shares(server, batches) {
				switch random.IntN(30) {
				case 0:
					continue
				case 1:
					share.Data[random.IntN(len(share.Data))]++
					bad[i] = bad[i].With(server)
				}
				shares, offered[i] = append(shares, share), offered[i].With(server)
			}
			s.offer(c, server, shares)
		}
		c.Try(0, false)
		c.Try(0, true)
		for i, b := range s.batches {
			k, enough := c.find(b.Index, b.Fingerprint), (offered[i]&^bad[i]).Len() >= disperse.Needed
			if k != nil && k.Sound != enough || enough && (k.wrong != bad[i] || !bytes.Equal(k.Contents.Entries[0].Data, entry(i))) {
				t.Fatalf("batch %d, from %010b with %010b bad: sound is %v, and %010b are blamed", b.Index, offered[i], bad[i], k.Sound, k.wrong)
			}
		}
	}
}

func TestOneServerCannotOfferWithoutEnd(t *testing.T) {
	s := newSealed(1)
	c := s.prover().NewAssembly(1)
	for i := range 1000 {
		shares := s.shares(0, 1)
		shares[0].Root[0], shares[0].Root[1] = byte(i), byte(i>>8)
		s.offer(c, 0, shares)
	}
	if n := len(slices.Collect(c.candidates)); n > 2*chain.MaxCandidates || c.Excess != 1 {
		t.Fatalf("%d candidates were kept, and the excess is put down to %010b", n, c.Excess)
	}
}

// prove proves the shares of four servers, and the key shares of four.
func (s *sealed) prove(prover *Prover, runs *[disperse.Servers][]byte) *SignedEpoch {
	c := prover.NewAssembly(s.checkpoint.Epoch)
	for server, run := range runs {
		if run != nil {
			c.AddCheckpoint(server, s.raw, &s.keyShares[server])
			c.AddRun(server, run)
		}
	}
	c.Try(0, true)
	d := c.Close(allAnswered())
	return d
}

func (s *sealed) runs(servers ...int) *[disperse.Servers][]byte {
	var runs [disperse.Servers][]byte
	for _, server := range servers {
		runs[server] = chain.AppendRun(nil, s.shares(server, len(s.batches)))
	}
	return &runs
}

// onlyTrue fails if d has a valid entry that the host did not write.
func onlyTrue(t *testing.T, d *SignedEpoch) {
	for _, br := range d.Branches {
		for _, b := range br.Batches {
			for _, e := range b.Contents.Entries {
				if e.Valid && (string(e.Data) != "xxxxxxxxxx" || e.Seq < 1 || e.Seq > 4) {
					t.Fatalf("entry %d is valid as %q", e.Seq, e.Data)
				}
			}
		}
	}
}

// The keys differ in each fuzzing process, so the input is a patch to real bytes.
func patched(original []byte, at uint16, patch []byte, cut uint16) []byte {
	b := slices.Clone(original)
	copy(b[int(at)%len(b):], patch)
	return b[:len(b)-int(cut)%len(b)]
}

func FuzzAddRun(f *testing.F) {
	s := newSealed(2)
	f.Add(uint16(66), []byte{1}, uint16(0))
	// The input is only a patch to an epoch, which is proven whole.
	fuzz.Limit{Fixed: 256 << 10}.Run(f, func(t *testing.T, at uint16, patch []byte, cut uint16) {
		runs := s.runs(0, 3, 5, 8, 9)
		runs[0] = patched(runs[0], at, patch, cut)
		d := s.prove(s.prover(), runs)
		if onlyTrue(t, d); !slices.Equal(lacks(d), []Lack{None, None}) {
			t.Fatalf("one liar among five left %v", lacks(d))
		}
	})
}

func FuzzRead(f *testing.F) {
	s := newSealed(2)
	record := s.prove(s.prover(), s.runs(0, 1, 2, 3)).Append(nil)
	f.Add(uint16(0), []byte{}, uint16(0))
	f.Add(uint16(len(record)-40), []byte{1, 2, 3}, uint16(0))
	// The input is only a patch to an epoch, which is proven whole.
	fuzz.Limit{Fixed: 256 << 10}.Run(f, func(t *testing.T, at uint16, patch []byte, cut uint16) {
		if d, err := s.prover().Read(patched(record, at, patch, cut)); err == nil {
			onlyTrue(t, d)
		}
	})
}

// BenchmarkEpoch proves epochs of 300-byte entries on one core, from the shares of
// four servers of which two hold parity.
func BenchmarkEpoch(b *testing.B) {
	for _, shape := range [][2]int{{600, 5}, {300, 10}, {15, 10}, {1, 1}} {
		b.Run(fmt.Sprintf("%d batches of %d", shape[0], shape[1]), func(b *testing.B) {
			h := fixture.New().Enroll("web-1", 1)
			before := h.Begin()
			s := sealEpoch(h, shape[0], shape[1], 300)
			runs := s.runs(1, 3, 6, 8)
			prover := &Prover{Cluster: s.Cluster, Stream: h.Stream(), Arena: NewArena()}
			b.ReportAllocs()
			for b.Loop() {
				prover.Known = before
				if _, n, _ := s.prove(prover, runs).Opened(); n != shape[0]*shape[1] {
					b.Fatalf("%d entries were opened", n)
				}
				prover.Arena.Free()
			}
			b.ReportMetric(float64(b.N*shape[0]*shape[1])/b.Elapsed().Seconds(), "entries/s")
		})
	}
}
