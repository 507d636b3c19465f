package hostile

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	nonceSize  = 12
	gcmTagSize = 16
)

// Loot is what four or more members know of an epoch: its secret, and the
// shares of its batches. With fewer members it is empty.
type loot struct {
	checkpoint *chain.Checkpoint
	opener     *chain.Opener
	entryKey   seal.EntryKey
	batchKey   seal.BatchKey
	shares     map[chain.Hash]*[disperse.Servers][]byte
}

func newLoot(c *chain.Checkpoint, secret *disperse.Secret) *loot {
	l := &loot{checkpoint: c}
	l.opener, _ = chain.NewOpener(c, secret) // nil marks the loot as empty
	l.entryKey, l.batchKey = seal.Ratchets(secret[:], c.Context("epoch"))
	return l
}

// plunder recovers the epoch secret, if the ring is large enough.
func (e *Epoch) plunder() *loot {
	if e.loot == nil {
		e.loot = new(loot)
		if len(e.Checkpoints) > 0 && e.inquiry.members.Len() >= disperse.Needed {
			if secret, ok := e.inquiry.front.ring.Secret(e.Checkpoints[0].Checkpoint); ok {
				e.loot = newLoot(e.Checkpoints[0].Checkpoint, &secret)
			}
		}
	}
	return e.loot
}

// trueCiphertext returns what the host has sealed in a batch, or nil if the members lack it.
func (e *Epoch) trueCiphertext(s *chain.Share) []byte {
	recovered := &e.inquiry.front.recovered
	if known := recovered.get(s.Fingerprint); known != nil {
		return known
	}
	if e.loot.shares == nil {
		e.gather()
	}
	shares := e.loot.shares[s.Fingerprint]
	if shares == nil {
		return nil
	}
	original, _ := disperse.Recover(nil, s.Root, int(s.Size), shares, 0)
	if original == nil {
		return nil
	}
	recovered.put(s.Fingerprint, original.Ciphertext())
	return original.Ciphertext()
}

// ciphertexts are those that a liar has recovered. Without them it would ask the other
// members for every epoch in every answer, and a rebuild would wait for it and ask again.
type ciphertexts struct {
	mu            sync.Mutex
	byFingerprint map[chain.Hash][]byte
	size          int
}

// mostCiphertextsSize bounds them. Further ones are recovered anew each time.
const mostCiphertextsSize = 16 << 20

func (c *ciphertexts) get(fingerprint chain.Hash) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byFingerprint[fingerprint]
}

func (c *ciphertexts) put(fingerprint chain.Hash, ciphertext []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.size+len(ciphertext) > mostCiphertextsSize {
		return
	}
	if c.byFingerprint == nil {
		c.byFingerprint = map[chain.Hash][]byte{}
	}
	c.byFingerprint[fingerprint] = bytes.Clone(ciphertext)
	c.size += len(ciphertext)
}

// gather fetches the epoch's true shares from the members, who do not lie to each other.
func (e *Epoch) gather() {
	e.loot.shares = map[chain.Hash]*[disperse.Servers][]byte{}
	ctx, cancel := context.WithTimeout(e.inquiry.ctx, 10*time.Second)
	defer cancel()
	fetch := &wire.Fetch{Stream: e.Stream, Epochs: chain.Only(e.Number), Indexes: chain.Everything, Want: wire.Headers | wire.Data}
	answered := 0
	for member := range e.inquiry.members.All() {
		keep := func(f wire.Frame) error {
			if f.Kind == wire.KindCut {
				return nil
			}
			var run wire.HeldRun
			if err := f.Decode(&run); err != nil {
				return err
			}
			shares, err := chain.ParseRun(nil, bytes.Clone(run.Run))
			for _, s := range shares {
				if e.loot.shares[s.Fingerprint] == nil {
					e.loot.shares[s.Fingerprint] = new([disperse.Servers][]byte)
				}
				e.loot.shares[s.Fingerprint][member] = s.Data
			}
			return err
		}
		if member == e.Server && e.inquiry.ask(fetch, keep) == nil || member != e.Server && e.inquiry.front.client.Ask(ctx, member, fetch, keep) == nil {
			answered++
		}
		if answered == disperse.Quorum {
			return // at most three of them missed any batch that was saved
		}
	}
}

// reseal decrypts a batch, has its entries rewritten, and returns a codeword in
// which every tag passes. It returns nil if the ring cannot read the batch, or
// if the rewriting changed nothing.
func (e *Epoch) reseal(s *chain.Share, rewrite func([]chain.Entry)) *disperse.Codeword {
	l := e.plunder()
	if l.opener == nil || s.Count == 0 {
		return nil
	}
	ciphertext := e.trueCiphertext(s)
	if ciphertext == nil {
		return nil
	}
	plaintext := make([]byte, s.Size)
	contents, err := l.opener.Open(&s.Header, ciphertext, plaintext, nil)
	if err != nil {
		return nil
	}
	before := l.appendEntries(nil, contents.Entries)
	if len(before) > len(plaintext)-nonceSize-gcmTagSize {
		return nil
	}
	rewrite(contents.Entries)
	if bytes.Equal(before, l.appendEntries(nil, contents.Entries)) {
		return nil
	}
	return l.seal(&s.Header, contents.Entries, plaintext[len(before):])
}

// appendEntries encodes entries as a host does, with good tags.
func (l *loot) appendEntries(b []byte, entries []chain.Entry) []byte {
	key, last := l.entryKey, l.checkpoint.Time
	for range entries[0].Seq - l.checkpoint.FirstSeq {
		key.Step()
	}
	for _, entry := range entries {
		tag := key.TagEntry(entry.Seq, entry.Time, entry.Data)
		b = codec.Varint(codec.Uvarint(b, len(entry.Data)), entry.Time-last)
		b, last = append(append(b, entry.Data...), tag[:]...), entry.Time
		key.Step()
	}
	return b
}

// seal encrypts entries and notes as the batch that h describes. The nonce is
// a constant, so that every member arrives at the same codeword.
func (l *loot) seal(h *chain.Header, entries []chain.Entry, notes []byte) *disperse.Codeword {
	plaintext := make([]byte, h.Size-nonceSize-gcmTagSize)
	copy(plaintext, append(l.appendEntries(nil, entries), notes...))
	key := l.batchKey
	for range h.Index - 1 {
		key.Step()
	}
	nonce := make([]byte, nonceSize, disperse.Expanded(int(h.Size)))
	return disperse.Encode(key.Cipher().Seal(nonce, nonce, plaintext, h.Bound()))
}
