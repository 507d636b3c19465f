package hostile

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const maxEpoch = seal.MaxEpoch

// An Epoch is what one server will claim to hold of one epoch.
type Epoch struct {
	Server      int
	Stream      chain.Stream
	Number      uint32
	Checkpoints []Checkpoint
	Shares      []chain.Share // without data if only headers are wanted

	inquiry *inquiry
	loot    *loot
}

// A Checkpoint comes with the server's key share, if that was asked for.
type Checkpoint struct {
	*chain.Checkpoint
	KeyShare *disperse.Secret
}

// Cover says whether a forged batch gets a header to match.
type Cover bool

// The two ways to serve a forged batch.
const (
	RealHeader   Cover = false // signed by the host, but with another root
	ForgedHeader Cover = true  // with the right root, but signed by the liars
)

// Tail returns the epoch that holds the stream's last entry.
func (e *Epoch) Tail() uint32 { return e.inquiry.tail(e.Stream) }

func (e *Epoch) share(index uint32) *chain.Share {
	at, found := slices.BinarySearchFunc(e.Shares, index, func(s chain.Share, index uint32) int { return cmp.Compare(s.Index, index) })
	if !found {
		return nil
	}
	return &e.Shares[at]
}

// Drop hides the batches at the given indexes, and the checkpoint with index 0.
func (e *Epoch) Drop(indexes chain.Range) {
	if indexes.Has(0) {
		e.Checkpoints = nil
	}
	e.Shares = slices.DeleteFunc(e.Shares, func(s chain.Share) bool { return indexes.Has(s.Index) })
}

// Edit changes one byte of a batch's first entry. Four members re-encrypt the
// batch with good tags. Fewer add a codeword to their shares, which flips the
// same bit under the encryption, or make up the ciphertext if they need its root.
func (e *Epoch) Edit(index uint32, cover Cover) {
	e.forge(index, cover, func(entries []chain.Entry) {
		if len(entries[0].Data) > 0 {
			entries[0].Data[0] ^= 1
		} else {
			entries[0].Time ^= 1
		}
	}, func(data []byte) {
		for i, b := range flip.Share(e.Server) {
			data[i] ^= b
		}
	})
}

// flip is the start of a codeword with one bit set, inside the first entry.
var flip = disperse.Encode(append(append(make([]byte, 20), 1), make([]byte, disperse.Unit-21)...))

// Shuffle reverses the entries of a batch. Fewer than four members reverse the
// bytes of their shares, which keeps them one codeword. So do four, if there is
// no order to change.
func (e *Epoch) Shuffle(index uint32, cover Cover) {
	e.forge(index, cover, func(entries []chain.Entry) {
		for i, j := 0, len(entries)-1; i < j; i, j = i+1, j-1 {
			entries[i].Data, entries[j].Data = entries[j].Data, entries[i].Data
		}
	}, slices.Reverse)
}

// Invent puts entries that the host never wrote in the place of a batch.
func (e *Epoch) Invent(index uint32) {
	e.forge(index, ForgedHeader, func(entries []chain.Entry) {
		for i := range entries {
			n := len(entries[i].Data)
			entries[i].Data = bytes.Repeat([]byte(invented), n/len(invented)+1)[:n]
		}
	}, nil)
}

const invented = "nothing happened here "

// forge replaces a batch: by rewriting its entries if the ring can read them,
// and otherwise by changing this server's share blindly.
func (e *Epoch) forge(index uint32, cover Cover, rewrite func([]chain.Entry), blind func([]byte)) {
	s := e.share(index)
	if s == nil || cover == RealHeader && s.Data == nil {
		return
	}
	codeword := e.reseal(s, rewrite)
	switch {
	case cover == RealHeader && codeword == nil:
		blind(s.Data)
	case cover == RealHeader:
		s.Data = codeword.Share(e.Server)
	default:
		e.cover(s, codeword)
	}
}

// cover makes s this server's share of codeword, or of a made-up one if that is
// nil, under a header that matches.
func (e *Epoch) cover(s *chain.Share, codeword *disperse.Codeword) {
	if codeword == nil {
		ciphertext := make([]byte, s.Size, disperse.Expanded(int(s.Size)))
		rand.NewChaCha8(s.Sum()).Read(ciphertext)
		codeword = disperse.Encode(ciphertext)
	}
	s.Root, s.Data = codeword.Root(), codeword.Share(e.Server)
	s.Fingerprint = s.Sum()
	s.Signature = forgersSignature(s.Fingerprint[:])
}

