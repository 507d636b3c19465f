package judge

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// maxBranches bounds the checkpoints of one epoch: all that ten servers may offer.
const maxBranches = disperse.Servers * 2 * chain.MaxCandidates

func (t Turnout) append(b []byte) []byte { return append(b, byte(t.Heard), byte(t.Ready)) }

func (t *Turnout) read(r *codec.Reader) {
	t.Heard = int(r.U8(disperse.Servers))
	t.Ready = int(r.U8(uint8(t.Heard)))
}

// Append appends k's encoding.
func (k *Blank) Append(b []byte) []byte {
	return codec.U64(codec.Bool(k.Turnout.append(codec.U32(b, k.Life)), k.Forged), k.Rejected)
}

// Read decodes k.
func (k *Blank) Read(r *codec.Reader) {
	if k.Life = r.U32(); k.Life == 0 {
		r.Fail()
	}
	k.Turnout.read(r)
	k.Forged, k.Rejected = r.Bool(), r.U64()
}

// Append appends d's encoding. Its court must have kept the evidence.
func (d *Dossier) Append(b []byte) []byte {
	// Growing b step by step would take a large epoch's memory several times over.
	batches, _, size := d.Opened()
	b = slices.Grow(b, size+batches*(chain.HeaderSize+len(trust.Signature{})+1)+roomStep)
	b = codec.Uvarint(d.Turnout.append(codec.U32(codec.U32(b, d.Life), d.Epoch)), len(d.Forged))
	for _, g := range d.Forged {
		b = g.Append(b)
	}
	b = codec.Uvarint(b, len(d.Rejected))
	for _, r := range d.Rejected {
		b = codec.U64(codec.U64(codec.U64(b, r.First), r.Last), r.Count)
	}
	b = codec.Uvarint(b, len(d.Branches))
	for _, br := range d.Branches {
		if b = append(codec.Bytes(b, br.Checkpoint.Append(nil)), byte(br.Lack)); br.Lack == None {
			b = append(b, br.Secret[:]...)
		}
		b = br.successor.append(chain.AppendReceipts(b, br.borrowed))
		b = codec.Uvarint(b, len(br.Batches))
		for _, k := range br.Batches {
			if b = k.SignedHeader.Append(b); k.ciphertext != nil {
				b = append(append(b, byte(None)), k.ciphertext...)
			} else {
				b = append(b, byte(k.Lack))
			}
		}
	}
	return b
}

// Read decodes a dossier of c's host and proves it all again. It fails if
// anything in it is not signed, or does not match what is.
func (c *Court) Read(record []byte) (*Dossier, error) {
	r := codec.NewReader(record)
	d := &Dossier{Life: r.U32(), Epoch: r.U32()}
	c.Stream.Life = d.Life
	d.Turnout.read(r)
	d.Forged = make([]chain.Range, r.Count(chain.MaxEpochBatches+1, 8))
	for i := range d.Forged {
		d.Forged[i].Read(r)
	}
	d.Rejected = make([]Rejection, r.Count(maxRejections, 24))
	for i := range d.Rejected {
		d.Rejected[i] = Rejection{r.U64(), r.U64(), r.U64()}
	}
	for i := range r.Count(maxBranches, 4) {
		br, err := c.readBranch(r, d.Epoch)
		if err != nil {
			return nil, fmt.Errorf("life %d, epoch %d: %w", d.Life, d.Epoch, err)
		}
		if i > 0 && bytes.Compare(d.Branches[i-1].Hash[:], br.Hash[:]) >= 0 {
			r.Fail()
		}
		d.Branches = append(d.Branches, br)
	}
	if r.Done() != nil || len(d.Branches) == 0 {
		return nil, fmt.Errorf("life %d, epoch %d: %w", d.Life, d.Epoch, codec.ErrMalformed)
	}
	c.witness(d)
	return d, nil
}

func (c *Court) readBranch(r *codec.Reader, epoch uint32) (*Branch, error) {
	checkpoint, err := chain.ParseCheckpoint(r.Bytes(chain.MaxCheckpoint))
	if err != nil {
		return nil, err
	}
	if checkpoint.Epoch != epoch || !c.verify(checkpoint) {
		return nil, chain.ErrCheckpointSignature
	}
	br := &Branch{Checkpoint: checkpoint, Hash: checkpoint.Hash(), Lack: Lack(r.U8(uint8(Awaited)))}
	var opener *chain.Opener
	if br.Lack == None {
		r.Fill(br.Secret[:])
		if opener, err = chain.NewOpener(checkpoint, &br.Secret); err != nil {
			return nil, err
		}
	}
	if br.borrowed = chain.ReadReceipts(r); len(br.borrowed) > 0 {
		br.Witness = c.note(nil, checkpoint.ClusterVersion, br.Hash, br.borrowed)
	}
	if br.successor, err = c.readSuccessor(r, br); err != nil {
		return nil, err
	}
	for i := range r.Count(disperse.Servers*(chain.MaxHeldBatches+maxHeaders), chain.HeaderSize) {
		b := &c.Arena.candidates.take(1)[0].Batch
		b.Read(r)
		if b.Lack = Lack(r.U8(uint8(Awaited))); b.Lack == None {
			b.ciphertext = r.Take(int(b.Size))
		}
		if r.Err() != nil || b.Lack == None && opener == nil || i > 0 && compareBatches(br.Batches[i-1], b) >= 0 {
			return nil, codec.ErrMalformed
		}
		br.Batches = append(br.Batches, b)
	}
	if err := checkSignatures(br); err != nil {
		return nil, err
	}
	for _, b := range br.Batches {
		if b.Lack != None {
			continue
		}
		var quarters [disperse.Servers][]byte
		for i, n := 0, len(b.ciphertext)/disperse.Needed; i < disperse.Needed; i++ {
			quarters[i] = b.ciphertext[i*n:][:n]
		}
		t := disperse.Target{Root: b.Root, Size: int(b.Size), Shares: &quarters}
		if !c.decoder.Search(&t, 0) {
			return nil, fmt.Errorf("batch %d does not match its header", b.Index)
		}
		c.open(opener, b, &t)
	}
	return br, nil
}

// checkSignatures demands of each header its own good signature, or a later one
// through the chain.
func checkSignatures(br *Branch) error {
	followers := br.Batches[len(br.Batches):] // those at higher indexes, which have passed
	for i, b := range slices.Backward(br.Batches) {
		vouched := false
		for _, next := range followers {
			if vouched = next.Follows(&b.SignedHeader); vouched || next.Index > b.Index+1 {
				break
			}
		}
		if !(vouched && b.Within(br.Checkpoint.FirstSeq)) && !b.SignedUnder(br.Checkpoint, br.Hash) {
			return fmt.Errorf("batch %d is not signed", b.Index)
		}
		if i > 0 && br.Batches[i-1].Index != b.Index {
			followers = br.Batches[i:]
		}
	}
	return nil
}
