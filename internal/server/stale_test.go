package server_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/rebuild"
)

// signedBy returns the receipts of some servers for a hash, without asking them.
func (b *bench) signedBy(servers []int, hash chain.Hash, now int64) (receipts []chain.Receipt) {
	for _, i := range servers {
		r := chain.Receipt{Commit: chain.Commit{Server: uint8(i), Time: now, ClusterVersion: b.Cluster.Version, Size: 1}}
		r.Sign(b.Cluster.ID(), merkle.Build([]chain.Hash{hash}).Root(), b.Servers[i].Link())
		receipts = append(receipts, r)
	}
	return receipts
}

// A host's memory is copied. The thief has server 0 sign a checkpoint that takes the host's next numbers, and keeps
// the receipt while that server gets a new disk. Later he takes three servers, and has three honest ones sign too.
// The other four, with the liars, save what the host writes at those numbers. There are never four faults at once (R21, R36).
func TestAStaleReceiptDoesNotOverruleWhatAHostSavesLater(t *testing.T) {
	const truth, lie = "root login from 203.0.113.7", "nothing happened"
	holders, fooled, liars := all[:4], all[4:7], all[7:]
	b := newBench(t).withOldHosts()
	b.start(all...)
	b.ready(all...)
	h := b.Enroll("web-1", 1)
	checkpoint := h.Begin()
	b.write(h, all, checkpoint, h.Batch(chain.More, []byte("before the theft")))

	thief := clone(h)
	rival := thief.Begin()
	witnessed := chain.Witnessed{Epoch: rival.Epoch, Checkpoint: rival.Hash()}
	collect := func(server int) {
		receipt, isGiven := b.dial(h, server).receiptFor(rival)
		if !isGiven {
			t.Fatalf("server %d gives the thief no receipt", server)
		}
		witnessed.Receipts = append(witnessed.Receipts, receipt)
	}
	collect(0)
	b.wipe(0)
	b.start(0)
	b.level(0)

	b.stop(liars...)
	for _, i := range fooled {
		collect(i)
	}
	witnessed.Receipts = append(witnessed.Receipts, b.signedBy(liars, rival.Hash(), h.Now)...)
	thief.Epoch.Sealer.Append(h.Now, []byte(lie))
	forged := thief.Epoch.Signer.Sign(thief.Epoch.Sealer.Cut(h.Now, chain.Notes{Witnessed: []chain.Witnessed{witnessed}}, chain.Stop))
	b.write(h, fooled, rival, forged)

	// The liars now say that they hold nothing.
	for _, i := range liars {
		b.wipe(i)
	}
	b.start(liars...)
	b.ready(all...)
	signers := append(holders[:len(holders):len(holders)], liars...)
	b.write(h, holders, checkpoint, h.Batch(chain.Turn, []byte(truth)))
	var file chain.LastSaved
	for range 3 {
		next := h.Begin()
		own := chain.Witnessed{Epoch: next.Epoch, Checkpoint: next.Hash(), Receipts: b.signedBy(signers, next.Hash(), h.Now)}
		h.Epoch.Sealer.Append(h.Now, []byte(truth))
		batch := h.Epoch.Signer.Sign(h.Epoch.Sealer.Cut(h.Now, chain.Notes{Witnessed: []chain.Witnessed{own}}, chain.Turn))
		h.Tip.Batch = batch.Fingerprint
		h.Tip.NextSeq = batch.NextSeq()
		b.write(h, holders, next, batch)
		file = chain.LastSaved{Checkpoint: next, Header: batch.SignedHeader, Receipts: b.signedBy(signers, batch.Fingerprint, h.Now)}
	}

	b.stop(liars...)
	b.plant(liars, rival, forged)
	b.start(liars...)
	b.eventually("repair has spread the thief's epoch", func() bool { return b.missing(0, h.Stream(), []any{rival, forged}) == 0 })

	entries, report := b.validEntriesGiven(h, file.PEM())
	for seq := uint64(2); seq <= 5; seq++ {
		if entries[seq] != truth {
			t.Errorf("with the receipts file, entry %d is rebuilt as %q; the findings are %+v", seq, entries[seq], report.Findings)
		}
	}

	entries, report = b.validEntries(h)
	for _, finding := range report.Findings {
		if finding.Kind == rebuild.Inserted && finding.First == 2 {
			t.Errorf("entry 2 was saved, and the rebuild says: %s", finding.Detail)
		}
	}
	for seq, entry := range entries {
		if entry == lie {
			t.Errorf("the thief's entry is valid as number %d", seq)
		}
	}
}
