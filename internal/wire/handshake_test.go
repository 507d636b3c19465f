package wire_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A stand is whatever listens at server 0's address.
type stand struct {
	*fixture.World
	listener net.Listener
	callers  chan *wire.Caller // nil for a failed handshake
}

func newStand(t *testing.T) *stand {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return &stand{fixture.New(l.Addr().String()), l, make(chan *wire.Caller, 16)}
}

func (s *stand) serve(t *testing.T, key ed25519.PrivateKey, handle func(*wire.Conn)) {
	var wg sync.WaitGroup
	t.Cleanup(func() { s.listener.Close(); wg.Wait() })
	wg.Go(func() {
		for raw, err := s.listener.Accept(); err == nil; raw, err = s.listener.Accept() {
			conn, caller, err := wire.Accept(raw, wire.AsServer(key))
			if s.callers <- caller; err == nil {
				handle(conn)
				conn.Close()
			}
		}
	})
}

func welcome(c *wire.Conn) { c.Send(&wire.Welcome{}) }

// withPublicHalf returns a key that shows victim's public half without its secret.
func withPublicHalf(key, victim ed25519.PrivateKey) ed25519.PrivateKey {
	return slices.Concat(key[:ed25519.SeedSize], victim[ed25519.SeedSize:])
}

func TestTheServerLearnsTheKeyThatTheCallerReallyHolds(t *testing.T) {
	s := newStand(t)
	s.serve(t, s.Servers[0].Link(), welcome)
	_, grant := s.Investigator("*")
	thief := s.Servers[1].Link()
	conn, _, err := wire.Dial(t.Context(), s.Cluster, 0, wire.AsInvestigator(thief, grant))
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	if c := <-s.callers; c.Key != trust.PublicKey(thief) || c.Role != wire.RoleInvestigator || c.Cluster != s.Cluster.ID() {
		t.Fatalf("a replayed grant arrived as %+v", c)
	}
}

func TestAnImpostorIsNeverToldAnything(t *testing.T) {
	s := newStand(t)
	s.serve(t, s.Servers[1].Link(), welcome)
	_, _, err := wire.Dial(t.Context(), s.Cluster, 0, wire.AsServer(s.Servers[2].Link()))
	if !errors.Is(err, wire.ErrImpostor) || <-s.callers != nil {
		t.Fatalf("server 1 passed as server 0 (%v)", err)
	}
}

func TestARetiredKeyIsAnImpostor(t *testing.T) {
	s := newStand(t)
	s.serve(t, s.Servers[0].Link(), welcome)
	next := s.Cluster.Successor()
	next.Servers[0].Keys = append(next.Servers[0].Keys, trust.Generation{Since: 2, Sign: trust.Key{9}})
	if _, _, err := wire.Dial(t.Context(), next, 0, wire.AsServer(s.Servers[2].Link())); !errors.Is(err, wire.ErrImpostor) {
		t.Fatalf("got %v", err)
	}
}

func TestACallerMustProveItsKeyOverTLS13(t *testing.T) {
	s := newStand(t)
	s.serve(t, s.Servers[0].Link(), welcome)
	// Anyone who calls a server gets its certificate.
	var stolen [][]byte
	for _, c := range []struct {
		name    string
		key     ed25519.PrivateKey
		version uint16
		want    bool
	}{
		{"no certificate", nil, tls.VersionTLS13, false},
		{"the key's holder", s.Servers[0].Link(), tls.VersionTLS13, true},
		{"TLS 1.2", s.Servers[0].Link(), tls.VersionTLS12, false},
		{"a copied certificate", withPublicHalf(s.Servers[1].Link(), s.Servers[0].Link()), tls.VersionTLS13, false},
	} {
		config := &tls.Config{InsecureSkipVerify: true, MaxVersion: c.version}
		if c.key != nil {
			config.Certificates = []tls.Certificate{{Certificate: stolen, PrivateKey: c.key}}
		}
		conn, err := tls.Dial("tcp", s.listener.Addr().String(), config)
		if err == nil {
			stolen = [][]byte{conn.ConnectionState().PeerCertificates[0].Raw}
			conn.Write(wire.AppendFrame(nil, &wire.Hello{Role: wire.RolePeer}))
			defer conn.Close()
		}
		if got := <-s.callers != nil; got != c.want {
			t.Errorf("%s: accepted is %v", c.name, got)
		}
	}
}

func TestAClientFollowsOnlyTheAuthoritysNewerFiles(t *testing.T) {
	s := newStand(t)
	newer, usurped := s.Cluster.Successor(), s.Cluster.Successor().Successor()
	if err := errors.Join(newer.Sign(s.Authority), usurped.Sign(s.Servers[0].Link())); err != nil {
		t.Fatal(err)
	}
	files := make(chan *trust.Cluster, 1)
	s.serve(t, s.Servers[0].Link(), func(c *wire.Conn) {
		c.Send(&wire.Welcome{Cluster: (<-files).Marshal()})
		c.Receive()
		c.Send(&wire.Done{}) // and hangs up, so that each question finds its connection dead
	})
	client := wire.NewClient(s.Cluster, wire.AsServer(s.Servers[1].Link()))
	defer client.Close()
	for i, step := range []struct{ shown, want *trust.Cluster }{{usurped, s.Cluster}, {newer, newer}, {s.Cluster, newer}} {
		files <- step.shown
		if err := client.Ask(t.Context(), 0, &wire.AskStatus{}, nil); err != nil || client.Cluster().Signature != step.want.Signature {
			t.Fatalf("step %d: at version %d (%v)", i, client.Cluster().Version, err)
		}
	}
}

func TestAQuestionEndsWithItsContext(t *testing.T) {
	s := newStand(t)
	s.serve(t, s.Servers[0].Link(), func(c *wire.Conn) {
		for welcome(c); c.Send(&wire.Ping{}) == nil; {
		}
	})
	client := wire.NewClient(s.Cluster, wire.AsServer(s.Servers[1].Link()))
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := client.Ask(ctx, 0, &wire.AskHeads{}, func(wire.Frame) error { cancel(); return nil }); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
}
