package wal

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// A Record is a checkpoint, if it has one, or else a share.
type Record struct {
	Stream     chain.Stream
	Epoch      uint32
	Received   int64 // when servers first got it: the answers about expiry go by this (R33)
	Checkpoint *chain.Checkpoint
	Share      chain.Share
	Hint       *Hint // optional
}

// A Hint saves the store from looking a stream up by name for each record. The
// caller keeps one for each stream of one store, and never looks inside.
type Hint struct{ Stream any }

// An Entry is what the index needs to know of one record.
type Entry struct {
	Stream   chain.Stream
	Hint     *Hint
	Epoch    uint32
	Received int64
	Span     chain.Span
	At       frame.Extent
}

// entryOf returns the entry of a record whose frame is at some place.
func entryOf(r *Record, at frame.Extent) Entry {
	if r.Checkpoint != nil {
		return Entry{r.Stream, r.Hint, r.Epoch, r.Received, r.Checkpoint.LinkedSpan(), at}
	}
	return Entry{r.Stream, r.Hint, r.Epoch, r.Received, r.Share.Span(), at}
}

func appendRecordHead(b []byte, id uint64, kind byte, stream chain.Stream, epoch uint32, received int64) []byte {
	return codec.I64(codec.U32(stream.Append(frame.Begin(b, id, kind)), epoch), received)
}

func appendRecord(b []byte, id uint64, r *Record) []byte {
	start := len(b)
	if r.Checkpoint != nil {
		return frame.End(r.Checkpoint.Append(appendRecordHead(b, id, frame.Checkpoint, r.Stream, r.Epoch, r.Received)), start)
	}
	b = r.Share.SignedHeader.Append(appendRecordHead(b, id, frame.Share, r.Stream, r.Epoch, r.Received))
	return frame.End(append(b, r.Share.Data...), start)
}

// parseRecord decodes the fields of a record's frame. The data aliases them.
func parseRecord(kind byte, fields []byte) (rec Record, err error) {
	r := codec.NewReader(fields)
	rec.Stream.Read(r)
	rec.Epoch, rec.Received = r.U32(), r.I64()
	switch kind {
	case frame.Checkpoint:
		rec.Checkpoint, err = chain.ParseCheckpoint(r.Rest())
	case frame.Share:
		ReadShare(r, &rec.Share)
		rec.Share.Fingerprint = rec.Share.Sum()
	default:
		r.Fail()
	}
	return rec, errors.Join(err, r.Done())
}

// ReadShare leaves out the fingerprint, which rewriting can do without.
func ReadShare(r *codec.Reader, share *chain.Share) {
	share.ReadRootless(r)
	r.Fill(share.Root[:])
	r.Fill(share.Signature[:])
	share.Data = r.Rest()
}
