package seal

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

var message = []byte("a checkpoint's hash, 32 bytes...")

// jump moves t to epoch without opening the nodes that it passes over.
func jump(t *Tree, epoch uint32) {
	for l := range t.levels {
		for t.next < position(epoch, l)<<shift(l) {
			t.takeLeaf()
			// Drop the rest of the subtree that was just entered, if epoch is beyond it.
			if position(t.next-1, l) < position(epoch, l) {
				t.next = (position(t.next-1, l) + 1) << shift(l)
			}
		}
	}
}

func TestAKeyIsValidForItsOwnPositionOnly(t *testing.T) {
	tree, other := NewTree(), NewTree()
	var known *Path
	var knownEpoch uint32
	for _, epoch := range []uint32{1, 2, 15, 16, 17, 255, 256, 0x1000, 0x10000, 0xfffff, 0x100000, 0xffffff, 0x1000000, MaxEpoch} {
		jump(tree, epoch)
		path, signature, err := tree.Sign(message)
		if err != nil || tree.Next() != epoch+1 {
			t.Fatalf("epoch %d: next is %d (%v)", epoch, tree.Next(), err)
		}
		check := func(p Path, root [32]byte, at uint32, m []byte, want bool) {
			t.Helper()
			if p.Verify(root, at, m, signature[:], nil, 0) != want || root == tree.Root() &&
				(p.Verify(root, at, m, signature[:], known, knownEpoch) != want || p.Verify(root, at, m, signature[:], &path, epoch) != want) {
				t.Fatalf("the key of epoch %#x, used at %#x: want %v", epoch, at, want)
			}
		}
		check(path, tree.Root(), epoch, message, true)
		check(path, other.Root(), epoch, message, false)
		check(path, tree.Root(), epoch, message[1:], false)
		check(path, tree.Root(), epoch+MaxEpoch+1, message, false)
		for l := range path {
			check(path, tree.Root(), epoch^1<<shift(l), message, false)
			bad := path
			bad[l].Signature[0] ^= 1
			check(bad, tree.Root(), epoch, message, false)
		}
		known, knownEpoch = &path, epoch
	}
	if _, _, err := tree.Sign(message); !errors.Is(err, ErrExhausted) {
		t.Fatalf("after the last key: %v", err)
	}
}

// A thief who has the whole state derives every key that it leads to, and finds
// none that signed or certified an earlier epoch.
func TestAStolenTreeLeadsToNoEarlierKey(t *testing.T) {
	tree := NewTree()
	spent := map[[32]byte]bool{tree.Root(): true}
	for _, epoch := range []uint32{1, 2, 15, 16, 17, 256} {
		tree.EraseThrough(epoch - 1)
		path, _, _ := tree.Sign(message)
		for _, c := range path {
			spent[c.Key] = true
		}
		reached := map[[32]byte]bool{}
		for _, level := range tree.levels {
			seed := level.seed
			for range fanout {
				child := derive(useNodeChildren, &seed)
				direct := [32]byte(ed25519.NewKeyFromSeed(seed[:])[32:])
				reached[publicKey(&seed)], reached[publicKey(&child)], reached[direct] = true, true, true
				seed = derive(stepTree, &seed)
			}
		}
		for key := range reached {
			if spent[key] {
				t.Fatalf("after epoch %d the tree still leads to a used key", epoch)
			}
		}
		stolen := *tree
		if next, _, _ := stolen.Sign(message); !reached[next[Levels-1].Key] {
			t.Fatalf("after epoch %d the search missed even the next key", epoch)
		}
		stolen = *tree
		stolen.next = epoch
		if p, s, _ := stolen.Sign(message); p.Verify(tree.Root(), epoch, message, s[:], nil, 0) {
			t.Fatalf("winding the counter back signs epoch %d again", epoch)
		}
	}
}

func TestAParsedTreeCarriesOn(t *testing.T) {
	tree := NewTree()
	for range 40 {
		parsed, err := ParseTree(tree.Append(nil))
		if err != nil || *parsed != *tree || len(tree.Append(nil)) != TreeSize {
			t.Fatalf("at epoch %d the tree came back changed (%v)", tree.Next(), err)
		}
		tree = parsed
		if p, s, _ := tree.Sign(message); !p.Verify(tree.Root(), tree.Next()-1, message, s[:], nil, 0) {
			t.Fatalf("epoch %d does not verify", tree.Next()-1)
		}
	}
}

func FuzzParseTree(f *testing.F) {
	f.Add(NewTree().Append(nil))
	fuzz.Run(f, func(t *testing.T, b []byte) {
		if tree, err := ParseTree(b); err == nil && !bytes.Equal(tree.Append(nil), b) {
			t.Fatal("the tree came back changed")
		}
	})
}

func BenchmarkNewTree(b *testing.B) {
	for b.Loop() {
		NewTree()
	}
}

func BenchmarkTreeSign(b *testing.B) {
	tree := NewTree()
	for b.Loop() {
		tree.Sign(message)
	}
}

func TestErasingFarAheadLeavesWhatSigningEachEpochWould(t *testing.T) {
	stepped := NewTree()
	earlier := []Tree{*stepped}
	for _, epoch := range []uint32{1, 14, 15, 16, 17, 31, 32, 254, 255, 256, 257, 511, 600, 4095, 4096, 4400} {
		for stepped.Next() <= epoch {
			stepped.takeLeaf()
		}
		for _, erased := range earlier {
			from := erased.Next()
			erased.EraseThrough(epoch)
			if erased != *stepped {
				t.Errorf("erasing from %d through %d leaves another tree", from, epoch)
			}
		}
		earlier = append(earlier, *stepped)
	}

	// One by one, this would take hours.
	stepped.EraseThrough(MaxEpoch)
	if _, _, err := stepped.Sign(message); !errors.Is(err, ErrExhausted) {
		t.Errorf("after all keys are erased, signing gives %v", err)
	}
}