// Swap exchanges the places of two batches. Each keeps its signature, and the
// headers from the first to the second are renumbered and chained anew.
func (e *Epoch) Swap(first, second uint32) {
	a, b := e.share(first), e.share(second)
	if a == nil || b == nil {
		return
	}
	next := a.Header
	*a, *b = *b, *a
	a.Index, b.Index = first, second
	e.chainFrom(next, second)
}

// Rechain makes the batches after index follow the one that is there now, so
// that a forgery leaves no seam. They keep their signatures, which no longer fit.
func (e *Epoch) Rechain(index uint32) {
	if s := e.share(index); s != nil {
		e.chainFrom(s.Header, chain.MaxEpochBatches)
	}
}

func (e *Epoch) chainFrom(next chain.Header, last uint32) {
	for s := e.share(next.Index); s != nil && s.Index <= last; s = e.share(s.Index + 1) {
		s.FirstSeq, s.Prev = next.FirstSeq, next.Prev
		s.Fingerprint = s.Sum()
		next.FirstSeq, next.Prev = s.NextSeq(), s.Fingerprint
	}
}

// Extend adds a batch of one invented entry after the epoch's last.
func (e *Epoch) Extend() {
	if last, ok := e.end(); ok && last.Indexes.Last < chain.MaxEpochBatches {
		var s chain.Share
		s.Header = chain.Header{Checkpoint: last.Checkpoint, Index: last.Indexes.Last + 1, FirstSeq: last.NextSeq, Count: 1,
			MinTime: last.MaxTime, MaxTime: last.MaxTime, Size: disperse.Unit, Prev: last.Tip}
		var codeword *disperse.Codeword
		// Of rival checkpoints the ring has opened only the first, whose keys fit no other.
		if l := e.plunder(); l.opener != nil && l.checkpoint.Hash() == last.Checkpoint {
			codeword = l.seal(&s.Header, []chain.Entry{{Seq: s.FirstSeq, Time: s.MinTime, Data: []byte(invented)}}, nil)
		}
		e.cover(&s, codeword)
		e.Shares = append(e.Shares, s)
	}
}

// end returns the span of the last thing in e.
func (e *Epoch) end() (chain.Span, bool) {
	if n := len(e.Shares); n > 0 {
		return e.Shares[n-1].Span(), true
	} else if len(e.Checkpoints) > 0 {
		return e.Checkpoints[0].Span(), true
	}
	return chain.Span{}, false
}

// SpoilKeyShare hands out a share of the liars' own secret instead of the host's.
func (e *Epoch) SpoilKeyShare() {
	for i := range e.Checkpoints {
		if e.Checkpoints[i].KeyShare != nil {
			e.Checkpoints[i].KeyShare = &forgersSecret
		}
	}
}

// forgersSecret is also each of its shares: its polynomial is a constant.
var forgersSecret = disperse.Secret{42}

// sequel returns a whole forged epoch that follows e. Its commitments, key
// shares, header signature and tags all pass. Only its checkpoint's signature,
// which is e's, does not.
func (e *Epoch) sequel() *Epoch {
	last, ok := e.end()
	if !ok || len(e.Checkpoints) == 0 || e.Number == maxEpoch {
		return nil
	}
	c := *e.Checkpoints[0].Checkpoint
	c.Epoch, c.Time, c.FirstSeq = e.Number+1, last.MaxTime, last.NextSeq
	c.PrevCheckpoint, c.PrevBatch, c.HeaderKey = last.Checkpoint, last.Tip, trust.PublicKey(forgersKey)
	c.Commitment = sha256.Sum256(append(c.Context("secret"), forgersSecret[:]...))
	for i := range c.KeyShares {
		c.KeyShares[i].Commitment = sha256.Sum256(append(append(c.Context("key share"), byte(i)), forgersSecret[:]...))
	}
	next := &Epoch{Server: e.Server, Stream: e.Stream, Number: c.Epoch, Checkpoints: []Checkpoint{{&c, &forgersSecret}},
		inquiry: e.inquiry, loot: newLoot(&c, &forgersSecret)}
	next.Extend()
	return next
}

// outline sums e up as an honest holder of it would.
func (e *Epoch) outline() chain.Outline {
	o := chain.Outline{Epoch: e.Number}
	for _, c := range e.Checkpoints {
		o.Add(c.Span())
	}
	for i := range e.Shares {
		o.Add(e.Shares[i].Span())
	}
	for i := range o.Spans {
		o.Received = max(o.Received, o.Spans[i].MaxTime)
	}
	return o
}
