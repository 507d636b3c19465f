package chain

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// ShareChecks has this process remember the servers' signatures that it has lately found good. No answer changes
// by that, since it compares the key, the message and the signature in full.
//
// It halves the processor time of a process with hundreds of emitters, which all check the same commits. It is off
// because one emitter seldom sees a signature twice. Turn it on in a load generator. See journal/scale-model.md.
func ShareChecks() { sharedChecks.Store(new(goodSignatures)) }

var sharedChecks atomic.Pointer[goodSignatures]

// goodSignatures has a place for each signature, by its first bytes. The last good one keeps the place.
type goodSignatures [1 << 13]struct {
	mu        sync.Mutex
	key       trust.Key
	message   []byte // empty until the place is used
	signature trust.Signature
}

// signed is key.Signed. If g is nil, nothing is remembered.
func (g *goodSignatures) signed(key trust.Key, message []byte, s trust.Signature) bool {
	if g == nil {
		return key.Signed(message, s)
	}
	known := &g[int(binary.LittleEndian.Uint16(s[:]))%len(g)]
	known.mu.Lock() // also for the check, since all hosts of a commit get their receipts at once
	defer known.mu.Unlock()
	if len(known.message) > 0 && known.key == key && known.signature == s && bytes.Equal(known.message, message) {
		return true
	}
	if !key.Signed(message, s) {
		return false
	}
	known.key = key
	known.signature = s
	known.message = append(known.message[:0], message...)
	return true
}
