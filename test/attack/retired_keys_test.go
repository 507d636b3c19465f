package attack

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// siteWithRetiredKeys returns a site in which some servers have been given new keys,
// and the world as it was before.
func siteWithRetiredKeys(t *testing.T, r rules, rekeyed disperse.Set) (*site, *fixture.World) {
	hold(t, ownSites)
	s := layOut(t, r, accomplices)
	t.Cleanup(s.close)
	old := *s.World
	s.Cluster = s.Cluster.Successor()
	for i := range rekeyed.All() {
		_, sign, err := ed25519.GenerateKey(nil)
		check(t, err)
		unwrap, err := ecdh.X25519().GenerateKey(rand.Reader)
		check(t, err)
		s.Servers[i].Keys = append(s.Servers[i].Keys, identity.Generation{Sign: sign, Unwrap: unwrap})
		listed := trust.Generation{Since: s.Cluster.Version, Sign: trust.PublicKey(sign), Unwrap: trust.Key(unwrap.PublicKey().Bytes())}
		s.Cluster.Servers[i].Keys = append(s.Cluster.Servers[i].Keys, listed)
	}
	check(t, s.Cluster.Sign(s.Authority))
	check(t, os.WriteFile(s.file, s.Cluster.Marshal(), 0o600))
	s.start(t, everyone)
	s.waitReady(t, everyone)
	return s, &old
}

// forgeReceipts has the next batch carry receipts for a checkpoint: those that are given, and
// false ones under some servers' first keys.
func (h *host) forgeReceipts(p *part, given []chain.Receipt, forged disperse.Set, time int64) {
	note := chain.Witnessed{Epoch: p.checkpoint.Epoch, Checkpoint: p.hash(), Receipts: given}
	for i := range forged.All() {
		commit := chain.Commit{Server: uint8(i), Time: time, ClusterVersion: 1, Size: 1, Keys: h.World.Cluster.KeysDigest()}
		commit.Sign(h.World.Cluster.ID(), merkle.Build([]chain.Hash{p.hash()}).Root(), h.site.Servers[i].Keys[0].Sign)
		note.Receipts = append(note.Receipts, chain.Receipt{Commit: commit})
	}
	h.notes = chain.Notes{Witnessed: []chain.Witnessed{note}}
}

// R21 and R23. Some servers' keys were retired before the host was even enrolled. A thief who
// has them, and three liars, names the old cluster file. A window must give what the whole life does.
func TestRetiredKeysCountForNothingInAWindow(t *testing.T) {
	underBothRules(t, testRetiredKeysCountForNothingInAWindow)
}

func testRetiredKeysCountForNothingInAWindow(t *testing.T, r rules) {
	t.Parallel()
	stolen := func(t *testing.T, rekeyed disperse.Set) *theft {
		s, old := siteWithRetiredKeys(t, r, rekeyed)
		f := newTheft(t, s, "retired", 0)
		f.victim.batch(0, chain.Turn)
		f.victim.save(t)
		f.thief = f.victim.clone(t)
		f.thief.World = old
		f.thief.says = func(seq uint64) string { return fmt.Sprintf("thief %04d", seq) }
		return f
	}
	const first, last = 51, 55 // in the fifth epoch after the theft
	agree := func(t *testing.T, v *investigator, h *host) {
		describe := func(o *outcome) (entries []string) {
			for _, e := range o.valid {
				if first <= e.Seq && e.Seq <= last {
					entries = append(entries, fmt.Sprintf("%.10q witnessed in %d", e.Data, e.Witnessed.Year()))
				}
			}
			return entries
		}
		life, window := v.rebuild(t, whole(h)), v.rebuild(t, rebuild.Request{Host: h.name(), From: first, To: last})
		if !slices.Equal(describe(life), describe(window)) {
			t.Errorf("the whole life: %v\n%v\nthe window: %v\n%v", life, describe(life), window, describe(window))
		}
	}

	t.Run("four make a rival look saved", func(t *testing.T) {
		f := stolen(t, holders)
		f.thief.to = laggards
		for range 6 {
			f.victim.epoch(t, 1, chain.Turn)
			f.thief.forgeReceipts(f.thief.begin(), nil, accomplices|holders, time.Now().UnixMicro())
			f.thief.batch(perBatch, chain.Turn)
		}
		f.victim.save(t)
		agree(t, f.plant(t), f.victim)
	})
	t.Run("one dates an epoch as the thief likes", func(t *testing.T) {
		f := stolen(t, servers(3))
		f.thief.to = everyone
		longAgo := time.Now().AddDate(-1, 0, 0).UnixMicro()
		for range 6 {
			p := f.thief.begin()
			f.thief.save(t)
			honest := slices.DeleteFunc(p.receipts, func(r chain.Receipt) bool { return !laggards.Has(int(r.Server)) })
			f.thief.forgeReceipts(p, honest, accomplices|servers(3), longAgo)
			f.thief.batch(perBatch, chain.Turn)
		}
		f.thief.save(t)
		agree(t, f.site.investigator(t), f.victim)
	})
}
