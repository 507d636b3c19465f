package spool

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A frame is the magic, a checksum of all that follows, the offset at which the
// frame's group was written, the body's length, and the body.
const (
	magic = "SWS1"

	// Where each field begins.
	checksumAt = 4
	groupAt    = 8
	lengthAt   = 12
	frameHead  = 16
)

const (
	kindCheckpoint = iota + 1
	kindBatch
	kindState
	kindBatchWithReceipts
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// beginFrame appends a frame's head, for endFrame to fill in once the body follows it.
func beginFrame(b []byte) []byte {
	b = append(b, magic...)
	return append(b, make([]byte, frameHead-len(magic))...)
}

func endFrame(frame []byte, group int64) {
	binary.BigEndian.PutUint32(frame[groupAt:], uint32(group))
	binary.BigEndian.PutUint32(frame[lengthAt:], uint32(len(frame)-frameHead))
	binary.BigEndian.PutUint32(frame[checksumAt:], crc32.Checksum(frame[groupAt:], castagnoli))
}

// parseFrame decodes the frame that b starts with.
func parseFrame(b []byte) (body []byte, group int, ok bool) {
	if len(b) < frameHead || string(b[:len(magic)]) != magic {
		return nil, 0, false
	}
	length := int64(binary.BigEndian.Uint32(b[lengthAt:]))
	if length > int64(len(b)-frameHead) {
		return nil, 0, false
	}
	frame := b[:frameHead+length]
	if crc32.Checksum(frame[groupAt:], castagnoli) != binary.BigEndian.Uint32(frame[checksumAt:]) {
		return nil, 0, false
	}
	return frame[frameHead:], int(binary.BigEndian.Uint32(frame[groupAt:])), true
}

// scan passes on the frames of a file, and returns where the last group starts
// and where the frames end. A crash can tear only the last group, so a bad frame
// with a later group behind it is damage. If damaged returns nil, scan goes on behind that.
func scan(file []byte, each func(body []byte, offset int) error, damaged func(error) error) (lastGroup, end int, err error) {
	for {
		body, group, ok := parseFrame(file[end:])
		if ok && group <= end {
			err = each(body, end)
			lastGroup = group
			end += frameHead + len(body)
		} else if hasGroupAfter(file, end) {
			err = damaged(damageAt(end))
			end, _ = nextFrame(file, end+1)
		} else {
			return lastGroup, end, nil
		}
		if err != nil {
			return 0, 0, err
		}
	}
}

func damageAt(offset int) error { return fmt.Errorf("%w at byte %d", ErrDamaged, offset) }

// isFatal is for the scan of a file of which every frame may be needed.
func isFatal(damage error) error { return damage }

// nextFrame returns where the first good frame from an offset on begins, and its group. Without one, that is the file's end.
func nextFrame(file []byte, from int) (at, group int) {
	for at = from; ; at++ {
		skipped := bytes.Index(file[at:], []byte(magic))
		if skipped < 0 {
			return len(file), 0
		}
		at += skipped
		if _, group, ok := parseFrame(file[at:]); ok {
			return at, group
		}
	}
}

// hasGroupAfter reports whether a file has a good frame of a group that begins after an
// offset. That group was written only after all before it had been synced.
func hasGroupAfter(file []byte, offset int) bool {
	for from := offset; from < len(file); {
		at, group := nextFrame(file, from)
		if group > offset {
			return true
		}
		from = at + 1
	}
	return false
}

func (rec *Record) append(b []byte) []byte {
	if rec.Checkpoint != nil {
		b = appendHead(b, kindCheckpoint, rec.Stream, rec.Epoch)
		return append(b, rec.Checkpoint...)
	}
	if rec.CarriesReceipts == 0 {
		b = appendHead(b, kindBatch, rec.Stream, rec.Epoch)
	} else {
		b = appendHead(b, kindBatchWithReceipts, rec.Stream, rec.Epoch)
		b = codec.U32(b, rec.CarriesReceipts)
	}
	b = rec.Header.Append(b)
	for server := range rec.Tickets {
		b = append(b, rec.Tickets[server][:]...)
		b = append(b, rec.Leaves[server][:]...)
	}
	b = appendSources(b, rec.Sources)
	return append(b, rec.Ciphertext...)
}

// appendHead appends what every kind of body begins with.
func appendHead(b []byte, kind byte, stream chain.Stream, epoch uint32) []byte {
	b = append(b, kind)
	b = stream.Append(b)
	return codec.U32(b, epoch)
}

// parseRecord decodes a record, whose checkpoint and ciphertext alias body.
func parseRecord(body []byte) (*Record, error) {
	rec := new(Record)
	r := codec.NewReader(body)
	kind := r.U8(kindBatchWithReceipts)
	rec.Stream.Read(r)
	rec.Epoch = r.U32()
	switch {
	case kind == kindCheckpoint && r.Len() > 0:
		rec.Checkpoint = r.Rest()
	case kind == kindBatch || kind == kindBatchWithReceipts:
		if kind == kindBatchWithReceipts {
			rec.CarriesReceipts = r.U32()
		}
		rec.Header.Read(r)
		for i := range rec.Tickets {
			r.Fill(rec.Tickets[i][:])
			r.Fill(rec.Leaves[i][:])
		}
		rec.Sources = readSources(r)
		rec.Ciphertext = r.Take(int(rec.Header.Size))
	default:
		r.Fail()
	}
	if r.Done() != nil {
		return nil, fmt.Errorf("%w: a record is malformed", ErrDamaged)
	}
	return rec, nil
}

// append appends s. The checkpoint is left out if an earlier frame has it.
func (s *State) append(b []byte, withCheckpoint bool) []byte {
	b = appendHead(b, kindState, s.Stream, s.Epoch)
	b = codec.U32(b, s.Index)
	b = append(b, s.Tip.Checkpoint[:]...)
	b = append(b, s.Tip.Batch[:]...)
	b = codec.U64(b, s.Tip.NextSeq)
	b = append(b, byte(s.End))
	b = codec.I64(b, s.Time)
	b = codec.U64(b, s.GivenUp)
	b = codec.I64(b, s.RefilledBy)
	b = codec.Bool(b, s.Noted)
	b = appendSources(b, s.Sources)
	b = codec.Bytes(b, s.Stopped[:min(len(s.Stopped), maxStopping)])
	if withCheckpoint {
		b = append(b, s.Checkpoint...)
	}
	return b
}

func parseState(body []byte) (State, error) {
	var s State
	r := codec.NewReader(body)
	kind := r.U8(kindState)
	if kind != kindState {
		r.Fail()
	}
	s.Stream.Read(r)
	s.Epoch = r.U32()
	s.Index = r.U32()
	r.Fill(s.Tip.Checkpoint[:])
	r.Fill(s.Tip.Batch[:])
	s.Tip.NextSeq = r.U64()
	s.End = chain.End(r.U8(byte(chain.Stop)))
	s.Time = r.I64()
	s.GivenUp = r.U64()
	s.RefilledBy = r.I64()
	s.Noted = r.Bool()
	s.Sources = readSources(r)
	s.Stopped = r.String(maxStopping)
	s.Checkpoint = bytes.Clone(r.Rest())
	if r.Done() != nil || len(s.Checkpoint) > chain.MaxCheckpoint {
		return State{}, fmt.Errorf("%w: a stream's state is malformed", ErrDamaged)
	}
	return s, nil
}

func appendSources(b []byte, sources []Source) []byte {
	b = codec.Uvarint(b, len(sources))
	for _, s := range sources {
		b = codec.Bytes(b, s.Name)
		b = codec.Bytes(b, s.Position)
	}
	return b
}

func readSources(r *codec.Reader) (sources []Source) {
	// One batch may forget every source and name as many new ones.
	for range r.Count(2*MaxSources, 2) {
		name := r.String(MaxSource)
		position := bytes.Clone(r.Bytes(MaxSource))
		sources = append(sources, Source{Name: name, Position: position})
	}
	return sources
}
