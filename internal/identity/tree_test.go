package identity

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

const treeDir = "/host"

var treePath = filepath.Join(treeDir, TreeFile)

func diskWith(t testing.TB, tree seal.Tree) *faultfs.FS {
	disk := faultfs.New()
	if err := disk.MkdirAll(treeDir); err != nil {
		t.Fatal(err)
	}
	if err := createTree(disk, treeDir, &tree); err != nil {
		t.Fatal(err)
	}
	return disk
}

// advance uses up enough keys to change every part of the tree that can be torn.
func advance(disk durable.FS, tree seal.Tree) (seal.Tree, error) {
	tree.EraseThrough(tree.Next() + 15)
	return tree, ImageOf(&tree).Save(disk, treeDir)
}

// requireOnly checks that no power cut can now bring back anything but tree.
func requireOnly(t *testing.T, disk *faultfs.FS, tree *seal.Tree, when string) {
	t.Helper()
	file, err := durable.ReadFile(disk.Crash(faultfs.LoseAll, 0), treePath)
	if slot := ImageOf(tree).slot; err != nil || !bytes.Equal(file, append(slot, slot...)) {
		t.Fatalf("%s: erased keys are still on the disk (%v)", when, err)
	}
}

func TestSaveLeavesNoOldKey(t *testing.T) {
	first := *seal.NewTree()
	disk := diskWith(t, first)
	second, err := advance(disk, first)
	if err != nil {
		t.Fatal(err)
	}
	requireOnly(t, disk, &second, "after Save")
}

func TestAnInterruptedSaveIsFinishedOrUndone(t *testing.T) {
	first := *seal.NewTree()
	for step := 1; ; step++ {
		for _, persist := range []bool{false, true} {
			restarts := []func(*faultfs.FS) *faultfs.FS{(*faultfs.FS).Kill}
			for _, loss := range faultfs.Losses {
				for seed := range uint64(3) {
					restarts = append(restarts, func(f *faultfs.FS) *faultfs.FS { return f.Crash(loss, seed) })
				}
			}
			for _, restart := range restarts {
				disk := diskWith(t, first)
				disk.Fail(faultfs.Fault{Step: step, Persist: persist, Halt: true})
				second, _ := advance(disk, first)
				when := disk.Failed()
				if when == "" {
					return
				}
				disk = restart(disk)
				got, err := LoadTree(disk, treeDir)
				if err != nil || *got != first && *got != second {
					t.Fatalf("%s: the tree is lost (%v)", when, err)
				}
				requireOnly(t, disk, got, when)
			}
		}
	}
}

func TestOneRottenSlotIsRepairedAndTwoAreRefused(t *testing.T) {
	tree := *seal.NewTree()
	for _, slots := range [][]int64{{0}, {1}, {0, 1}} {
		disk := diskWith(t, tree)
		f, _ := disk.Open(treePath, durable.Write)
		for _, slot := range slots {
			f.WriteAt([]byte("rot rot rot"), slot*slotSize+40)
		}
		f.Close()
		got, err := LoadTree(disk, treeDir)
		if (err != nil) != (len(slots) == 2) {
			t.Fatalf("slots %v rotten: %v", slots, err)
		} else if err == nil && *got != tree {
			t.Fatalf("slots %v rotten: another tree", slots)
		} else if err == nil {
			requireOnly(t, disk, &tree, "after rot")
		}
	}
}

func FuzzLoadTree(f *testing.F) {
	tree := *seal.NewTree()
	f.Add(uint16(slotSize-2), []byte("across both slots"))
	// Each call makes a disk in memory, and the junk may lie 64 KiB into the file.
	fuzz.Limit{Fixed: 512 << 10}.Run(f, func(t *testing.T, at uint16, junk []byte) {
		disk := diskWith(t, tree)
		file, _ := disk.Open(treePath, durable.Write)
		file.WriteAt(junk, int64(at))
		if got, err := LoadTree(disk, treeDir); err == nil && *got != tree {
			t.Fatal("junk passed as a tree")
		}
	})
}
