package wal

import (
	"errors"
	"sync/atomic"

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
type Hint struct{ number uint32 }

// Number returns what the store has set, or zero. The hint may be nil.
func (h *Hint) Number() uint32 {
	if h == nil {
		return 0
	}
	return atomic.LoadUint32(&h.number)
}

// Set notes the store's number for the stream. The hint may be nil.
func (h *Hint) Set(number uint32) {
	if h != nil {
		atomic.StoreUint32(&h.number, number)
	}
}

// An Entry is what the index needs to know of one record.
type Entry struct {
	Number   uint32 // of the stream; if that is not zero, Stream and Hint may be
	Epoch    uint32
	Received int64
	At       frame.Extent
	Span     chain.Span
	Stream   chain.Stream
	Hint     *Hint
}

// EntryOf returns all of a record's entry but Number and At, which a group fills in.
func EntryOf(r *Record) Entry {
	if r.Checkpoint != nil {
		return Entry{Stream: r.Stream, Hint: r.Hint, Epoch: r.Epoch, Received: r.Received, Span: r.Checkpoint.LinkedSpan()}
	}
	return Entry{Stream: r.Stream, Hint: r.Hint, Epoch: r.Epoch, Received: r.Received, Span: r.Share.Span()}
}

// recordOverhead bounds a record's frame, but for its host name and its checkpoint or share data.
const recordOverhead = frame.HeaderSize + 32 + chain.HeaderSize + 64

// FrameBound returns the most bytes that AppendFrame appends for a record.
func FrameBound(r *Record) int {
	if r.Checkpoint != nil {
		return recordOverhead + len(r.Stream.Host) + chain.MaxCheckpoint
	}
	return recordOverhead + len(r.Stream.Host) + len(r.Share.Data)
}

// AppendFrame appends a record as a log has it, but for the log's id.
func AppendFrame(b []byte, r *Record) []byte { return appendRecord(b, 0, r) }

// ParseFrame is the inverse of AppendFrame. The record has no hint, and its data aliases b.
func ParseFrame(b []byte) (Record, error) {
	kind, fields, _ := frame.Parse(b, 0)
	return parseRecord(kind, fields)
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
