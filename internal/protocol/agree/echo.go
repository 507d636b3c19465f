package agree

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// EchoSize is the length of an echo: a locator of four bytes, and a tag of eight.
//
// The locator is the start of the name, and only says where to look. The tag is a MAC over the whole name,
// under a key that only the two ends of one link have. So a thief cannot search for a second
// record with the same echo. He can only offer one, and succeeds once in 2^64 offers.
const EchoSize = locatorSize + 8

const locatorSize = 4

// A Key is chosen by the listening end of a link, anew for each connection.
type Key [16]byte

// A Nonce is chosen by the listening end of a link, every second or so. Echoes quote the newest
// that their server had when it found the votes synced and unrivalled. They are thus younger than that nonce.
type Nonce [8]byte

// A Frame is what a server says at one time to a peer that listens.
type Frame struct {
	Nonce Nonce
	// Echoes say that the server has synced a vote or a record for each of some names, and has no rival.
	// Each is written by Echoer.Append. A server numbers its echoes, and these count from First.
	First  uint32
	Echoes []byte
	// Runs say the same of more names, whose numbers follow (R46).
	Runs []Run
	// Stored has the numbers of echoes whose records the server has synced since, in ascending order (R41).
	Stored []uint32
	// Load is how much the server would like larger batches. It has no part in agreement.
	Load uint8
}

// Len returns how many names f echoes.
func (f *Frame) Len() int {
	count := len(f.Echoes) / EchoSize
	for i := range f.Runs {
		count += f.Runs[i].Length
	}
	return count
}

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

// Append appends the echo of a name.
func (e *Echoer) Append(b []byte, name *chain.Hash) []byte {
	b = binary.BigEndian.AppendUint32(b, locatorOf(name))
	return binary.BigEndian.AppendUint64(b, e.tag(name))
}

// tag is the start of the name's CBC-MAC, which is sound because all names have one length.
func (e *Echoer) tag(name *chain.Hash) uint64 {
	block := e.block[:]
	e.cipher.Encrypt(block, name[:aes.BlockSize])
	subtle.XORBytes(block, block, name[aes.BlockSize:])
	e.cipher.Encrypt(block, block)
	return binary.BigEndian.Uint64(block)
}

func locatorOf(name *chain.Hash) uint32 { return binary.BigEndian.Uint32(name[:]) }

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
