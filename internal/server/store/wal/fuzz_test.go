package wal

import (
	"bytes"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// FuzzRecord gives the decoder bytes that have passed their checksum.
func FuzzRecord(f *testing.F) {
	stream := chain.Stream{Host: "host", Life: 1}
	checkpoint := &chain.Checkpoint{Enrollment: trust.Enrollment{Host: stream.Host, Life: stream.Life}, Epoch: 1, FirstSeq: 1}
	share := chain.Share{Data: make([]byte, disperse.Unit/disperse.Needed)}
	share.Header = chain.Header{Checkpoint: checkpoint.Hash(), Index: 1, FirstSeq: 1, Count: 1, Size: disperse.Unit, Prev: checkpoint.Hash()}
	for _, r := range []Record{{Stream: stream, Epoch: 1, Checkpoint: checkpoint}, {Stream: stream, Epoch: 1, Share: share}} {
		kind, fields, _ := frame.Parse(appendRecord(nil, 1, &r), 1)
		if _, err := parseRecord(kind, fields); err != nil {
			f.Fatal(err)
		}
		f.Add(fields)
	}
	var g Group
	g.AddRun(&Run{Stream: stream, Epoch: 1, Shares: []chain.Share{share}})
	f.Add(g.frames[0][frame.HeaderSize+1:])
	fuzz.Run(f, func(t *testing.T, b []byte) {
		if entry, err := parseEntry(frame.Run, b); err == nil && entry.Span.Indexes.First == 0 {
			t.Fatal("a run passes for a checkpoint")
		}
		for _, kind := range []byte{frame.Checkpoint, frame.Share} {
			framed := frame.End(append(frame.Begin(nil, 1, kind), b...), 0)
			if r, err := parseRecord(kind, b); err == nil && !bytes.Equal(appendRecord(nil, 1, &r), framed) {
				t.Fatal("a record has two encodings")
			}
		}
	})
}
