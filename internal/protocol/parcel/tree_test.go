package parcel_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
)

func someNames(size int) []merkle.Hash {
	names := make([]merkle.Hash, size)
	for place := range names {
		names[place] = sha256.Sum256([]byte{byte(place)})
	}
	return names
}

// someSets returns sets of the first places: all of them, each alone, and random ones.
func someSets(size int) []parcel.Set {
	random := rand.New(rand.NewPCG(1, uint64(size)))
	sets := []parcel.Set{parcel.First(size)}
	for place := range size {
		alone := parcel.Set(0).With(place)
		sets = append(sets, alone, alone|parcel.Set(random.Uint64())&parcel.First(size))
	}
	return sets
}

func leavesOf(names []merkle.Hash, of parcel.Set) []merkle.Hash {
	leaves := make([]merkle.Hash, parcel.MaxItems)
	for place := range of.All() {
		leaves[place] = names[place]
	}
	return leaves
}

func TestEveryColumnGivesItsParcelsRoot(t *testing.T) {
	h := lanes.Get()
	defer h.Close()
	var tree parcel.Tree
	var column parcel.Column
	for size := 1; size <= parcel.MaxItems; size++ {
		names := someNames(size)
		want := merkle.Build(leavesOf(names, parcel.First(size))).Root()
		for _, carried := range someSets(size) {
			column.Set(names, carried)
			if len(column.Cover) != column.CoverLen() || len(column.Cover) > size-carried.Len() {
				t.Fatalf("%b of %d items have a cover of %d", carried, size, len(column.Cover))
			}
			known := leavesOf(names, carried)
			if tree.RootOf(h, known, &column) != want {
				t.Fatalf("%b of %d items give another root", carried, size)
			}
			known[slices.Collect(carried.All())[0]][0]++
			if tree.RootOf(h, known, &column) == want {
				t.Fatalf("%b of %d items give the root with another name", carried, size)
			}
		}
	}
}

func TestATreeOverRootsIsATreeOverTheirLeaves(t *testing.T) {
	h := lanes.Get()
	defer h.Close()
	var tree parcel.Tree
	var roots, leaves []merkle.Hash
	names := someNames(50)
	for _, secured := range someSets(len(names)) {
		roots = append(roots, tree.Build(h, names, secured))
		leaves = append(leaves, leavesOf(names, secured)...)
	}
	signed := merkle.Build(roots)
	for first := range len(roots) - 2 {
		proof := signed.AppendProof(nil, first, first+3)
		shown := leaves[first*parcel.MaxItems:][:3*parcel.MaxItems]
		got, ok := merkle.Extend(len(leaves), first*parcel.MaxItems, shown, proof)
		if !ok || got.Root() != signed.Root() {
			t.Fatalf("the proof for three roots from %d is none for their leaves", first)
		}
	}
}

func BenchmarkRoot(b *testing.B) {
	for name, size := range map[string]int{"one": 1, "full": parcel.MaxItems} {
		b.Run(name, func(b *testing.B) {
			h := lanes.Get()
			defer h.Close()
			var tree parcel.Tree
			names := someNames(size)
			for b.Loop() {
				tree.Build(h, names, parcel.First(size))
			}
		})
	}
}
