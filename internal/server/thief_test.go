package server_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// receiptFor offers a checkpoint, and returns the server's receipt if it gives one.
func (l *line) receiptFor(c *chain.Checkpoint) (receipt chain.Receipt, isGiven bool) {
	offer, _ := l.offerOf(c, wire.Urgent)
	l.conn.SetDeadline(time.Now().Add(patience))
	l.conn.Send(offer)
	var ack wire.Ack
	if f, err := l.conn.Receive(); err != nil || f.Decode(&ack) != nil {
		return receipt, false
	}
	receipt = chain.Receipt{Commit: ack.Commit, Leaf: ack.First, Path: ack.Proof}
	return receipt, receipt.Covers(l.b.Cluster, l.b.Cluster.Version, c.Hash())
}

// validEntries rebuilds a host as an investigator does.
func (b *bench) validEntries(h *fixture.Host) (map[uint64]string, *rebuild.Report) {
	return b.validEntriesGiven(h, nil)
}

func (b *bench) validEntriesGiven(h *fixture.Host, receiptsFile []byte) (map[uint64]string, *rebuild.Report) {
	return b.rebuild(rebuild.Request{Host: h.Enrollment.Host, Receipts: receiptsFile, TrustReceipts: true})
}

func (b *bench) rebuild(request rebuild.Request) (map[uint64]string, *rebuild.Report) {
	return b.rebuildOn(machine.Real{}, request)
}

// rebuildOn needs a machine with the real disk.
func (b *bench) rebuildOn(on machine.Machine, request rebuild.Request) (map[uint64]string, *rebuild.Report) {
	check := func(err error) {
		if err != nil {
			b.t.Fatal(err)
		}
	}
	dir := b.t.TempDir()
	id, _, err := identity.Create(filepath.Join(dir, "identity"), identity.Investigator, "investigator")
	check(err)
	grant := &trust.Grant{Holder: "investigator", Link: trust.PublicKey(id.Link()), Hosts: []string{"*"}, NotAfter: daysAgo(-1)}
	check(grant.Sign(b.Cluster, b.Authority))
	check(id.Install(identity.EncodeGrant(grant)))
	check(os.WriteFile(filepath.Join(dir, "cluster.json"), b.Cluster.Marshal(), 0o600))
	investigator, err := rebuild.ConnectOn(on, filepath.Join(dir, "cluster.json"), id.Dir)
	check(err)
	defer investigator.Close()
	entries := map[uint64]string{}
	report, err := investigator.Rebuild(b.t.Context(), request, func(e rebuild.Entry) error {
		entries[e.Seq] = string(e.Data)
		return nil
	})
	check(err)
	return entries, report
}

// A thief tries to replace entries that were saved before the theft (P1, P2, P4). He has three
// servers, and a fourth was down for a part of the epoch.
//
// All servers hold sixteen badly signed decoys at the low indexes of the epoch, and he offers a
// checkpoint that takes a saved number. If that were saved, it would overrule the true batches (R9, R21).
func TestDecoysDoNotLetACheckpointTakeTheNumbersOfSavedEntries(t *testing.T) {
	underBothRules(t, testDecoysDoNotLetACheckpointTakeTheNumbersOfSavedEntries)
}

