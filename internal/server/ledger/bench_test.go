package ledger

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// BenchmarkBeat is all of the ledger's work for 2,048 batches of 40,000 hosts, without the count of echoes.
// It reports each step's median for one batch. Give it -benchtime 1000x.
func BenchmarkBeat(b *testing.B) {
	b.Run("agreed after 20 ms", func(b *testing.B) { benchmarkBeat(b, 4) })
	b.Run("agreed after 1.6 s", func(b *testing.B) { benchmarkBeat(b, 320) })
}

const batchesInBeat = 32 * parcel.MaxItems

type fleet struct {
	*bench
	hosts   []fleetHost
	offered uint64
	share   []byte
	spent   map[string][]time.Duration
}

type fleetHost struct {
	stream *StreamState
	epoch  *EpochState
	last   chain.SignedHeader
}

func (f *fleet) addHosts(count int) {
	f.startCommitting()
	first := *f.world.Enroll("web", 1).Begin()
	for i := range count {
		c := first
		c.Enrollment.Host = fmt.Sprint("web-", i)
		s := f.Stream(c.Stream())
		if _, err := s.Refill(Repaired{Checkpoint: &c}); err != nil {
			f.t.Fatal(err)
		}
		last := chain.SignedHeader{Header: chain.Header{Checkpoint: c.Hash(), FirstSeq: c.FirstSeq}, Fingerprint: c.Hash()}
		f.hosts = append(f.hosts, fleetHost{stream: s, epoch: s.loaded[1], last: last})
	}
	rand.Shuffle(len(f.hosts), func(i, j int) { f.hosts[i], f.hosts[j] = f.hosts[j], f.hosts[i] })
}

func (f *fleet) time(step string, work func()) {
	began := time.Now()
	work()
	f.spent[step] = append(f.spent[step], time.Since(began))
}

func (f *fleet) offerParcel(burst *Burst) {
	defer f.Submit(burst)
	arrived := &commit.Parcel{Places: parcel.First(parcel.MaxItems), FirstID: f.offered}
	hosts := f.hosts[f.offered%uint64(len(f.hosts)):][:parcel.MaxItems]
	for some := range slices.Chunk(hosts, warmedAtOnce) {
		for i := range some {
			some[i].stream.WarmFor(some[i].epoch)
		}
		for i := range some {
			some[i].stream.WarmName()
		}
		for i := range some {
			f.offerBatch(&some[i], arrived, burst)
		}
	}
}

func (f *fleet) offerBatch(host *fleetHost, arrived *commit.Parcel, burst *Burst) {
	h := &host.last
	h.Index, h.FirstSeq, h.Prev = h.Index+1, h.NextSeq(), h.Fingerprint
	h.Count, h.Size = 5, uint32(4*len(f.share))
	binary.BigEndian.PutUint64(h.Fingerprint[:], f.offered)
	offer := Offer{Vote: agree.ForNamedBatch(host.stream.id, 1, h, h.Fingerprint), Parcel: arrived, IsMarked: true, Epoch: host.epoch}
	offer.Record.Share = chain.Share{SignedHeader: *h, Data: f.share}
	offer.Answer = commit.Answer{To: f.outbox, ID: f.offered, Hash: offer.Vote.Name, NeedsSecuring: true, Parcel: arrived}
	f.offered++
	passes := func() error { return nil }
	_, err := host.stream.EnterAtOnce(&offer, burst, passes)
	if err == ErrWouldWait {
		_, err = host.stream.Enter(&offer, burst, passes)
	}
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) carryOut(ballots []Ballot, reached state, queue *decisions) {
	f.decide(ballots, reached)
	f.carryOutAll(f.t.Context(), queue.pending, &f.running)
	queue.pending = queue.pending[:0]
}

func (f *fleet) awaitStored(batches int) {
	for batches > 0 {
		stored, err := f.AwaitStored(f.t.Context(), nil)
		if err != nil {
			f.t.Fatal(err)
		}
		batches -= len(stored)
	}
}

func benchmarkBeat(b *testing.B, beatsToAgree int) {
	const beatsToSecure = 5
	f := &fleet{bench: openBenchIn(b, b.TempDir(), store.Options{}), share: make([]byte, 440), spent: map[string][]time.Duration{}}
	f.addHosts(40_000)
	var beats [][]Ballot
	var proposals []Proposal
	var votes []byte
	for b.Loop() {
		f.time("enter", func() {
			burst := f.newBurst()
			for range batchesInBeat / parcel.MaxItems {
				f.offerParcel(burst)
			}
		})
		f.time("vote", func() {
			proposals, votes = f.TakeProposals(proposals, votes)
			f.NoteSynced(proposals)
			f.PruneFiled(3 * len(proposals))
		})
		var ballots []Ballot
		for i := range proposals {
			ballots = append(ballots, proposals[i].Ballot)
		}
		beats = append(beats, ballots)

		if due := len(beats) - 1 - beatsToAgree; due >= 0 {
			f.time("store", func() { f.carryOut(beats[due], agreed, &f.toStore) })
			f.awaitStored(batchesInBeat)
		}
		if len(beats) > beatsToAgree+beatsToSecure {
			f.time("secure", func() { f.carryOut(beats[0], secured, &f.toSign) })
			f.committer.WakeSigner()
			beats = beats[1:]
		}
	}
	for step, times := range f.spent {
		slices.Sort(times)
		b.ReportMetric(float64(times[len(times)/2])/batchesInBeat, "ns/"+step)
	}
}
