package server_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestAFetchLeavesOutWhatItExcepts(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	items := epoch(h, 10, chain.Stop)
	b.plant(all, items...)
	b.start(all...)
	client := wire.NewClient(b.Cluster, wire.AsServer(b.Servers[1].Link()))
	defer client.Close()

	question := fetchAll(h)
	question.Want = wire.Headers | wire.Data
	question.Except = []chain.Range{{First: 7, Last: 8}, {First: 0, Last: 2}, {First: 8, Last: 8}, {First: 10, Last: 99}, {First: 5, Last: 4}}
	var sent []uint32
	err := client.Ask(t.Context(), 0, question, func(frame wire.Frame) error {
		var run wire.HeldRun
		if err := frame.Decode(&run); err != nil {
			return err
		}
		shares, err := chain.ParseRun(nil, run.Run)
		for _, share := range shares {
			batch := items[share.Index].(*chain.Batch)
			if share.SignedHeader != batch.SignedHeader || !slices.Equal(share.Data, batch.Codeword.Share(0)) {
				t.Errorf("batch %d is not as it was written", share.Index)
			}
			sent = append(sent, share.Index)
		}
		return err
	})
	if err != nil || !slices.Equal(sent, []uint32{3, 4, 5, 6, 9}) {
		t.Errorf("it sends the batches %v, and ends with %v", sent, err)
	}
}

// The longest epoch has more holes than one question can name.
func TestThreeServersFillScatteredHoles(t *testing.T) {
	b := newBench(t)
	random := rand.New(rand.NewPCG(1, 1))
	var fleet []smallHost
	for i, batches := range []int{30, 350, 1000} {
		h := b.Enroll(fmt.Sprint("web-", i), 1)
		items := epoch(h, batches, chain.Stop)
		fleet = append(fleet, smallHost{stream: h.Stream(), items: items})
		b.plant(all[:7], items...)
		for _, slow := range all[7:] {
			b.plant([]int{slow}, withHoles(items, random)...)
		}
	}
	b.start(all...)
	for _, slow := range all[7:] {
		b.level(slow)
		for _, h := range fleet {
			if n := b.missing(slow, h.stream, h.items); n > 0 {
				t.Errorf("server %d lacks %d records of %v", slow, n, h.stream)
			}
		}
	}
}

// A host is stolen after its first batch was saved. The thief gives each server another second
// batch, so that repair can never fill that index. Server 0 has a new disk, and his rival of the
// first batch has reached it before repair did. It must still come to hold the saved one.
func TestARivalBelowAHoleDoesNotHideASavedBatch(t *testing.T) {
	underBothRules(t, testARivalBelowAHoleDoesNotHideASavedBatch)
}

func testARivalBelowAHoleDoesNotHideASavedBatch(t *testing.T, b *bench) {
	h := b.Enroll("web-1", 1)
	checkpoint := h.Begin()
	rival := clone(h).Batch(chain.More, []byte("nothing happened"))
	saved := h.Batch(chain.More, []byte("the break-in"))
	b.plant(all[:1], checkpoint, rival)
	for _, i := range all[1:] {
		b.plant([]int{i}, checkpoint, saved, clone(h).Batch(chain.More, []byte{byte(i)}))
	}

	b.start(all...)
	b.ready(0)
	if b.missing(0, h.Stream(), []any{saved}) > 0 {
		t.Errorf("the server lacks the saved batch, and its status is %+v", b.servers[0].Status())
	}
}