func testDecoysDoNotLetACheckpointTakeTheNumbersOfSavedEntries(t *testing.T, b *bench) {
	honest, late, liars := all[:6], 6, all[7:]
	b.start(honest...)
	b.start(liars...)
	h := b.Enroll("web-1", 1)
	checkpoint := h.Begin()
	fromTheStart := clone(h)
	saved := []any{checkpoint}
	for seq := 1; seq < 20; seq++ {
		saved = append(saved, h.Batch(chain.More, fmt.Appendf(nil, "entry %d", seq)))
	}
	beforeTheBreakIn := h.Tip
	const truth, lie = "root login from 203.0.113.7", "nothing happened"
	saved = append(saved, h.Batch(chain.More, []byte(truth)))
	b.write(h, honest, saved...)
	b.write(h, liars, saved...)

	// The theft. The thief has the header key, and is even given the ticket keys that the host has
	// erased. He has no earlier key for entries or batches.
	fromTheStart.Epoch.Sealer.EntryKey[0]++
	fromTheStart.Epoch.Sealer.BatchKey[0]++
	for range 100 {
		fromTheStart.Epoch.Sealer.Append(h.Now, nil) // so that all decoys end beyond entry 20
	}
	decoys := []any{checkpoint}
	for range 16 {
		decoys = append(decoys, unsignedBatch(fromTheStart))
	}
	decoys = append(decoys, fromTheStart.Batch(chain.More))

	// The fourth server takes the decoys as it comes back, since those positions are free there. The liars
	// serve them too. Repair does not spread them, but they must do no harm even on the holders' disks.
	for _, i := range liars {
		b.wipe(i)
	}
	b.stop(honest...)
	b.plant(all, decoys...)
	b.start(all...)
	b.ready(all...)
	for _, i := range all {
		b.eventually("it holds the decoys", func() bool { return b.missing(i, h.Stream(), decoys) == 0 })
	}

	thief := clone(h)
	thief.Tip = beforeTheBreakIn
	next := thief.Begin()
	witnessed := chain.Witnessed{Epoch: next.Epoch, Checkpoint: next.Hash()}
	var fooled []int
	for _, i := range all {
		if receipt, isGiven := b.dial(h, i).receiptFor(next); isGiven {
			witnessed.Receipts = append(witnessed.Receipts, receipt)
			fooled = append(fooled, i)
		}
	}
	if len(fooled) > 0 && fooled[0] < late {
		t.Errorf("servers %v give receipts to a checkpoint that takes the number of a saved entry", fooled)
	}
	thief.Epoch.Sealer.Append(h.Now, []byte(lie))
	forged := thief.Epoch.Signer.Sign(thief.Epoch.Sealer.Cut(h.Now, chain.Notes{Witnessed: []chain.Witnessed{witnessed}}, chain.Stop))
	b.write(h, fooled, next, forged)

	entries, report := b.validEntries(h)
	if entries[20] != truth {
		t.Errorf("entry 20 was saved as %q, and is rebuilt as %q, valid; the verdict is %v", truth, entries[20], report.Verdict)
		for _, finding := range report.Findings {
			t.Logf("%v, %d to %d: %s", finding.Kind, finding.First, finding.Last, finding.Detail)
		}
	}
}

// Whoever has a copy of a host's memory can give a decoy to a server that has missed a saved batch, and
// repair then puts that batch beside it. Here all peers hold both. A server that has lost its disk
// must still give no second receipt for the position (R9, R16).
func TestADecoyDoesNotHideASignedRivalFromANewDisk(t *testing.T) {
	b := newBench(t).withOldHosts()
	b.start(all...)
	b.ready(all...)
	h := b.Enroll("web-1", 1)
	checkpoint := h.Begin()
	snapshot := clone(h)
	first := h.Batch(chain.More, []byte("true"))
	rival := clone(snapshot).Batch(chain.More, []byte("false"))
	var decoy, voucher *chain.Batch
	for decoy == nil || bytes.Compare(decoy.Fingerprint[:], first.Fingerprint[:]) < 0 {
		thief := clone(snapshot)
		decoy, voucher = unsignedBatch(thief), thief.Batch(chain.More, []byte("chains to the decoy"))
	}
	b.stop(all[6:]...)
	b.plant(all[6:], checkpoint, decoy) // as releases up to 93b3c97c took it
	b.start(all[6:]...)
	b.ready(all...)
	b.write(h, all[:6], checkpoint, first)
	b.write(h, all[6:], checkpoint, voucher)
	b.stop(all[:6]...)
	b.plant(all[:6], checkpoint, decoy, voucher) // repair does not spread it
	b.start(all[:6]...)
	b.ready(all...)
	for _, i := range all {
		b.eventually("repair", func() bool { return b.missing(i, h.Stream(), []any{first, decoy}) == 0 })
	}

	// A real refill takes days. Here the thief has to be quick.
	b.wipe(0)
	b.withRealEchoes(0)
	b.start(0)
	l := b.dial(h, 0)
	opening, _ := l.offerOf(checkpoint, wire.Backfill)
	offer, _ := l.offerOf(rival, wire.Urgent)
	l.conn.Queue(opening)
	l.conn.Send(offer)
	for {
		f, err := l.conn.Receive()
		if err != nil {
			t.Fatal(err)
		}
		switch f.Kind {
		case wire.KindAck:
			t.Fatal("server 0 has given receipts for two batches at one position, although nine honest peers hold the first")
		case wire.KindRefusal:
			return
		}
	}
}

