package expiry

import (
	"crypto/sha256"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A Token stands for a time during which one server has lost nothing. The server draws a
// new one at random whenever it starts, wakes from a pause or loses anything from its disk.
type Token [16]byte

// A Moment is one token from each server. It makes seven answers true at one and the same time.
//
// # The invariant
//
// If seven answers name the same moment, there was one instant at which each of their honest
// signers held nothing that its answer has overlooked.
//
// An honest server signs for a moment only if its own token in it is still its current one
// after it has looked at its disk. Take the instant at which the last of those tokens was drawn.
// No signer had begun to look by then, since nobody can guess a token, and each was shown them
// all before it looked. And each had drawn its own by then, so it lost nothing from that instant
// to the end of its look. So it saw all that it held at that instant, or has taken since.
//
// Any seven servers include one of any four. So a cut takes nothing young that four honest
// servers held at that instant, and that is all which is saved (P1). No server has to be sure
// that it lacks nothing, which three liars could keep it from ever being (R24).
//
// Without a moment the asker, whom nobody trusts, could collect an answer from each holder of a
// young epoch in turn, while that one had an old disk. There need never be more than three faults.
//
// A liar's token decides nothing, and neither do the zeros that stand for a silent server's.
type Moment [disperse.Servers]Token

// A MomentID is how an answer names its moment.
type MomentID [sha256.Size]byte

// ID returns the digest of all ten tokens.
func (m *Moment) ID() MomentID { return sha256.Sum256(m.Append([]byte("shardwitness/2 moment\x00"))) }

// Append appends m's encoding.
func (m *Moment) Append(b []byte) []byte {
	for _, token := range m {
		b = append(b, token[:]...)
	}
	return b
}

// Read decodes m.
func (m *Moment) Read(r *codec.Reader) {
	for server := range m {
		r.Fill(m[server][:])
	}
}
