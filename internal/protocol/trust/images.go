package trust

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Whoever has the keys and the disks of four servers can read everything, and needs no grant (R1). But
// evidence must have somebody who answers for it. So those keys sign a grant in the authority's place.
// No running server accepts it.

// HolderOfImages is the holder of such a grant.
const HolderOfImages = "holder-of-the-images"

// GrantForImages returns the grant, without any signature, by which a key reads servers' images.
func GrantForImages(c *Cluster, link Key) *Grant {
	never := time.Date(6000, 1, 1, 0, 0, 0, 0, time.UTC)
	return &Grant{Cluster: c.ID(), Holder: HolderOfImages, Link: link, Hosts: []string{EveryHost}, NotAfter: never}
}

// An ImageSignature is that of one server's key on a grant for images.
type ImageSignature struct {
	Server    uint8
	Signature Signature
}

func (g *Grant) signedForImages() []byte {
	return g.appendBody([]byte("shardwitness/2 grant for images\x00"))
}

// SignForImages signs g with the key of a server.
func (g *Grant) SignForImages(server int, key ed25519.PrivateKey) ImageSignature {
	return ImageSignature{Server: uint8(server), Signature: Signature(ed25519.Sign(key, g.signedForImages()))}
}

// VerifyForImages is Verify for such a grant. The signatures must be in the order of their servers.
func (g *Grant) VerifyForImages(c *Cluster, signatures []ImageSignature) error {
	if g.Cluster != c.ID() || g.Holder != HolderOfImages || len(signatures) < disperse.Needed {
		return errNotForImages
	}
	for i, s := range signatures {
		isInOrder := i == 0 || signatures[i-1].Server < s.Server
		if !isInOrder || !g.IsSignedForImages(c, s) {
			return errNotForImages
		}
	}
	return nil
}

// IsSignedForImages reports whether one signature is by its server's key in force.
func (g *Grant) IsSignedForImages(c *Cluster, s ImageSignature) bool {
	return int(s.Server) < len(c.Servers) && c.Servers[s.Server].Current().Sign.Signed(g.signedForImages(), s.Signature)
}

// IsUndoneByRekeying reports whether a later file has replaced so many keys that fewer than four of a
// grant's good signatures stand. A thief can collect old keys over the years, and name the file that had them.
func IsUndoneByRekeying(signatures []ImageSignature, under, later *Cluster) bool {
	standing := 0
	for _, s := range signatures {
		key := under.Servers[s.Server].Current().Sign
		server := &later.Servers[s.Server]
		isKnown := slices.ContainsFunc(server.Keys, func(g Generation) bool { return g.Sign == key })
		if !isKnown || server.Current().Sign == key {
			standing++
		}
	}
	return standing < disperse.Needed
}

var errNotForImages = errors.New("the grant is not signed with the keys of four servers")