// A server with a new disk cannot settle a stream of which too few peers serve a batch. Whoever offers
// it that batch has to show the signature, at any priority (R10).
func TestAServerThatFillsInRefusesAWorthlessSignature(t *testing.T) {
	b := newBench(t).withOldHosts()
	h := b.Enroll("web-1", 1)
	checkpoint := h.Begin()
	unsigned := unsignedBatch(clone(h))
	b.plant(all[1:], checkpoint, unsigned)
	b.start(all...)
	b.ready(all...)

	for _, priority := range []wire.Priority{wire.Backfill, wire.Urgent} {
		l := b.dial(h, 0)
		opening, _ := l.offerOf(checkpoint, wire.Backfill)
		offer, _ := l.offerOf(unsigned, priority)
		l.conn.SetDeadline(time.Now().Add(patience))
		l.conn.Queue(opening)
		l.conn.Send(offer)
		var refusal wire.Refusal
		for {
			f, err := l.conn.Receive()
			if err != nil {
				t.Fatalf("at priority %d the batch is not refused: %v", priority, err)
			}
			if f.Decode(&refusal) == nil {
				break
			}
		}
		if refusal.Reason.Code != wire.CodeInvalid {
			t.Errorf("at priority %d the refusal is: %s", priority, refusal.Reason.Text)
		}
	}
	if b.missing(0, h.Stream(), []any{unsigned}) == 0 {
		t.Error("the server holds the batch")
	}
}

// A fingerprint does not cover the signature, and a server takes a batch on its ticket. If a thief could
// give a new disk a saved batch with a spoiled signature, the server would compare equal with its peers.
// The operator replaces each disk only when all are level, and the signature must last (P1, P4).
func TestAThiefCannotSpoilTheSignatureOfASavedBatchOnANewDisk(t *testing.T) {
	underBothRules(t, testAThiefCannotSpoilTheSignatureOfASavedBatchOnANewDisk)
}

func testAThiefCannotSpoilTheSignatureOfASavedBatchOnANewDisk(t *testing.T, b *bench) {
	b.start(all...)
	h := b.Enroll("web-1", 1)
	checkpoint, saved := h.Begin(), h.Batch(chain.More, []byte("the break-in"))
	b.write(h, all, checkpoint, saved)

	spoiled := *saved
	spoiled.Signature[0]++
	for i := range spoiled.Tickets {
		// These are the best that he can make. They would be good if the host had kept the key.
		spoiled.Tickets[i] = spoiled.Ticket(&h.Epoch.Signer.Tickets[i])
	}
	for _, i := range all {
		b.wipe(i)
		b.start(i)
		// A real refill takes days. Here the thief has to be quick.
		l := b.dial(h, i)
		first, _ := l.offerOf(checkpoint, wire.Backfill)
		second, _ := l.offerOf(&spoiled, wire.Backfill)
		l.conn.Queue(first)
		l.conn.Send(second)
		b.eventually("the server is level", func() bool {
			status := b.servers[i].Status()
			return status.State == chain.Ready && status.Unsettled == 0 && status.BehindEntries == 0
		})
	}

	time.Sleep(3 * time.Second) // for a few more comparisons
	var without []int
	for _, i := range all {
		if b.missing(i, h.Stream(), []any{saved}) > 0 {
			without = append(without, i)
		}
	}
	if len(without) > 0 {
		t.Errorf("servers %v say that they are level, and have lost the saved batch's signature", without)
	}
}
