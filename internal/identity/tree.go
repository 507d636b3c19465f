package identity

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// The tree file holds two copies of the tree, each followed by its SHA-256.
// They are overwritten in place, one after the other: a rename would leave the
// old keys in freed blocks, and a single copy could be torn by a crash.
const slotSize = (seal.TreeSize + sha256.Size + durable.Block - 1) / durable.Block * durable.Block

// ErrTreeDamaged means that neither copy is whole.
var ErrTreeDamaged = errors.New("damaged: make new keys and enroll the host again; do not restore an old copy")

// A TreeImage is a tree as it will be written. Taking one is quick, so a caller
// need not hold its lock on the tree while the disk works.
type TreeImage struct{ slot []byte }

// ImageOf encodes tree.
func ImageOf(tree *seal.Tree) TreeImage {
	b := tree.Append(make([]byte, 0, slotSize))
	seal.Erasing(func() {
		sum := sha256.Sum256(b)
		b = append(b, sum[:]...)
	})
	return TreeImage{b[:slotSize]}
}

// Wipe erases an image that will not be saved.
func (img TreeImage) Wipe() { clear(img.slot) }

// Save overwrites the tree in dir, and wipes the image. Once it returns, the
// keys that the image lacks are gone from the file. A crash leaves the old tree
// or the new.
func (img TreeImage) Save(fsys durable.FS, dir string) error { return img.write(fsys, dir, 0, 1) }

// SaveAndKeep is Save for a caller that may try again, and wipes the image itself.
func (img TreeImage) SaveAndKeep(fsys durable.FS, dir string) error {
	return img.writeSlots(fsys, dir, 0, 1)
}

func (img TreeImage) write(fsys durable.FS, dir string, slots ...int64) error {
	defer img.Wipe()
	return img.writeSlots(fsys, dir, slots...)
}

func (img TreeImage) writeSlots(fsys durable.FS, dir string, slots ...int64) error {
	f, err := fsys.Open(filepath.Join(dir, TreeFile), durable.Write)
	if err != nil {
		return err
	}
	for _, slot := range slots {
		_, err = f.WriteAt(img.slot, slot*slotSize)
		if err == nil {
			err = f.Sync()
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, f.Close())
}

func createTree(fsys durable.FS, dir string, tree *seal.Tree) error {
	img := ImageOf(tree)
	defer img.Wipe()
	both := append(append(make([]byte, 0, 2*slotSize), img.slot...), img.slot...)
	defer clear(both)
	return durable.WriteFile(fsys, filepath.Join(dir, TreeFile), both)
}

// LoadTree reads a host's checkpoint keys, and finishes a Save that a crash
// interrupted.
func LoadTree(fsys durable.FS, dir string) (*seal.Tree, error) {
	name := filepath.Join(dir, TreeFile)
	b, err := durable.ReadFile(fsys, name)
	if err != nil {
		return nil, err
	}
	defer clear(b)
	// The first slot is written first, so if it is whole it is the newer.
	for i := 0; i < 2 && len(b) == 2*slotSize; i++ {
		slot := b[i*slotSize:][:slotSize]
		var whole, same bool
		seal.Erasing(func() {
			sum := sha256.Sum256(slot[:seal.TreeSize])
			whole, same = bytes.HasPrefix(slot[seal.TreeSize:], sum[:]), bytes.Equal(b[:slotSize], b[slotSize:])
		})
		if !whole {
			continue
		}
		tree, err := seal.ParseTree(slot[:seal.TreeSize])
		if err != nil {
			return nil, err
		}
		// What was read may be in the page cache only. Equal slots mean that the
		// first was synced, but the disk may still have old keys in the second.
		rewrite := []int64{int64(i), int64(1 - i)}
		if same {
			rewrite = []int64{1}
		}
		return tree, ImageOf(tree).write(fsys, dir, rewrite...)
	}
	return nil, fmt.Errorf("%s is %w", name, ErrTreeDamaged)
}
