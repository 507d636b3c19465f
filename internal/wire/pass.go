package wire

import (
	"crypto/ed25519"
	"strings"

	"github.com/shardwitness/shardwitness/internal/trust"
)

// A Pass lets a server tell its peers from a crowd of strangers by their very first
// message, so that no flood of handshakes keeps them waiting, even from their own
// address. It is offered as a second application protocol of TLS.
//
// A pass admits nobody: the handshake still has to prove the key. It is sent in the
// clear, and whoever copies it from the network can get in that peer's way. But so
// can whoever controls the network. It names the server that it is for, so a liar
// cannot use the passes that it is shown.
type Pass struct {
	Peer      trust.Key
	Signature trust.Signature
}

const passPrefix = "shardwitness/1 pass\x00"

// passFor returns the pass of the holder of key, for the server with the other key.
func passFor(key ed25519.PrivateKey, server trust.Key) string {
	peer, signature := trust.PublicKey(key), trust.Sign(key, append([]byte(passPrefix), server[:]...))
	return passPrefix + string(peer[:]) + string(signature[:])
}

// IsFor reports whether p's peer has signed it for the server with this key.
func (p *Pass) IsFor(server trust.Key) bool {
	return p.Peer.Signed(append([]byte(passPrefix), server[:]...), p.Signature)
}

// findPass returns the pass among the protocols that a client offers, or nil.
func findPass(protocols []string) *Pass {
	if len(protocols) != 2 {
		return nil
	}
	pass := new(Pass)
	fields, ok := strings.CutPrefix(protocols[1], passPrefix)
	if !ok || len(fields) != len(pass.Peer)+len(pass.Signature) {
		return nil
	}
	copy(pass.Peer[:], fields)
	copy(pass.Signature[:], fields[len(pass.Peer):])
	return pass
}
