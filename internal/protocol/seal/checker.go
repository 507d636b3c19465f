package seal

import (
	"crypto/sha256"
	"crypto/subtle"
	"sync"

	"github.com/shardwitness/shardwitness/internal/tune/lanes"
)

// A Checker checks several tags side by side. It leaves their keys on the heap, so
// it is for servers and readers, who keep them anyway, and never for a host.
type Checker struct {
	hasher *lanes.Hasher
	n      int
	checks [64]struct {
		key   [32]byte
		sum   [sha256.Size]byte // the inner hash, then the outer
		tag   Tag
		valid *bool
	}
}

var spareCheckers = sync.Pool{New: func() any { return &Checker{hasher: lanes.Get()} }}

// GetChecker returns a Checker for one goroutine, which must close it.
func GetChecker() *Checker { return spareCheckers.Get().(*Checker) }

// Close finishes all checks, and ends the use of c.
func (c *Checker) Close() {
	c.flush()
	spareCheckers.Put(c)
}

// Add has valid set, by the time that c is closed, to whether tag is the MAC of
// head and body. Until then body must not change. Head has at most 64 bytes.
func (c *Checker) Add(key *[32]byte, head, body, tag []byte, valid *bool) {
	*valid = false
	if len(tag) != len(Tag{}) {
		return
	}
	if c.n == len(c.checks) {
		c.flush()
	}
	check := &c.checks[c.n]
	c.n++
	check.key, check.tag, check.valid = *key, Tag(tag), valid
	if size := sha256.BlockSize + len(head) + len(body); size <= lanes.MaxShort {
		inner := c.hasher.AddShort(&check.sum, size)
		padKey((*[sha256.BlockSize]byte)(inner), key, innerPad)
		copy(inner[sha256.BlockSize:], head)
		copy(inner[sha256.BlockSize+len(head):], body)
		return
	}
	var b [lanes.MaxHead]byte
	padKey((*[sha256.BlockSize]byte)(b[:]), key, innerPad)
	copy(b[sha256.BlockSize:], head)
	c.hasher.Add(&check.sum, b[:sha256.BlockSize+len(head)], body)
}

// AddEntry is Add for the tag that k.TagEntry gives.
func (c *Checker) AddEntry(k *EntryKey, seq uint64, time int64, entry, tag []byte, valid *bool) {
	var head [entryHeadSize]byte
	putEntryHead(head[:], seq, time)
	c.Add((*[32]byte)(k), head[:], entry, tag, valid)
}

func (c *Checker) flush() {
	checks := c.checks[:c.n]
	c.n = 0
	c.hasher.Flush()
	for i := range checks {
		outer := c.hasher.AddShort(&checks[i].sum, sha256.BlockSize+sha256.Size)
		padKey((*[sha256.BlockSize]byte)(outer), &checks[i].key, outerPad)
		*(*[sha256.Size]byte)(outer[sha256.BlockSize:]) = checks[i].sum
	}
	c.hasher.Flush()
	for i := range checks {
		check := &checks[i]
		*check.valid, check.valid = subtle.ConstantTimeCompare(check.sum[:len(Tag{})], check.tag[:]) == 1, nil
	}
}
