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
	magic     = "SWS1"
	frameHead = 16
)

const (
	kindCheckpoint = iota + 1
	kindBatch
	kindState
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func beginFrame(b []byte) []byte {
	return append(append(b, magic...), make([]byte, frameHead-len(magic))...)
}

func endFrame(frame []byte, group int64) {
	binary.BigEndian.PutUint32(frame[8:], uint32(group))
	binary.BigEndian.PutUint32(frame[12:], uint32(len(frame)-frameHead))
	binary.BigEndian.PutUint32(frame[4:], crc32.Checksum(frame[8:], castagnoli))
}

// parseFrame decodes the frame that b starts with.
func parseFrame(b []byte) (body []byte, group int, ok bool) {
	if len(b) < frameHead || string(b[:len(magic)]) != magic {
		return nil, 0, false
	}
	size := int64(binary.BigEndian.Uint32(b[12:]))
	if size > int64(len(b)-frameHead) || crc32.Checksum(b[8:frameHead+size], castagnoli) != binary.BigEndian.Uint32(b[4:]) {
		return nil, 0, false
	}
	return b[frameHead : frameHead+size], int(binary.BigEndian.Uint32(b[8:])), true
}

// scan passes on the frames of a file, and returns where the last group starts
// and where the frames end. A crash can tear only the last group, so a bad frame
// with a later group behind it is damage.
func scan(file []byte, each func(body []byte, offset int) error) (lastGroup, end int, err error) {
	for {
		body, group, ok := parseFrame(file[end:])
		if !ok || group > end {
			break
		}
		if err := each(body, end); err != nil {
			return 0, 0, err
		}
		lastGroup, end = group, end+frameHead+len(body)
	}
	for at := end; ; at++ {
		i := bytes.Index(file[at:], []byte(magic))
		if i < 0 {
			return lastGroup, end, nil
		}
		at += i
		if _, group, ok := parseFrame(file[at:]); ok && group > end {
			return 0, 0, fmt.Errorf("%w at byte %d", ErrDamaged, end)
		}
	}
}

func (rec *Record) append(b []byte) []byte {
	if rec.Checkpoint != nil {
		return append(codec.U32(rec.Stream.Append(append(b, kindCheckpoint)), rec.Epoch), rec.Checkpoint...)
	}
	b = rec.Header.Append(codec.U32(rec.Stream.Append(append(b, kindBatch)), rec.Epoch))
	for i := range rec.Tickets {
		b = append(append(b, rec.Tickets[i][:]...), rec.Leaves[i][:]...)
	}
	return append(appendSources(b, rec.Sources), rec.Ciphertext...)
}

// parseRecord decodes a record, whose checkpoint and ciphertext alias body.
func parseRecord(body []byte) (*Record, error) {
	rec, r := new(Record), codec.NewReader(body)
	kind := r.U8(kindBatch)
	rec.Stream.Read(r)
	rec.Epoch = r.U32()
	switch {
	case kind == kindCheckpoint && r.Len() > 0:
		rec.Checkpoint = r.Rest()
	case kind == kindBatch:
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
	b = codec.U32(codec.U32(s.Stream.Append(append(b, kindState)), s.Epoch), s.Index)
	b = codec.U64(append(append(b, s.Tip.Checkpoint[:]...), s.Tip.Batch[:]...), s.Tip.NextSeq)
	b = codec.I64(codec.U64(b, s.GivenUp), s.RefilledBy)
	b = codec.Bytes(appendSources(codec.Bool(b, s.Noted), s.Sources), s.Stopped[:min(len(s.Stopped), maxStopping)])
	if withCheckpoint {
		b = append(b, s.Checkpoint...)
	}
	return b
}

func parseState(body []byte) (State, error) {
	var s State
	r := codec.NewReader(body)
	if r.U8(kindState) != kindState {
		r.Fail()
	}
	s.Stream.Read(r)
	s.Epoch, s.Index = r.U32(), r.U32()
	r.Fill(s.Tip.Checkpoint[:])
	r.Fill(s.Tip.Batch[:])
	s.Tip.NextSeq, s.GivenUp, s.RefilledBy = r.U64(), r.U64(), r.I64()
	s.Noted, s.Sources, s.Stopped = r.Bool(), readSources(r), r.String(maxStopping)
	s.Checkpoint = bytes.Clone(r.Rest())
	if r.Done() != nil || len(s.Checkpoint) > chain.MaxCheckpoint {
		return State{}, fmt.Errorf("%w: a stream's state is malformed", ErrDamaged)
	}
	return s, nil
}

func appendSources(b []byte, sources []Source) []byte {
	b = codec.Uvarint(b, len(sources))
	for _, s := range sources {
		b = codec.Bytes(codec.Bytes(b, s.Name), s.Position)
	}
	return b
}

func readSources(r *codec.Reader) (sources []Source) {
	// One batch may forget every source and name as many new ones.
	for range r.Count(2*MaxSources, 2) {
		sources = append(sources, Source{r.String(MaxSource), bytes.Clone(r.Bytes(MaxSource))})
	}
	return sources
}
