package wire

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Pass lets a server tell who is calling from the very first message, at a fraction
// of the cost of a handshake. When strangers are queueing, its holder need not wait
// behind them, even if they call from its own address.
//
// A pass admits nobody: the handshake still has to prove the key. Whoever copies one
// from the network can get in its holder's way, but so can whoever controls the
// network. It is signed for one server, so a liar cannot use those that it is shown.
//
// It travels among the application protocols that a client offers in TLS, since that
// list is the only field of the first message that can hold any bytes.
type Pass struct {
	Key       trust.Key
	Signature trust.Signature
}

// A Greeting is what a caller says of itself in its first message. Nothing in it has
// been checked.
type Greeting struct {
	// Peer is a server's or a relay's pass. It is not secret, and is the same each time.
	Peer *Pass
	// sealed is the pass of a host or an investigator, with its Hello. It is encrypted
	// to the server, so that the network does not learn names from it.
	sealed []byte
}

const (
	passLabel       = "shardwitness/2 pass"
	sealedPassLabel = "shardwitness/2 sealed pass"
	maxProtocolName = 255
	// A grant that names many hosts makes a Hello too long for a pass.
	maxSealedPass = 4 * maxProtocolName
	sealOverhead  = 32 + 16
)

func passMessage(server trust.Key) []byte { return append([]byte(passLabel+"\x00"), server[:]...) }

// IsFor reports whether p is signed for the server with this key.
func (p *Pass) IsFor(server trust.Key) bool { return p.Key.Signed(passMessage(server), p.Signature) }

func (p *Pass) read(r *codec.Reader) {
	r.Fill(p.Key[:])
	r.Fill(p.Signature[:])
}

// greeting returns the protocol names that carry the caller's pass for a server.
func greeting(key ed25519.PrivateKey, hello *Hello, server trust.Generation) ([]string, error) {
	public, signature := trust.PublicKey(key), trust.Sign(key, passMessage(server.Sign))
	pass := slices.Concat(public[:], signature[:])
	if hello.Role == RolePeer || hello.Role == RoleRelay || hello.Role == RoleReplay {
		return []string{passLabel, string(pass)}, nil
	}
	pass = hello.Append(pass)
	if len(pass)+sealOverhead > maxSealedPass {
		return nil, nil
	}
	to, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(server.Unwrap[:])
	if err != nil {
		return nil, err
	}
	sealed, err := hpke.Seal(to, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealedPassLabel), pass)
	if err != nil {
		return nil, err
	}
	names := []string{sealedPassLabel}
	for piece := range slices.Chunk(sealed, maxProtocolName) {
		names = append(names, string(piece))
	}
	return names, nil
}

// readGreeting finds a greeting among the protocols that a client offers.
func readGreeting(protocols []string) (g Greeting) {
	if len(protocols) < 3 {
		return g
	}
	label, bytes := protocols[1], []byte(strings.Join(protocols[2:], ""))
	if label == sealedPassLabel && len(bytes) <= maxSealedPass {
		g.sealed = bytes
	}
	if label == passLabel {
		pass, r := new(Pass), codec.NewReader(bytes)
		pass.read(r)
		if r.Done() == nil {
			g.Peer = pass
		}
	}
	return g
}

// IsSealed reports whether there is anything for Open to open.
func (g Greeting) IsSealed() bool { return g.sealed != nil }

var errBadPass = errors.New("the pass is not signed for this server")

// Open decrypts a sealed pass with a server's unwrap key, and checks that it is signed
// for that server. The credential in it is still to be checked.
func (g Greeting) Open(server trust.Key, unwrap *ecdh.PrivateKey) (*Caller, error) {
	private, err := hpke.NewDHKEMPrivateKey(unwrap)
	if err != nil {
		return nil, err
	}
	plain, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealedPassLabel), g.sealed)
	if err != nil {
		return nil, err
	}
	pass, caller, r := new(Pass), new(Caller), codec.NewReader(plain)
	pass.read(r)
	caller.Hello.Read(r)
	if r.Done() != nil || !pass.IsFor(server) {
		return nil, errBadPass
	}
	caller.Key = pass.Key
	return caller, nil
}
