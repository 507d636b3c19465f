package refill

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R41. A host of release 42feac1f counts a word on an unmarked batch like a receipt.
func TestAWordListsAnUnmarkedBatchOnlyOnceSevenHaveStoredIt(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.HasOldHosts = true
		h, checkpoint := s.begin("frozen")
		batch := h.Batch(chain.More, []byte("the break-in"))
		s.plant(servers(0, 1, 2), checkpoint, batch)
		s.awaitWhole(everyone)
		s.offer(h, servers(0, 1, 2), checkpoint, batch)
		if !s.holders(h, batch).Has(0) || s.givesWord(h, 0, checkpoint, batch) {
			t.Fatal("three servers are to hold the batch, and not to vouch for it")
		}

		s.stop(servers(0))
		s.start(servers(0))
		s.awaitWhole(everyone)
		s.save(h, everyone, checkpoint, batch)
		if !s.givesWord(h, 0, checkpoint, batch) {
			t.Error("all have stored the batch, and the word leaves it out")
		}
	})
}

// plant restarts some servers with a batch that a release without agreement has stored.
func (s *site) plant(holders disperse.Set, c *chain.Checkpoint, batch *chain.Batch) {
	s.t.Helper()
	s.stop(holders)
	for i := range holders.All() {
		disk, err := store.Open("/data/store", store.Options{FS: s.nodes[i].Disk(), Owner: store.OwnerOf(s.Cluster.ID(), i)})
		if err != nil {
			s.t.Fatal(err)
		}
		record := store.Record{Stream: c.Stream(), Epoch: c.Epoch, Received: time.Now().UnixMicro(), Share: fixture.ShareOf(batch, i)}
		if err := errors.Join(disk.Append([]store.Record{record}), disk.Close()); err != nil {
			s.t.Fatal(err)
		}
	}
	s.start(holders)
}

// givesWord challenges a server, and reports whether its word lists a batch.
func (s *site) givesWord(h *fixture.Host, i int, c *chain.Checkpoint, batch *chain.Batch) bool {
	s.t.Helper()
	conn, _, err := wire.DialFrom(s.t.Context(), s.outside, s.Cluster, i, wire.AsEmitter(h.Key, h.Enrollment))
	if err != nil {
		s.t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	exchange := func(question, answer wire.Message) {
		if err := conn.Send(question); err != nil {
			s.t.Fatal(err)
		}
		for {
			frame, err := conn.Receive()
			if err != nil {
				s.t.Fatal(err)
			}
			if frame.Decode(answer) == nil {
				return
			}
		}
	}
	var held wire.Held
	exchange(offers.Checkpoint(0, wire.Urgent, c), new(wire.Ack))
	exchange(&wire.AskHeld{Nonce: chain.NewWordNonce(chain.Only(batch.Index))}, &held)
	return slices.ContainsFunc(held.Word.Indexes, func(listed chain.Range) bool { return listed.Has(batch.Index) })
}
