package judge

import (
	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/trust"
)

// maxNotes bounds the sets of receipts that are checked for one epoch. An
// honest host seals one for each checkpoint.
const maxNotes = 8

// A Court judges epochs of one stream, one at a time.
type Court struct {
	Cluster  *trust.Cluster
	Stream   chain.Stream
	Known    *chain.Checkpoint // the last that passed; it shortens the next one's path
	Evidence bool              // keep the ciphertext, for Dossier.Append
	Arena    Arena             // holds the dossiers' entries

	decoder disperse.Decoder
	shares  []chain.Share
}

func (c *Court) verify(checkpoint *chain.Checkpoint) bool {
	if checkpoint.Stream() != c.Stream || checkpoint.Verify(c.Cluster, c.Known) != nil {
		return false
	}
	c.Known = checkpoint
	return true
}

// open decrypts a batch whose signature and root have passed.
func (c *Court) open(opener *chain.Opener, b *Batch, ciphertext []byte) {
	if c.Evidence {
		b.ciphertext = c.Arena.Copy(ciphertext)
	}
	contents, err := opener.Open(&b.Header, ciphertext, c.Arena.bytes.take(len(ciphertext)), c.Arena.entries.take(int(b.Count))[:0])
	if err != nil {
		b.Lack = Spoiled
		return
	}
	b.Lack, b.Contents, b.Sound = None, contents, true
	for i := range contents.Entries {
		b.Sound = b.Sound && contents.Entries[i].Valid
	}
}

// vouched is a note whose receipts have passed under a version of the cluster file.
type vouched struct {
	*chain.Witnessed
	version uint32
	time    int64
}

// witness dates d's checkpoints by the receipts in its notes. With ahead, it
// also checks those of the epoch before, so that Borrow has little left to do.
func (c *Court) witness(d *Dossier, ahead bool) {
	for _, br := range d.Branches {
		own, earlier := 0, 0
		for _, b := range br.Batches {
			for i := range b.Contents.Notes.Witnessed {
				w := &b.Contents.Notes.Witnessed[i]
				if w.Checkpoint == br.Hash && !br.Saved && own < maxNotes {
					own++
					br.Witnessed, br.Saved = chain.Saved(c.Cluster, br.Checkpoint.ClusterVersion, br.Hash, w.Receipts)
				} else if ahead && w.Checkpoint == br.Checkpoint.PrevCheckpoint && earlier < maxNotes {
					earlier++
					v := vouched{Witnessed: w}
					if time, ok := chain.Saved(c.Cluster, br.Checkpoint.ClusterVersion, w.Checkpoint, w.Receipts); ok {
						v.version, v.time = br.Checkpoint.ClusterVersion, time
					}
					d.earlier = append(d.earlier, v)
				}
			}
		}
	}
}

// Borrow dates d's checkpoints from the notes of the next epoch. A short epoch
// can end before its own receipts are in.
func (d *Dossier) Borrow(cluster *trust.Cluster, next *Dossier) {
	for _, br := range d.Branches {
		for _, v := range next.earlier {
			if br.Saved || v.Checkpoint != br.Hash {
				continue
			}
			if version := br.Checkpoint.ClusterVersion; v.version == version && version != 0 {
				br.Witnessed, br.Saved = v.time, true
			} else {
				br.Witnessed, br.Saved = chain.Saved(cluster, version, br.Hash, v.Receipts)
			}
			if br.Saved {
				br.borrowed = v.Receipts
			}
		}
	}
}
