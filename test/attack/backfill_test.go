package attack

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// offerBehindBackfill offers a batch twice in one go, first as backfill, and notes the receipt if one comes.
func (h *host) offerBehindBackfill(t *testing.T, server int, p *part) {
	conn, _, err := wire.DialFrom(t.Context(), h.site.office, h.site.Cluster, server, wire.AsEmitter(h.Key, h.Enrollment))
	check(t, err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(pushingTime))
	var share wire.OfferedShare
	share.Set(p.batch, server)
	check(t, conn.Queue(offers.Checkpoint(0, wire.Backfill, p.checkpoint)))
	check(t, conn.Queue(offers.Share(0, wire.Backfill, &share)))
	check(t, conn.Send(offers.Share(0, wire.Urgent, &share)))
	for f, err := conn.Receive(); err == nil; f, err = conn.Receive() {
		if f.Kind == wire.KindAck {
			_, err := h.take(server, f, []*part{nil, p, p})
			check(t, err)
		}
	}
}

// R9 and R37. The host's last unmarked batch reaches one honest server before the switch. A thief's marked checkpoint takes
// its numbers, and is agreed. Backfill needs no vote, so a relay can have one of those voters store the batch by the word of four.
// If that server also signed for it, the batch would be saved, and a rebuild would rule it out in favour of the thief's epoch.
func TestAnOfferBehindBackfillGetsNoReceiptAgainstAVote(t *testing.T) {
	const first, voter, storer = 3, 6, 9
	onSimulatedTime(t, unmarked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("switching")
		s.holdRepair(everyone, h.name()).Store(true)
		h.epoch(t, 1, chain.More)
		h.save(t)
		f := steal(t, h)
		own := h.batch(perBatch, chain.More)
		h.push(t, servers(first), own)

		s.switchToAgreement()
		s.tellPeers(accomplices, "", agreesOnlyFor(servers(storer)))
		stolen := []*part{f.thief.begin(), f.thief.batch(perBatch, chain.More)}
		f.thief.push(t, laggards.With(voter), stolen...)
		if stored := s.holdersOf(t, everyone, stolen[1]); stored != servers(storer) {
			t.Fatalf("the thief's epoch is on servers %010b", stored)
		}
		time.Sleep(15 * time.Second) // the other voters give the thief's offers up

		s.tellPeers(accomplices, "", agreesToAll)
		h.push(t, servers(4, 5), own)
		h.offerBehindBackfill(t, voter, own)
		signers := own.acked | accomplices // who sign anything
		if signers.Len() < disperse.Quorum {
			return
		}
		t.Errorf("servers %010b have signed for the host's batch, although its rival is agreed", signers)
		lie := f.inPlaceOfTheHost(chain.Position{Epoch: 1, Index: 1}, stolen...)
		o := s.investigator(t).hearsFirst(accomplices, lie).hears(servers(storer), nil).hears(servers(first), down).rebuild(t, whole(h))
		if slices.ContainsFunc(o.valid, isThiefs) {
			t.Errorf("it is saved, and the thief's entries are valid in its place: %v", o)
		}
	})
}
