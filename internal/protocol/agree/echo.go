package agree

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
)

// A Claim is about the records in some places of one parcel. A record that is offered by itself
// is a parcel of one: its name stands for the root, and it has the places Alone.
type Claim struct {
	Root   chain.Hash
	Places parcel.Set
	// Number, unless it is zero, is that of a claim to have voted for this very root and these very places.
	// A link that has had that claim need not spell them out again.
	Number uint64
}

// Alone are the places of a parcel of one.
const Alone parcel.Set = 1

// An Echo is a Claim as one link carries it.
//
// The locator is the start of the root, and only says where to look. The tag is a MAC over the whole root,
// under a key that only the two ends of one link have. So a thief cannot search for a second
// parcel with the same echo. He can only offer one, and succeeds once in 2^64 offers.
type Echo struct {
	Locator uint32
	Tag     uint64
	Places  parcel.Set
}

// A Key is chosen by the listening end of a link, anew for each connection.
type Key [16]byte

// A Nonce is chosen by the listening end of a link, every second or so. Echoes quote the newest
// that their server had when it found the votes synced and unrivalled. They are thus younger than that nonce.
type Nonce [8]byte

// A Frame is what a server says at one time to a peer that listens.
type Frame struct {
	Nonce Nonce
	// Voted says that the server has synced a vote or a record for each of some records, and has no rival (R9).
	Voted []Echo
	// Stored says that it has synced the records and their checkpoints (R41). That is no vote.
	Stored []Echo
	// Load is how much the server would like larger batches. It has no part in agreement.
	Load uint8
}

// Len returns how many echoes f has, of both kinds.
func (f *Frame) Len() int { return len(f.Voted) + len(f.Stored) }

// An Echoer makes the echoes of one link. It is not safe for concurrent use.
type Echoer struct {
	cipher cipher.Block
	block  [aes.BlockSize]byte
}

// NewEchoer returns the Echoer for a link's key.
func NewEchoer(key Key) *Echoer {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key has the right length
	}
	return &Echoer{cipher: block}
}

// Echo returns the echo of some places of a parcel.
func (e *Echoer) Echo(root *chain.Hash, places parcel.Set) Echo {
	return Echo{Locator: locatorOf(root), Tag: e.tag(root), Places: places}
}

// tag is the start of the root's CBC-MAC, which is sound because all roots have one length.
func (e *Echoer) tag(root *chain.Hash) uint64 {
	block := e.block[:]
	e.cipher.Encrypt(block, root[:aes.BlockSize])
	subtle.XORBytes(block, block, root[aes.BlockSize:])
	e.cipher.Encrypt(block, block)
	return binary.BigEndian.Uint64(block)
}

func locatorOf(root *chain.Hash) uint32 { return binary.BigEndian.Uint32(root[:]) }

// A Standing is a peer's answer about a record whose echoes are late.
type Standing uint8

// The standings.
const (
	// Silent says nothing. The peer may lack the record, have a rival, or be unable to look.
	Silent Standing = iota
	// Voted is an echo.
	Voted
	// Queued is an echo too, and also the peer's word that the record is on its way to the disk.
	Queued
	// Stored is all of that, and says that the record and its checkpoint are synced.
	Stored
)

// A Holding is a server's answer to a peer that is copying its votes back (R16).
type Holding uint8

// The holdings. A rival beside the vote or the record makes no difference to them.
const (
	// Unknown means that the server cannot look, or has cut or purged the position.
	Unknown Holding = iota
	// Lacks denies that the server has exactly this, as a vote or as a record.
	Lacks
	// HasVote means that it has exactly this vote, and has synced it.
	HasVote
	// HasRecord means that it has stored the record, for which this is exactly the vote.
	HasRecord
)

// Has reports whether the server has the vote or the record.
func (h Holding) Has() bool { return h == HasVote || h == HasRecord }