// Over many disk replacements a thief has spread more rivals than a server keeps for one position.
// Server 0 has a new disk, and they have reached it before the saved record did. While it has a
// place left it must take the saved one. With none left, it must not pass for whole.
func TestAServerWithNoPlaceForASavedRecordStaysUnsettled(t *testing.T) {
	// Each returns what a host has saved, and so many rivals of its last record.
	kinds := map[string]func(h *fixture.Host, rivals int) (saved, stolen []any){
		"checkpoint": func(h *fixture.Host, rivals int) (saved, stolen []any) {
			for range rivals {
				stolen = append(stolen, clone(h).Begin())
			}
			return []any{h.Begin()}, stolen
		},
		"batch": func(h *fixture.Host, rivals int) (saved, stolen []any) {
			checkpoint := h.Begin()
			stolen = []any{checkpoint}
			for i := range rivals {
				stolen = append(stolen, clone(h).Batch(chain.More, []byte{byte(i)}))
			}
			return []any{checkpoint, h.Batch(chain.More, []byte("the break-in"))}, stolen
		},
	}
	for kind, write := range kinds {
		start := func(t *testing.T, rivals int) (b *bench, stream chain.Stream, saved []any) {
			b = newBench(t).withOldHosts()
			h := b.Enroll("web-1", 1)
			saved, stolen := write(h, rivals)
			b.plant(all[:1], stolen...)
			b.plant(all[1:], saved...)
			b.start(all...)
			return b, h.Stream(), saved
		}
		t.Run("one place for a "+kind, func(t *testing.T) {
			b, stream, saved := start(t, chain.MaxCandidates-1)
			b.level(0)
			if n := b.missing(0, stream, saved); n > 0 {
				t.Errorf("the server lacks %d saved records", n)
			}
		})
		t.Run("no place for a "+kind, func(t *testing.T) {
			b, stream, saved := start(t, chain.MaxCandidates)
			b.ready(0)
			status := b.servers[0].Status()
			if b.missing(0, stream, saved) > 0 && status.Unsettled != 1 {
				t.Errorf("the server lacks a saved record, and says %+v", status)
			}
			knownbug.Expect(t, "old rivals keep their places", func(t testing.TB) {
				if n := b.missing(0, stream, saved); n > 0 {
					t.Errorf("the server lacks %d saved records", n)
				}
			})
		})
	}
}

// A host is stolen in the middle of an epoch, so the thief can sign rivals of a batch that it
// has saved. Whenever server 0 has a new disk he offers it one, and three liars serve the same,
// which makes four for repair. Meanwhile the four honest holders are never all in reach. When
// they are, the other honest servers must still have a place for the saved batch.
func TestAThiefWhoOutlastsManyDisksCannotCrowdOutASavedBatch(t *testing.T) {
	underBothRules(t, testAThiefWhoOutlastsManyDisksCannotCrowdOutASavedBatch)
}

func testAThiefWhoOutlastsManyDisksCannotCrowdOutASavedBatch(t *testing.T, b *bench) {
	others, holders, liars := all[:3], all[3:7], all[7:]
	h := b.Enroll("web-1", 1)
	checkpoint := h.Begin()
	beforeTheBatch := clone(h)
	saved := h.Batch(chain.More, []byte("the break-in"))
	b.plant(holders, checkpoint, saved)
	b.start(others...)

	for disk := range chain.MaxCandidates {
		// The rival has a flawless header, and the best tickets that the thief can make.
		rival := clone(beforeTheBatch).Batch(chain.More, []byte{byte(disk)})
		thief := clone(h)
		for i := range rival.Tickets {
			rival.Tickets[i] = rival.Ticket(&thief.Epoch.Signer.Tickets[i])
		}
		holdsRival := func(server int) bool { return b.missing(server, h.Stream(), []any{rival}) == 0 }

		// The liars deny everything until the new disk has had the offer.
		empty := append([]int{0}, liars...)
		for _, i := range empty {
			b.wipe(i)
		}
		b.start(empty...)
		b.start(holders[1:]...)
		l := b.dial(h, 0)
		l.takes(checkpoint)
		l.offer(rival)
		l.takes(checkpoint) // once this is answered, all before it is on the disk
		b.stop(holders...)
		if !holdsRival(0) {
			continue
		}

		b.stop(liars...)
		b.plant(liars, checkpoint, rival)
		b.start(liars...)
		b.eventually("the rival spreads", func() bool { return holdsRival(1) && holdsRival(2) })
	}

	b.start(holders...)
	for _, i := range others {
		b.eventually("the saved batch is repaired", func() bool { return b.missing(i, h.Stream(), []any{saved}) == 0 })
	}
}
