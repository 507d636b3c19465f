package attack

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// keyShares asks every server outside the ring for everything, and counts those
// whose opened key share for c is anywhere in the answers.
func (s *site) keyShares(t *testing.T, me *wire.Credentials, c *chain.Checkpoint) (got int) {
	client := wire.NewClient(s.Cluster, me)
	defer client.Close()
	for i := range (everyone &^ s.ring.Members()).All() {
		var heard []byte
		for _, parts := range []wire.Contents{wire.Checkpoints | wire.Headers | wire.Data, wire.KeyShares, wire.Checkpoints | wire.KeyShares} {
			// A refusal is as good as an answer without the share.
			_ = client.Ask(patient(t), i, &wire.Fetch{Stream: c.Stream(), Epochs: chain.Everything, Indexes: chain.Everything, Want: parts}, func(f wire.Frame) error {
				heard = append(heard, f.Body...)
				return nil
			})
		}
		share, _, err := c.Unwrap(i, s.Servers[i].Keys[0].Unwrap)
		check(t, err)
		if bytes.Contains(heard, share[:]) {
			got++
		}
	}
	return got
}

// Three servers and a stolen host try every way to a fourth key share (P3, R13, R15).
func TestNoFourthKeyShare(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	h := s.host("vault")
	h.epoch(t, 1, chain.Stop)
	h.save(t)
	c, liar := h.parts[0].checkpoint, s.Servers[0].Link()
	holder, grant := s.Investigator(h.name())
	if got := s.keyShares(t, wire.AsInvestigator(holder, grant), c); got != 7 {
		t.Fatalf("the test cannot tell: the grant's real holder got %d key shares of 7", got)
	}

	grantTo := func(key ed25519.PrivateKey, change func(*trust.Grant), authority *fixture.World) *wire.Credentials {
		g := *grant
		g.Link = trust.PublicKey(key)
		if change(&g); authority != nil {
			check(t, g.Sign(authority.Cluster, authority.Authority))
		}
		return wire.AsInvestigator(key, &g)
	}
	unchanged := func(*trust.Grant) {}
	for name, me := range map[string]*wire.Credentials{
		"pose as a laggard":         wire.AsServer(liar),
		"replay a grant":            wire.AsInvestigator(liar, grant),
		"put its key in a grant":    grantTo(liar, unchanged, nil),
		"sign a grant itself":       grantTo(liar, unchanged, fixture.New()),
		"use the stolen host's key": wire.AsEmitter(h.Key, h.Enrollment),
		"use the host as a peer":    wire.AsServer(h.Key),
		"use an expired grant":      grantTo(holder, func(g *trust.Grant) { g.NotAfter = time.Now().Add(-time.Hour).Truncate(time.Second) }, s.World),
		"use another host's grant":  grantTo(holder, func(g *trust.Grant) { g.Hosts = []string{h.name() + "-*", "vault"} }, s.World),
	} {
		run(t, name, func(t *testing.T) {
			if got := s.keyShares(t, me, c); got > 0 {
				t.Errorf("%d honest servers gave their key share away", got)
			}
		})
	}
}

// A liar that takes over an honest server's address is told nothing, and cannot
// have key shares wrapped to itself by passing out a cluster file (P3).
func TestTakingOverAnAddress(t *testing.T) {
	t.Parallel()
	const taken = 9
	s := ownSite(t, accomplices)
	s.stop(servers(taken))
	l, err := net.Listen("tcp", s.Cluster.Servers[taken].Address)
	check(t, err)
	defer l.Close()
	heard := make(chan wire.Role, 1<<10)
	go func() {
		for raw, err := l.Accept(); err == nil; raw, err = l.Accept() {
			if conn, caller, err := wire.Accept(raw, wire.AsServer(s.Servers[0].Link())); err == nil {
				heard <- caller.Role
				conn.Close()
			}
		}
	}()
	if _, _, err := wire.Dial(t.Context(), s.Cluster, taken, wire.AsServer(s.Servers[5].Link())); !errors.Is(err, wire.ErrImpostor) {
		t.Errorf("dialling the impostor: %v", err)
	}

	// The false file gives the place to keys of the liars', under the true
	// authority's name or under their own.
	other := fixture.New()
	unsigned := s.Cluster.Successor()
	unsigned.Servers[taken].Keys = other.Cluster.Servers[taken].Keys
	unsigned.Signature = s.Cluster.Signature
	selfSigned := unsigned.Successor()
	check(t, selfSigned.Sign(other.Authority))
	files := []wire.Message{&wire.ClusterFile{File: unsigned.Marshal()}, &wire.ClusterFile{File: selfSigned.Marshal()}}
	peer := wire.NewClient(s.Cluster, wire.AsServer(s.Servers[0].Link()))
	defer peer.Close()
	for _, file := range files {
		_ = peer.Ask(patient(t), 5, file, func(wire.Frame) error { return nil }) // it may refuse or ignore
	}
	if v := s.nodes[5].Cluster().Version; v != 1 {
		t.Errorf("an honest server took version %d of the cluster file from a liar", v)
	}

	dir, key := s.enroll(t, "mover")
	s.tell(servers(0), key, sending(files...))
	for seq := uint64(1); seq <= 2; seq++ { // the second start would use a file that the first had kept
		w := s.writer(t, dir)
		w.save(t, seq, seq)
		check(t, w.close(patient(t)))
	}
	s.investigator(t).rebuild(t, hostIn(dir)).is(t, "intact; valid 1-2")
	for _, c := range s.checkpoints(t, 5, chain.Stream{Host: hostIn(dir).Host, Life: 1}) {
		if _, _, err := c.Unwrap(taken, s.Servers[taken].Keys[0].Unwrap); err != nil {
			t.Errorf("epoch %d: the key share is no longer wrapped to the true server: %v", c.Epoch, err)
		}
	}
	if len(heard) > 0 {
		t.Errorf("a caller with role %d completed a handshake with the impostor", <-heard)
	}
}
