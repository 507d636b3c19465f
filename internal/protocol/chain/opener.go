package chain

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// Why a batch does not open.
var (
	ErrSecret  = errors.New("epoch secret does not match its commitment")
	ErrDecrypt = errors.New("batch does not decrypt under the key of its position")
)

// stride is the distance between the entry keys that an Opener remembers. It
// bounds the steps that a batch out of order can cost.
const stride = 256

// An Opener decrypts and checks the batches of one epoch, in any order. It is
// for one goroutine.
type Opener struct {
	origin    int64
	firstSeq  uint64
	firstKey  seal.BatchKey
	batchKeys []seal.BatchKey // from the index after forgotten on
	forgotten uint32
	waypoints []seal.EntryKey
	key       seal.EntryKey
	at        uint64 // key's distance from firstSeq
	bound     [boundSize]byte
	origins   recentOrigins
}

// An Entry is one entry of an opened batch.
type Entry struct {
	Seq   uint64
	Time  int64
	Data  []byte
	Valid bool // its own tag passed, at a time that the header covers; if not, Time and Data mean nothing
}

// Contents is an opened batch.
type Contents struct {
	Entries []Entry // always as many as the header counts
	Notes   Notes
	End     End // More, unless the close's tag passed
}

// NewOpener checks secret against c and derives the ratchets.
func NewOpener(c *Checkpoint, secret *disperse.Secret) (*Opener, error) {
	if c.commitSecret(secret) != c.Commitment {
		return nil, ErrSecret
	}
	entry, batch := seal.Ratchets(secret[:], c.Context("epoch"))
	return &Opener{origin: c.Time, firstSeq: c.FirstSeq,
		firstKey: batch, batchKeys: []seal.BatchKey{batch}, waypoints: []seal.EntryKey{entry}, key: entry}, nil
}

// Open decrypts a batch into plaintext, which needs the capacity of the
// ciphertext and must not overlap it, checks every tag, and appends the entries
// to entries. The caller has checked h's signature and root.
func (o *Opener) Open(h *Header, ciphertext, plaintext []byte, entries []Entry) (Contents, error) {
	if !h.Within(o.firstSeq) || len(ciphertext) != int(h.Size) {
		return Contents{}, ErrDecrypt
	}
	key := o.CipherKey(h.Index)
	plaintext, err := key.Open(plaintext[:0], ciphertext[:nonceSize], ciphertext[nonceSize:], h.appendBound(o.bound[:0]))
	if err != nil {
		return Contents{}, ErrDecrypt
	}
	o.seek(h.FirstSeq - o.firstSeq)
	c, r, now := Contents{Entries: slices.Grow(entries, int(h.Count))}, codec.NewReader(plaintext), o.origin
	checker := seal.GetChecker()
	for seq := h.FirstSeq; seq < h.NextSeq(); seq++ {
		delta, data, tag := readEntry(r)
		now += delta
		c.Entries = append(c.Entries, Entry{Seq: seq, Time: now, Data: data})
		// Windows are searched by the header's times, so they must not hide an entry.
		if h.MinTime <= now && now <= h.MaxTime {
			checker.AddEntry(&o.key, seq, now, data, tag, &c.Entries[len(c.Entries)-1].Valid)
		}
		o.step()
	}
	checker.Close()
	if tag := c.Notes.read(r, h.Count, &o.origins); h.End != More && sameTag(o.key.TagClose(h.NextSeq(), byte(h.End)), tag) {
		c.End = h.End
	}
	return c, nil
}

// readEntry decodes one entry of a plaintext. Delta is its time, less that of the one before.
func readEntry(r *codec.Reader) (delta int64, data, tag []byte) {
	size := r.Uvarint(MaxEntry)
	delta = r.Varint()
	return delta, r.Take(int(size)), r.Take(len(seal.Tag{}))
}

// OpenInPlace is Open with the plaintext written over the ciphertext.
func (o *Opener) OpenInPlace(h *Header, ciphertext []byte, entries []Entry) (Contents, error) {
	return o.Open(h, ciphertext, ciphertext[min(nonceSize, len(ciphertext)):], entries) // GCM allows an exact overlap
}

// IsStamped reports whether whoever made a well-formed header had the batch key of its index. That takes no share.
func (o *Opener) IsStamped(h *Header) bool {
	key := o.batchKey(h.Index).StampKey()
	return h.Stamp == h.stampUnder(&key)
}

// ForgetBefore saves the memory of the keys below an index. They are derived again if they are needed.
func (o *Opener) ForgetBefore(index uint32) {
	o.batchKeys = []seal.BatchKey{*o.batchKey(index)}
	o.forgotten = index - 1
}

func (o *Opener) batchKey(index uint32) *seal.BatchKey {
	if index <= o.forgotten {
		o.batchKeys, o.forgotten = []seal.BatchKey{o.firstKey}, 0
	}
	for len(o.batchKeys) < int(index-o.forgotten) {
		next := o.batchKeys[len(o.batchKeys)-1]
		next.Step()
		o.batchKeys = append(o.batchKeys, next)
	}
	return &o.batchKeys[index-o.forgotten-1]
}

func (o *Opener) seek(to uint64) {
	if i := min(to/stride, uint64(len(o.waypoints)-1)); to < o.at || i*stride > o.at {
		o.key, o.at = o.waypoints[i], i*stride
	}
	for o.at < to {
		o.step()
	}
}

func (o *Opener) step() {
	o.key.Step()
	o.at++
	if o.at == uint64(len(o.waypoints))*stride {
		o.waypoints = append(o.waypoints, o.key)
	}
}
