// Package judge decides what is proven of one epoch (R19). It does no I/O and
// reads no clock.
//
// A Case takes whatever servers send and ends in a Dossier, which holds only
// what the host signed. Evidence is made of dossiers, and Read checks one again.
package judge

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Lack says why a signed batch, or an epoch's secret, is not at hand (R20).
type Lack uint8

// The reasons.
const (
	None     Lack = iota
	Absent        // fewer than four servers have it, and no others could
	Doubtful      // four to six offered shares and no four fit: three liars can do that to what was never saved
	Spoiled       // seven offered shares and no four fit, or it does not decrypt: three liars cannot do that
	Awaited       // servers that are silent or behind could still supply it
)

// lackOf classifies something that could not be put together from the shares of
// offered, when the servers in denied have said that they do not hold it.
func lackOf(offered, denied disperse.Set) Lack {
	could := disperse.Everyone &^ offered &^ denied
	switch {
	case could != 0 && (offered|could).Len() >= disperse.Needed:
		return Awaited
	case offered.Len() >= disperse.Quorum:
		return Spoiled
	case offered.Len() >= disperse.Needed:
		return Doubtful
	}
	return Absent
}

// A Turnout counts the servers that accounted for all that they hold of some epochs.
type Turnout struct {
	Heard int // were past starting: with seven, nothing that was saved is overlooked (R18)
	Ready int // were also caught up: with seven, what none of them has is absent (R16)
}

// Full is the turnout of all ten.
var Full = Turnout{disperse.Servers, disperse.Servers}

// Min returns the lower of each count.
func (t Turnout) Min(u Turnout) Turnout { return Turnout{min(t.Heard, u.Heard), min(t.Ready, u.Ready)} }

// A Dossier is all that the host signed in one epoch, as far as servers showed it.
type Dossier struct {
	Life, Epoch uint32
	Turnout
	Branches []*Branch     // by hash; more than one only if the host's keys were copied
	Forged   []chain.Range // indexes at which four servers or more offered something unsigned
	Rejected []Rejection

	cluster *trust.Cluster
	earlier []*Witness // receipts of the epoch before, from this one's notes
}

// A Rejection counts the bad shares offered for some entries. First is zero
// where they had no place in the stream.
type Rejection struct{ First, Last, Count uint64 }

// A Blank stands for epochs of which no server showed a signed checkpoint.
type Blank struct {
	Life uint32
	Turnout
	Forged   bool   // four servers or more offered something unsigned
	Rejected uint64 // shares and checkpoints
}

// A Branch is a verified checkpoint with the batches that are signed under it.
type Branch struct {
	Checkpoint *chain.Checkpoint
	Hash       chain.Hash
	Lack       Lack // of the secret
	Secret     disperse.Secret
	Batches    []*Batch // by index, then fingerprint

	Witness   *Witness
	borrowed  []chain.Receipt // its receipts, if they came from a later epoch's notes
	successor *successor      // nil unless it overrules one of the batches, or stands in for receipts
}

// A Batch has a header that the host signed. Unless Lack says otherwise, it
// matched the header's root and was decrypted, and its tags were checked.
type Batch struct {
	chain.SignedHeader
	Lack     Lack
	Contents chain.Contents
	Sound    bool // opened, and every entry's tag passed

	ciphertext []byte // kept for evidence only
}

// Span sums up the sequence numbers and times of everything in d.
func (d *Dossier) Span() chain.Span {
	s := d.Branches[0].Checkpoint.Span()
	add := func(first, next uint64, lo, hi int64) {
		s.FirstSeq, s.NextSeq = min(s.FirstSeq, first), max(s.NextSeq, next)
		s.MinTime, s.MaxTime = min(s.MinTime, lo), max(s.MaxTime, hi)
	}
	for _, br := range d.Branches {
		c := br.Checkpoint
		add(c.FirstSeq, c.FirstSeq, c.Time, c.Time)
		for _, b := range br.Batches {
			add(b.FirstSeq, b.NextSeq(), b.MinTime, b.MaxTime)
		}
	}
	return s
}

// Opened returns the number of batches that were decrypted, and their bytes.
func (d *Dossier) Opened() (batches, entries, bytes int) {
	for _, br := range d.Branches {
		for _, b := range br.Batches {
			if b.Lack == None {
				batches, entries, bytes = batches+1, entries+int(b.Count), bytes+int(b.Size)
			}
		}
	}
	return batches, entries, bytes
}

// Tip follows the opened batches from the checkpoint on, in a dossier with one
// branch. It returns the last hash of that chain, and whether anything opened
// lies off it or anything signed is awaited.
func (d *Dossier) Tip() (tip chain.Hash, flawed bool) {
	br := d.Branches[0]
	tip, flawed = br.Hash, br.Lack == Awaited
	for _, b := range br.Batches {
		if b.Lack == None && b.Prev == tip {
			tip = b.Fingerprint
		} else if b.Lack == None || b.Lack == Awaited {
			flawed = true
		}
	}
	return tip, flawed
}
