package check

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/lab/record"
)

// The numbers of the promises. The checker has its own, like its own verifying
// code, so that a mistake in the product is not repeated here.
const (
	servers = 10
	quorum  = 7
	needed  = 4
	liars   = 3
)

// maxKnown bounds the commits that a notary remembers.
const maxKnown = 1 << 18

// keys are what the cluster file says of who signs.
type keys struct {
	name      string
	authority ed25519.PublicKey
	servers   [servers][]ed25519.PublicKey // every generation
}

// A notary checks acknowledgments. It is safe for concurrent use.
type notary struct {
	keys
	prefix []byte

	mu    sync.Mutex
	known map[[sha256.Size]byte]bool // one commit reaches many connections
}

func newNotary(k keys) *notary {
	named := binary.AppendUvarint(append([]byte("shardwitness/2 cluster id\x00"), k.authority...), uint64(len(k.name)))
	id := sha256.Sum256(append(named, k.name...))
	return &notary{keys: k, prefix: append([]byte("shardwitness/2 commit\x00"), id[:]...), known: map[[sha256.Size]byte]bool{}}
}

// good reports whether a's server has signed for a's leaves.
func (n *notary) good(a *record.Ack) bool {
	root, ok := rootOf(int(a.Size), int(a.First), a.Leaves, a.Proof)
	if !ok || int(a.Server) >= servers {
		return false
	}
	message := append(append(make([]byte, 0, 256), n.prefix...), a.Server)
	message = binary.BigEndian.AppendUint64(message, uint64(a.Time))
	message = binary.BigEndian.AppendUint32(message, a.ClusterVersion)
	message = binary.BigEndian.AppendUint32(message, a.Size)
	message = append(message, a.Load)
	message = append(message, a.Keys[:]...)
	message = append(message, root[:]...)
	key := sha256.Sum256(append(message, a.Signature...))
	n.mu.Lock()
	known := n.known[key]
	n.mu.Unlock()
	if known {
		return true
	}
	signed := func(key ed25519.PublicKey) bool { return ed25519.Verify(key, message, a.Signature) }
	if !slices.ContainsFunc(n.servers[a.Server], signed) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.known) == maxKnown {
		clear(n.known)
	}
	n.known[key] = true
	return true
}

// rootOf computes the root of a tree of width leaves from those at first and
// up. At each level the proof supplies the missing partner on the left and then
// that on the right, and an odd last node moves up as it is.
func rootOf(width, first int, leaves, proof []record.Hash) (root record.Hash, ok bool) {
	if len(leaves) == 0 || first+len(leaves) > width {
		return root, false
	}
	row := append(make([]record.Hash, 0, len(leaves)+2), leaves...)
	for ; width > 1; first, width = first/2, (width+1)/2 {
		if first%2 == 1 {
			if len(proof) == 0 {
				return root, false
			}
			row, first, proof = slices.Insert(row, 0, proof[0]), first-1, proof[1:]
		}
		if len(row)%2 == 1 && first+len(row) < width {
			if len(proof) == 0 {
				return root, false
			}
			row, proof = append(row, proof[0]), proof[1:]
		}
		for i := 0; i < len(row); i += 2 {
			if row[i/2] = row[i]; i+1 < len(row) {
				row[i/2] = parent(&row[i], &row[i+1])
			}
		}
		row = row[:(len(row)+1)/2]
	}
	return row[0], len(proof) == 0
}

func parent(left, right *record.Hash) record.Hash {
	b := [1 + 2*sha256.Size]byte{1}
	copy(b[1:], left[:])
	copy(b[1+sha256.Size:], right[:])
	return sha256.Sum256(b[:])
}
