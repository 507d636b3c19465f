package codec

import (
	"bytes"
	"math"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func TestEachValueHasOneEncoding(t *testing.T) {
	for name, c := range map[string]struct {
		input string
		read  func(*Reader)
	}{
		"a padded zero":        {"\x80\x00", func(r *Reader) { r.Uvarint(9) }},
		"65 bits":              {"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02", func(r *Reader) { r.Varint() }},
		"over the limit":       {"\x0a", func(r *Reader) { r.Uvarint(9) }},
		"a third truth":        {"\x02", func(r *Reader) { r.Bool() }},
		"a short integer":      {"\x00\x00\x00", func(r *Reader) { r.U32() }},
		"a short string":       {"\x03ab", func(r *Reader) { r.Bytes(9) }},
		"a count without body": {"\x02abc", func(r *Reader) { r.Count(9, 2); r.Rest() }},
		"bytes left over":      {"\x01\x01", func(r *Reader) { r.Bool() }},
		"a negative length":    {"", func(r *Reader) { r.Take(-1) }},
	} {
		r := NewReader([]byte(c.input))
		if c.read(r); r.Done() == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestVarintsKeepTheirExtremes(t *testing.T) {
	for _, v := range []int64{0, -1, 1, 63, -64, 64, math.MaxInt64, math.MinInt64} {
		r := NewReader(Varint(nil, v))
		if got := r.Varint(); got != v || r.Done() != nil {
			t.Errorf("%d came back as %d", v, got)
		}
	}
}

// FuzzReader reads the primitives that script names, and writes them again.
func FuzzReader(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4, 5}, Bytes(Varint(Uvarint(I64(U32(Bool(nil, true), 7), -7), 300), -300), "text"))
	fuzz.Run(f, func(t *testing.T, script, input []byte) {
		r, again := NewReader(input), make([]byte, 0, 8*len(script)+len(input))
		for _, op := range script {
			switch op % 6 {
			case 0:
				again = Bool(again, r.Bool())
			case 1:
				again = U32(again, r.U32())
			case 2:
				again = I64(again, r.I64())
			case 3:
				again = Uvarint(again, r.Uvarint(math.MaxUint64))
			case 4:
				again = Varint(again, r.Varint())
			case 5:
				again = Bytes(again, r.Bytes(1<<20))
			}
		}
		if r.Err() == nil && !bytes.Equal(append(again, r.Rest()...), input) {
			t.Fatalf("%x is a second encoding of %x", input, again)
		}
	})
}
