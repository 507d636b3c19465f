package seal

import (
	"crypto/sha256"
	"crypto/subtle"

	"github.com/shardwitness/shardwitness/internal/lanes"
)

// A Checker checks the tags of several entries side by side. It leaves their keys
// on the heap, so it is for a reader, who has the epoch secret anyway.
type Checker struct {
	hasher *lanes.Hasher
	n      int
	checks [16]struct {
		key   [32]byte
		sum   [sha256.Size]byte // the inner hash, then the outer
		tag   []byte
		valid *bool
	}
}

// Add has valid set, by the next Flush at the latest, to whether tag is what
// k.TagEntry gives. Until then it is false.
func (c *Checker) Add(k *EntryKey, seq uint64, time int64, entry, tag []byte, valid *bool) {
	if c.n == len(c.checks) {
		c.Flush()
	}
	if c.hasher == nil {
		c.hasher = lanes.Get()
	}
	check := &c.checks[c.n]
	c.n++
	check.key, check.tag, check.valid, *valid = *k, tag, valid, false
	var head [sha256.BlockSize + entryHeadSize]byte
	padKey((*[sha256.BlockSize]byte)(head[:]), (*[32]byte)(k), innerPad)
	putEntryHead(head[sha256.BlockSize:], seq, time)
	c.hasher.Add(&check.sum, head[:], entry)
}

// Flush finishes the checks that were added.
func (c *Checker) Flush() {
	if c.n == 0 {
		return
	}
	checks := c.checks[:c.n]
	c.hasher.Flush()
	for i := range checks {
		outer := c.hasher.AddShort(&checks[i].sum, sha256.BlockSize+sha256.Size)
		padKey((*[sha256.BlockSize]byte)(outer), &checks[i].key, outerPad)
		*(*[sha256.Size]byte)(outer[sha256.BlockSize:]) = checks[i].sum
	}
	c.hasher.Close()
	for i := range checks {
		*checks[i].valid = subtle.ConstantTimeCompare(checks[i].sum[:len(Tag{})], checks[i].tag) == 1
	}
	c.hasher, c.n = nil, 0
}
