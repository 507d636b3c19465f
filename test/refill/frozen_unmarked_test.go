//go:build !race

package refill

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This is TestAFrozenHostsReceiptsDoNotOutliveTheirDisks in a cluster that has yet to switch to agreement.
func TestAFrozenHostsUnmarkedReceiptsDoNotOutliveTheirDisks(t *testing.T) {
	onSite(t, false, func(t *testing.T, s *site) {
		early := servers(0, 1, 2, 3)
		h, checkpoint := s.begin("frozen")
		batch := h.Batch(chain.More, []byte("the break-in"))

		// Nobody can repair the batch before the disk is gone.
		s.deafen(everyone&^early, servers(0))
		signers := s.offer(h, early, checkpoint, batch)
		s.replaceDisks(servers(0))
		s.letHear(everyone, everyone)
		s.awaitWhole(everyone)

		holders := s.holders(h, batch)
		canBeCounted := signers.Len()+disperse.Liars >= disperse.Quorum
		if canBeCounted && holders.Len() < disperse.Needed {
			t.Errorf("the servers %010b have signed, all are whole, and the batch is on %010b", signers, holders)
		}
	})
}

// R36 and R41. A host counts a word like a receipt, and can be frozen just as well while it collects those.
func TestAWordListsAnUnmarkedBatchOnlyOnceSevenHaveStoredIt(t *testing.T) {
	onSite(t, false, func(t *testing.T, s *site) {
		h, checkpoint := s.begin("frozen")
		batch := h.Batch(chain.More, []byte("the break-in"))
		s.offer(h, servers(0, 1, 2), checkpoint, batch)
		if !s.holders(h, batch).Has(0) || s.givesWord(h, 0, checkpoint, batch) {
			t.Fatal("three servers are to store the batch, and not to vouch for it")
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

// R37. While three servers are down, each of the other seven is needed, whatever its release.
// While none is, more echoes come after the record is secured.
func TestServersWithoutEchoesHoldUpNoReceiptBeforeTheSwitch(t *testing.T) {
	for name, c := range map[string]struct{ earlier, down disperse.Set }{
		"one":                  {servers(6), servers(7, 8, 9)},
		"six":                  {servers(1, 2, 3, 4, 5, 6), servers(7, 8, 9)},
		"three, and none down": {earlier: servers(4, 5, 6)},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, false, func(t *testing.T, s *site) {
				up := s.besideEarlierReleases(c.earlier, c.down)
				h := s.Enroll("web-1", 1)
				checkpoint := h.Begin()
				batch := h.Batch(chain.More, []byte("during the upgrade"))
				s.save(h, up&^c.earlier, checkpoint, batch)

				// A server that starts again has to ask its peers.
				s.stop(servers(0))
				s.start(servers(0))
				time.Sleep(linksAreMade)
				s.save(h, servers(0), checkpoint, batch)
			})
		})
	}
}

func TestAServerWithoutEchoesCountsForNothingAfterTheSwitch(t *testing.T) {
	onSite(t, true, func(t *testing.T, s *site) {
		earlier := servers(6)
		up := s.besideEarlierReleases(earlier, servers(7, 8, 9))
		h := s.Enroll("web-1", 1)
		if signers := s.offer(h, up&^earlier, h.BeginWithMark(false)); signers != 0 {
			t.Errorf("six servers were offered a checkpoint, and %010b have signed", signers)
		}
	})
}

const linksAreMade = 3 * time.Second

// besideEarlierReleases has some servers treat their peers as release e74b3cf8 does, stops others, and returns all that are up.
func (s *site) besideEarlierReleases(earlier, down disperse.Set) (up disperse.Set) {
	story := silentAbout(wire.KindAskEchoes)
	story.KnowsNoEchoes = true
	s.tell(earlier, story)
	s.takeOver(earlier)
	s.stop(down)
	time.Sleep(linksAreMade)
	return everyone &^ down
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
