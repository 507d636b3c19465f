package segment

import (
	"bytes"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// FuzzIndex gives the decoders of an index and of a summary bytes that have passed their checksum.
func FuzzIndex(f *testing.F) {
	const id = 1 << 63
	run := Piece{Epoch: 1, Span: chain.Span{Indexes: chain.Only(1), FirstSeq: 1, NextSeq: 4}, Extents: []frame.Extent{{Offset: 1, Length: 2}}}
	x := Index{Stream: chain.Stream{Host: "host", Life: 1}, Written: 5, Pieces: []Piece{run}}
	if _, err := ParseIndex(x.AppendFrame(nil, id), id); err != nil {
		f.Fatal(err)
	}
	f.Add(x.AppendFrame(nil, id)[frame.HeaderSize+1:])
	f.Add(new(x.Summary()).Append(nil))
	fuzz.Run(f, func(t *testing.T, b []byte) {
		framed := frame.End(append(frame.Begin(nil, id, frame.Index), b...), 0)
		if x, err := ParseIndex(framed, id); err == nil {
			new(x.Summary()).Bounds()
			if !bytes.Equal(x.AppendFrame(nil, id), framed) {
				t.Fatal("an index has two encodings")
			}
		}
		r := codec.NewReader(b)
		if m := ReadSummary(r, 7); r.Err() == nil && !EpochsOf(7).Has(m.Bounds().Last) {
			t.Fatal("a summary reaches out of its chapter")
		}
	})
}
