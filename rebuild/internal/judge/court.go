package judge

import (
	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/trust"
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

	decoder disperse.Decoder
	targets [groupBatches]disperse.Target
	shares  []chain.Share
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
