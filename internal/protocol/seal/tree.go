package seal

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// The shape of the certification tree. Leaf 0 is thrown away, so that epochs
// count from 1.
const (
	Levels    = 7
	levelBits = 4
	fanout    = 1 << levelBits
	MaxEpoch  = 1<<(Levels*levelBits) - 1
)

// TreeSize is the length of an encoded Tree.
const TreeSize = 4 + 32 + Levels*(32+fanout*(32+64))

// ErrExhausted means that every checkpoint key of this life has been used.
var ErrExhausted = errors.New("all checkpoint keys are used: enroll the host again")

// A Certificate is a node's public key, signed by its parent.
type Certificate struct {
	Key       [ed25519.PublicKeySize]byte
	Signature [ed25519.SignatureSize]byte
}

// A Path certifies one leaf, from the root's child down.
type Path [Levels]Certificate

// A Tree holds the checkpoint keys of all epochs from Next on, and no earlier.
// A node signs all its children when it is opened, and is then forgotten.
type Tree struct {
	next   uint32
	root   [ed25519.PublicKeySize]byte
	levels [Levels]struct {
		seed     [32]byte // of the first child not yet opened; leads only to later ones
		children [fanout]Certificate
	}
}

// NewTree makes the keys of a new life.
func NewTree() *Tree {
	t := new(Tree)
	Erasing(func() {
		var seed [32]byte
		rand.Read(seed[:])
		t.root = publicKey(&seed)
		t.open(0, &seed)
		t.takeLeaf()
	})
	return t
}

// Root returns the public key that an enrollment names.
func (t *Tree) Root() [32]byte { return t.root }

// Next returns the epoch that Sign will sign for.
func (t *Tree) Next() uint32 { return t.next }

// Sign signs message with the key of epoch Next, and erases that key.
func (t *Tree) Sign(message []byte) (path Path, signature [64]byte, err error) {
	if t.next > MaxEpoch {
		return path, signature, ErrExhausted
	}
	epoch := t.next
	Erasing(func() {
		seed := t.takeLeaf()
		key := privateKey(&seed)
		signature = Sign(key, message)
		clear(key)
	})
	for l := range path {
		path[l] = t.levels[l].children[position(epoch, l)%fanout]
	}
	return path, signature, nil
}

// EraseThrough erases the keys of epoch and of all before it.
func (t *Tree) EraseThrough(epoch uint32) {
	last := min(epoch, MaxEpoch)
	Erasing(func() {
		for t.next <= last {
			t.takeNodeBefore(last)
		}
	})
}

// takeLeaf returns the seed of leaf Next, opening the nodes on the way to it.
func (t *Tree) takeLeaf() [32]byte { return t.takeNodeBefore(t.next) }

// takeNodeBefore returns the seed of the highest node that begins at leaf Next and ends before the leaf
// limit, or else that of leaf Next. The node is not opened, since nobody will need its certificates.
// Taking the leaf limit later overwrites the levels below, so the tree is then as if it had been.
func (t *Tree) takeNodeBefore(limit uint32) (seed [32]byte) {
	for l := range t.levels {
		if position(t.next, l)<<shift(l) != t.next {
			continue // an earlier leaf opened this node
		}
		seed = t.levels[l].seed
		t.levels[l].seed = derive(stepTree, &seed)
		leaves := uint32(1) << shift(l)
		if leaves == 1 || t.next+leaves <= limit {
			t.next += leaves
			break
		}
		t.open(l+1, &seed)
	}
	return seed
}

// open has the parent certify its children, the first of which is above leaf Next.
func (t *Tree) open(level int, parent *[32]byte) {
	key := privateKey(parent)
	defer clear(key)
	seed := derive(useNodeChildren, parent)
	t.levels[level].seed = seed
	for i := range t.levels[level].children {
		c := &t.levels[level].children[i]
		c.Key = publicKey(&seed)
		c.Signature = Sign(key, certified(&t.root, level, position(t.next, level)+uint32(i), &c.Key))
		seed = derive(stepTree, &seed)
	}
}

func privateKey(seed *[32]byte) ed25519.PrivateKey {
	s := derive(useNodeKey, seed)
	return ed25519.NewKeyFromSeed(s[:])
}

func publicKey(seed *[32]byte) [32]byte {
	key := privateKey(seed)
	defer clear(key)
	return [32]byte(key[ed25519.SeedSize:])
}

func shift(level int) int { return (Levels - 1 - level) * levelBits }

// position numbers the node above epoch's leaf among all nodes of its level.
func position(epoch uint32, level int) uint32 { return epoch >> shift(level) }

func certified(root *[32]byte, level int, position uint32, key *[32]byte) []byte {
	b := append(make([]byte, 0, 96), "shardwitness/2 node\x00"...)
	b = append(append(b, root[:]...), byte(level))
	return append(codec.U32(b, position), key[:]...)
}

// Verify reports whether the key of epoch, under root, signed message. Known
// may be a path that has already passed under the same root, for knownEpoch:
// the certificates that the two share are then not checked again.
func (p *Path) Verify(root [32]byte, epoch uint32, message, signature []byte, known *Path, knownEpoch uint32) bool {
	if epoch == 0 || epoch > MaxEpoch {
		return false
	}
	parent, shared := &root, known != nil
	for l := range p {
		shared = shared && p[l] == known[l] && position(epoch, l) == position(knownEpoch, l)
		if !shared && !ed25519.Verify(parent[:], certified(&root, l, position(epoch, l), &p[l].Key), p[l].Signature[:]) {
			return false
		}
		parent = &p[l].Key
	}
	return ed25519.Verify(parent[:], message, signature)
}

// Append appends t, secrets included. The caller clears the result.
func (t *Tree) Append(b []byte) []byte {
	Erasing(func() {
		b = append(codec.U32(b, t.next), t.root[:]...)
		for l := range t.levels {
			b = append(b, t.levels[l].seed[:]...)
			for _, c := range &t.levels[l].children {
				b = append(append(b, c.Key[:]...), c.Signature[:]...)
			}
		}
	})
	return b
}

// ParseTree is the inverse of Append.
func ParseTree(b []byte) (*Tree, error) {
	t, r := new(Tree), codec.NewReader(b)
	Erasing(func() {
		t.next = r.U32()
		r.Fill(t.root[:])
		for l := range t.levels {
			r.Fill(t.levels[l].seed[:])
			for i := range fanout {
				r.Fill(t.levels[l].children[i].Key[:])
				r.Fill(t.levels[l].children[i].Signature[:])
			}
		}
	})
	return t, r.Done()
}
