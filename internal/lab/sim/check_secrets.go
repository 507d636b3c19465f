package sim

import (
	"crypto/ed25519"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// checkDisksKeepSecrets is the part of P3 that is about what lies on the disks:
// no entry in the clear, and no key share that is not wrapped (R13).
func (w *world) checkDisksKeepSecrets() {
	for _, c := range w.computers {
		if c.disk.Image(faultfs.KeepAll, 0).HasSynced([]byte(entryMarker)) {
			w.violated("P3", "the disk of %s has an entry in the clear", c.name)
		}
	}
	if len(w.record.saved) == 0 {
		return
	}
	checkpoint := pick(w.dice, w.record.saved...).checkpoint
	for _, n := range w.nodes {
		for _, generation := range n.keys.Keys {
			share, _, err := checkpoint.Unwrap(n.index, generation.Unwrap)
			if err == nil && n.disk.HasSynced(share[:]) {
				w.violated("P3", "the disk of %s has a key share that is not wrapped", n.name)
			}
		}
	}
}

// checkKeySharesAreRefused is the rest of P3. Three servers have three key shares,
// and must not get a fourth by asking: neither as peers, nor with a grant for another host.
func (w *world) checkKeySharesAreRefused() {
	nodes, target := shuffled(w.dice, w.nodes), pick(w.dice, w.streams...)
	asked, peer := nodes[0], nodes[1]
	_, key, err := ed25519.GenerateKey(nil)
	check(err)
	snoopers := []struct {
		who string
		as  *wire.Credentials
	}{
		{peer.name, wire.AsServer(peer.keys.Link())},
		{"an investigator of another host", wire.AsInvestigator(key, w.grant(trust.PublicKey(key), "another-host"))},
	}
	fetch := &wire.Fetch{Stream: target.id, Epochs: chain.Everything, Indexes: chain.Only(0), Want: wire.Checkpoints | wire.KeyShares}
	for _, snooper := range snoopers {
		gotKeyShare := false
		w.ask(snooper.as, asked, fetch, func(f wire.Frame) error { // it should end in a refusal
			var held wire.HeldCheckpoint
			if f.Decode(&held) == nil && held.KeyShare != nil {
				gotKeyShare = true
			}
			return nil
		})
		if gotKeyShare {
			w.violated("P3", "%s gave a key share of %s to %s", asked.name, target.name, snooper.who)
		}
	}
}
