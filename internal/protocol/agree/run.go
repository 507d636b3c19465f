package agree

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file has the short form of echoes (R46).
//
// A relay numbers the batches that it offers, and tells every server all their names in that order. So a server
// can echo many at once, by saying where they stand, with one tag over their names.
//
// Nothing rests on the relay's word. The listener computes the tag over the names that it has in those places, and
// counts an echo for exactly these, or for none. A relay that tells two servers different names only has its runs ignored.

// A RollID names a relay's roll, which is its list of names. Zero names none.
type RollID uint32

// RollsOf returns the ID of each relay's roll. It is the start of its key, which no new cluster file changes.
// Relays whose keys begin alike have none, or one could spoil the other's.
func RollsOf(relays []trust.Relay) map[trust.Key]RollID {
	idOf := func(key trust.Key) RollID { return RollID(binary.BigEndian.Uint32(key[:])) }
	claims := map[RollID]int{0: 1}
	for _, relay := range relays {
		claims[idOf(relay.Key)]++
	}
	rolls := map[trust.Key]RollID{}
	for _, relay := range relays {
		if id := idOf(relay.Key); claims[id] == 1 {
			rolls[relay.Key] = id
		}
	}
	return rolls
}

// A Place is where a relay says that a batch stands in its roll. The zero Place is in no roll.
type Place struct {
	Roll   RollID
	Serial uint32
}

// Plus returns a later place in the same roll.
func (p Place) Plus(count int) Place { return Place{Roll: p.Roll, Serial: p.Serial + uint32(count)} }

// MaxRun bounds the length of a run.
const MaxRun = 64

// A Run is the echoes of the batches in some consecutive places.
type Run struct {
	First  Place
	Length int
	Tag    uint64
}

// A RunDigest is the hash of a run's names.
type RunDigest chain.Hash

// runLabel keeps digests apart from names, which get their tags under the same key. A checkpoint's name has
// another label, and a batch's is the hash of 96 bytes, which this label and any number of names are not.
const runLabel = "shardwitness/2 run of echoes\x00"

// DigestOf returns the digest of at most MaxRun names.
func DigestOf(names []chain.Hash) RunDigest {
	var space [len(runLabel) + MaxRun*sha256.Size]byte
	all := append(space[:0], runLabel...)
	for i := range names {
		all = append(all, names[i][:]...)
	}
	return sha256.Sum256(all)
}

// TagOfRun returns a run's tag on this link. As for one name, a second list with the same tag can only be guessed.
func (e *Echoer) TagOfRun(digest RunDigest) uint64 { return e.tag((*chain.Hash)(&digest)) }
