package chain

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// This file opens a single batch for someone who must not get its epoch's secret (R42).

// ErrEntry means that a batch decrypts, and that not all of it can be read.
var ErrEntry = errors.New("an entry is malformed, or has a time that its header does not cover")

// CipherKey returns the key that opens the batch at one index, and no other.
func (o *Opener) CipherKey(index uint32) seal.CipherKey { return o.batchKey(index).CipherKey() }

// OpenSingle decrypts a batch whose signature and root the caller has checked. It cannot check
// the entries' tags, so it marks none as valid: something else has to rule out a thief's rival.
func OpenSingle(c *Checkpoint, h *Header, ciphertext []byte, key *seal.CipherKey) ([]Entry, Notes, error) {
	if len(ciphertext) != int(h.Size) {
		return nil, Notes{}, ErrDecrypt
	}
	plaintext, err := key.Open(nil, ciphertext[:nonceSize], ciphertext[nonceSize:], h.appendBound(nil))
	if err != nil {
		return nil, Notes{}, ErrDecrypt
	}
	r := codec.NewReader(plaintext)
	entries := make([]Entry, 0, h.Count)
	now := c.Time
	for seq := h.FirstSeq; seq < h.NextSeq(); seq++ {
		delta, data, _ := readEntry(r)
		now += delta
		if r.Err() != nil || now < h.MinTime || now > h.MaxTime {
			return nil, Notes{}, ErrEntry
		}
		entries = append(entries, Entry{Seq: seq, Time: now, Data: data})
	}
	var notes Notes
	notes.read(r, h.Count, new(recentOrigins))
	return entries, notes, nil
}
