package chain

import (
	"crypto/ecdh"
	"errors"

	"github.com/cloudflare/circl/dh/x25519"
)

// An exchanger is an X25519 key whose one costly step is CIRCL's assembly. That
// step is the largest part of a server's work for a rebuild of a quiet host.
type exchanger struct{ *ecdh.PrivateKey }

func (e exchanger) ECDH(remote *ecdh.PublicKey) ([]byte, error) {
	if e.Curve() != ecdh.X25519() || remote.Curve() != ecdh.X25519() {
		return nil, errors.New("the key is not for X25519")
	}
	private, shared := e.Bytes(), new(x25519.Key)
	defer clear(private)
	if !x25519.Shared(shared, (*x25519.Key)(private), (*x25519.Key)(remote.Bytes())) {
		return nil, errors.New("the point is of low order")
	}
	return shared[:], nil
}
