package wal

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// A Run is shares that each follow the one before, as repair brings them. They make one frame of the log,
// in the form that a segment has. So they are indexed as one, and rewritten by a copy.
type Run struct {
	Stream   chain.Stream
	Epoch    uint32
	Received int64
	Shares   []chain.Share
	Hint     *Hint // optional
}

// shareOverhead bounds what a share takes in a run beside its data.
const shareOverhead = 136

// SizeInRun bounds what a share adds to a run.
func SizeInRun(share *chain.Share) int { return shareOverhead + len(share.Data) }

// Size bounds the run's frame, but for its host name.
func (r *Run) Size() int {
	size := recordOverhead
	for i := range r.Shares {
		size += SizeInRun(&r.Shares[i])
	}
	return size
}

// AddRun copies a run into g, where it counts as one record.
func (g *Group) AddRun(r *Run) {
	start := g.makeRoom(r.Size() + len(r.Stream.Host))
	g.buffer = appendRecordHead(g.buffer, 0, frame.Run, r.Stream, r.Epoch, r.Received)
	g.buffer = frame.End(chain.AppendRun(g.buffer, r.Shares), start)
	entry := r.entry()
	g.Lend(g.buffer[start:], &entry)
}

func (r *Run) entry() Entry {
	span := r.Shares[0].Span()
	for i := 1; i < len(r.Shares); i++ {
		next := r.Shares[i].Span()
		if !span.Join(&next) {
			panic("wal: the shares make no run") // the encoding would give them other headers
		}
	}
	return Entry{Stream: r.Stream, Hint: r.Hint, Epoch: r.Epoch, Received: r.Received, Span: span}
}

// parseEntry decodes the fields of a frame that has a record or a run.
func parseEntry(kind byte, fields []byte) (Entry, error) {
	if kind != frame.Run {
		record, err := parseRecord(kind, fields)
		if err != nil {
			return Entry{}, err
		}
		return EntryOf(&record), nil
	}
	var run Run
	r := codec.NewReader(fields)
	run.Stream.Read(r)
	run.Epoch, run.Received = r.U32(), r.I64()
	var err error
	run.Shares, err = chain.ParseRun(nil, r.Rest())
	if err != nil {
		return Entry{}, err
	}
	return run.entry(), nil
}
