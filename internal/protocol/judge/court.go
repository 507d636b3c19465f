package judge

import (
	"unsafe"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Court judges epochs of one stream, one at a time.
type Court struct {
	Cluster  *trust.Cluster
	Stream   chain.Stream
	Known    *chain.Checkpoint // the last that passed; it shortens the next one's path
	Evidence bool              // keep the ciphertext, for Dossier.Append
	Eager    bool              // check receipts at once, since every entry's witnessed time is wanted
	// Sealed judges for an audit, which has no key shares and no data. What is
	// signed, and offered by four servers, passes as if it had opened.
	Sealed bool
	Arena  Arena // holds the dossiers' entries
	// Room is asked before the court takes more memory, and may refuse. Nil never does.
	Room func(bytes int) bool

	prepaid int // bytes that Room has granted, and that are not taken yet
	decoder disperse.Decoder
	targets [groupBatches]disperse.Target
	shares  []chain.Share
}

// The memory that one of each takes, besides its bytes.
const (
	EntrySize     = int(unsafe.Sizeof(chain.Entry{}))
	candidateSize = int(unsafe.Sizeof(candidate{}))
	pointerSize   = int(unsafe.Sizeof(&candidate{}))
)

// roomStep is the least that Room is asked for, so that it is not asked for every header.
const roomStep = 32 << 10

// mayTake reports whether there is room for so many more bytes, and books them if so.
func (c *Court) mayTake(bytes int) bool {
	if c.Room == nil {
		return true
	}
	if bytes > c.prepaid {
		step := max(bytes, roomStep)
		if !c.Room(step) {
			return false
		}
		c.prepaid += step
	}
	c.prepaid -= bytes
	return true
}

// sizeOpened returns the memory that open takes for a batch.
func (c *Court) sizeOpened(h *chain.Header) int {
	size := int(h.Size) + int(h.Count)*EntrySize
	if c.Evidence {
		size += int(h.Size)
	}
	return size
}

func (c *Court) verify(checkpoint *chain.Checkpoint) bool {
	if checkpoint.Stream() != c.Stream || checkpoint.Verify(c.Cluster, c.Known) != nil {
		return false
	}
	c.Known = checkpoint
	return true
}

// open decrypts a batch whose signature has passed, and that the decoder has just found.
func (c *Court) open(opener *chain.Opener, b *Batch, t *disperse.Target) {
	ciphertext := c.decoder.AppendCiphertext(c.Arena.bytes.take(t.Size)[:0], t)
	if c.Evidence {
		b.ciphertext = c.Arena.Copy(ciphertext)
	}
	contents, err := opener.OpenInPlace(&b.Header, ciphertext, c.Arena.entries.take(int(b.Count))[:0])
	if err != nil {
		b.Lack = Spoiled
		return
	}
	b.Lack, b.Contents, b.Sound = None, contents, true
	for i := range contents.Entries {
		b.Sound = b.Sound && contents.Entries[i].Valid
	}
}
