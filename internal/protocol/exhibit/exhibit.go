package exhibit

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file has the bytes of an exhibit, as docs/formats/exhibits.md specifies them.

// FirstLine begins every exhibit.
const FirstLine = "shardwitness/2 exhibit\n"

const label = "shardwitness/2 exhibit\x00"

// The bounds of one exhibit. A verifier holds all of it in memory, since it gives out nothing until all has passed.
const (
	MaxSize    = 1 << 28
	MaxEntries = 1 << 20 // that it opens, chosen or not
	MaxText    = 1 << 10

	maxGrant = 2 << 20
)

// The least that one item of a list takes, so that a false count takes no memory.
const (
	encodedBatch = chain.HeaderSize + disperse.Quorum*chain.LeastWordSize
	encodedEpoch = encodedBatch
)

// An Exhibit is the contents of the file. Nothing in it has been checked.
type Exhibit struct {
	ClusterFile []byte
	Grant       *trust.Grant
	Case        string
	Program     string // that made it, with its version
	Made        int64  // by the investigator's clock
	Epochs      []*Epoch
	Orders      []trust.Retirement // the authority's, to stop or retire exhibited lives, which no cluster file has
}

// An Epoch has the batches that are shown under one checkpoint.
type Epoch struct {
	Checkpoint *chain.Checkpoint
	Receipts   []chain.Receipt // none, or those that save the checkpoint
	Batches    []*Batch
	Sequel     *Sequel // or nil
}

// A Batch is disclosed whole. Only its chosen entries are exhibited.
type Batch struct {
	chain.SignedHeader
	Ciphertext []byte
	Key        seal.CipherKey
	Words      [disperse.Quorum]chain.Word // of different servers
	Chosen     []uint32                    // places in the batch, counted from 0 and rising
}

// CheckText says whether a case's or a program's name can go into an exhibit.
func CheckText(text string) error {
	if len(text) > MaxText || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("it must be one line of UTF-8 text, with at most %d bytes and no control character", MaxText)
	}
	return nil
}

// Sign returns the file. The key is that of the grant.
func (x *Exhibit) Sign(key ed25519.PrivateKey) []byte {
	file := x.append([]byte(FirstLine))
	return append(file, ed25519.Sign(key, signedFor(file[len(FirstLine):]))...)
}

func signedFor(body []byte) []byte {
	sum := sha256.Sum256(body)
	return append([]byte(label), sum[:]...)
}

func (x *Exhibit) append(b []byte) []byte {
	b = codec.Bytes(b, x.ClusterFile)
	b = codec.Bytes(b, x.Grant.Append(nil))
	b = codec.Bytes(b, x.Case)
	b = codec.Bytes(b, x.Program)
	b = codec.I64(b, x.Made)
	b = codec.Uvarint(b, len(x.Epochs))
	for _, epoch := range x.Epochs {
		b = codec.Bytes(b, epoch.Checkpoint.Append(nil))
		b = chain.AppendReceipts(b, epoch.Receipts)
		b = codec.Uvarint(b, len(epoch.Batches))
		for _, batch := range epoch.Batches {
			b = batch.append(b)
		}
	}
	if len(x.Orders) > 0 || x.hasSequel() {
		b = trust.AppendRetirements(b, x.Orders)
	}
	if x.hasSequel() {
		b = x.appendSequels(b)
	}
	return b
}

func (batch *Batch) append(b []byte) []byte {
	b = batch.SignedHeader.Append(b)
	b = append(b, batch.Ciphertext...)
	b = append(b, batch.Key[:]...)
	for i := range batch.Words {
		b = batch.Words[i].Append(b)
	}
	b = codec.Uvarint(b, len(batch.Chosen))
	for _, place := range batch.Chosen {
		b = codec.Uvarint(b, place)
	}
	return b
}

// parse decodes what lies between the first line and the signature. The result points into body.
func parse(body []byte) (*Exhibit, error) {
	r := codec.NewReader(body)
	x := &Exhibit{ClusterFile: r.Bytes(len(body)), Grant: new(trust.Grant)}
	grant := codec.NewReader(r.Bytes(maxGrant))
	x.Grant.Read(grant)
	x.Case = r.String(MaxText)
	x.Program = r.String(MaxText)
	x.Made = r.I64()
	for range readCount(r, MaxEntries, encodedEpoch) {
		epoch, err := readEpoch(r)
		if err != nil {
			return nil, err
		}
		x.Epochs = append(x.Epochs, epoch)
	}
	if r.Len() > 0 {
		x.Orders = trust.ReadRetirements(r, len(x.Epochs))
		if len(x.Orders) == 0 || r.Len() > 0 {
			x.readSequels(r)
		}
	}
	if r.Done() != nil || grant.Done() != nil || CheckText(x.Case) != nil || CheckText(x.Program) != nil {
		return nil, codec.ErrMalformed
	}
	return x, x.checkOrder()
}

// readCount reads the length of a list that may not be empty.
func readCount(r *codec.Reader, limit, itemSize int) int {
	count := r.Count(limit, itemSize)
	if count == 0 {
		r.Fail()
	}
	return count
}

func readEpoch(r *codec.Reader) (*Epoch, error) {
	checkpoint, err := chain.ParseCheckpoint(r.Bytes(chain.MaxCheckpoint))
	if err != nil {
		return nil, codec.ErrMalformed
	}
	epoch := &Epoch{Checkpoint: checkpoint, Receipts: chain.ReadReceipts(r)}
	for range readCount(r, chain.MaxEpochBatches, encodedBatch) {
		epoch.Batches = append(epoch.Batches, readBatch(r))
	}
	return epoch, r.Err()
}

func readBatch(r *codec.Reader) *Batch {
	batch := new(Batch)
	batch.SignedHeader.Read(r)
	batch.Ciphertext = r.Take(int(batch.Size))
	r.Fill(batch.Key[:])
	for i := range batch.Words {
		batch.Words[i].Read(r)
	}
	var lowest uint32 // that the next place may be
	for range readCount(r, int(batch.Count), 1) {
		place := uint32(r.Uvarint(uint64(batch.Count - 1)))
		if place < lowest {
			r.Fail()
		}
		batch.Chosen = append(batch.Chosen, place)
		lowest = place + 1
	}
	return batch
}

// checkOrder makes sure that no number of a life is shown twice, and bounds the entries.
func (x *Exhibit) checkOrder() error {
	var stream chain.Stream
	var nextSeq, entries uint64
	for _, epoch := range x.Epochs {
		switch order := epoch.Checkpoint.Stream().Compare(stream); {
		case order < 0:
			return codec.ErrMalformed
		case order > 0:
			stream = epoch.Checkpoint.Stream()
			nextSeq = 0
		}
		for _, batch := range epoch.Batches {
			entries += uint64(batch.Count)
			if batch.FirstSeq < nextSeq || entries > MaxEntries {
				return codec.ErrMalformed
			}
			nextSeq = batch.NextSeq()
		}
	}
	return nil
}
