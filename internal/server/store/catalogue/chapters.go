package catalogue

import (
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// This file keeps one key for each chapter of each stream, which bounds the times and the entry numbers
// of all that merged segments have of it. At full size a chapter has 170 rows. The key saves reading
// them when the whole chapter is old (R33), or lies inside or outside a statement's window (R18).
//
// The bounds are never too narrow. They are widened in the same batch as each row is written,
// which is before readers are shown its segment, so no crash and no older catalogue has the one
// without the other. They are never narrowed, and are removed only once the chapter is cut.
// Bounds that are too wide, as after a loss, only have the rows read.
//
// Logs and fresh segments have no part in them, which keeps this off the path of live writes.

// A DatedChapter is a chapter of which only merged segments have anything.
type DatedChapter struct {
	Chapter uint32
	Bounds
}

// Bounds are the value of a chapter's key.
type Bounds struct {
	Times             expiry.Times
	FirstSeq, NextSeq uint64
}

func chapterKey(name chain.Stream, chapter uint32) []byte {
	return rowPrefix(nil, keyChapter, name, chapter)
}

func (b Bounds) encode() []byte {
	value := codec.I64(nil, b.Times.FirstReceived)
	value = codec.I64(value, b.Times.LastReceived)
	value = codec.I64(value, b.Times.FirstSealed)
	value = codec.I64(value, b.Times.LastSealed)
	return codec.U64(codec.U64(value, b.FirstSeq), b.NextSeq)
}

// readBounds also reads the keys of release e74b3cf8. Those have only the times, and so admit every number.
func readBounds(r *codec.Reader) Bounds {
	b := Bounds{NextSeq: math.MaxUint64}
	b.Times = expiry.Times{FirstReceived: r.I64(), LastReceived: r.I64(), FirstSealed: r.I64(), LastSealed: r.I64()}
	if r.Len() > 0 {
		b.FirstSeq, b.NextSeq = r.U64(), r.U64()
	}
	return b
}

// boundsMerger has Pebble join the values of a chapter's key, so that a writer need not read it.
var boundsMerger = &pebble.Merger{
	Name: "shardwitness.times", // Pebble opens no catalogue that was made under another name
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		r := codec.NewReader(value)
		return &hull{readBounds(r)}, r.Done()
	},
}

type hull struct{ Bounds }

func (h *hull) MergeNewer(value []byte) error {
	r := codec.NewReader(value)
	more := readBounds(r)
	h.Times = h.Times.Hull(more.Times)
	h.FirstSeq = min(h.FirstSeq, more.FirstSeq)
	h.NextSeq = max(h.NextSeq, more.NextSeq)
	return r.Done()
}

func (h *hull) MergeOlder(value []byte) error { return h.MergeNewer(value) }

func (h *hull) Finish(bool) ([]byte, io.Closer, error) { return h.encode(), nil, nil }

// widenChapter adds a row of a merged segment to its chapter's key.
func widenChapter(batch *pebble.Batch, name chain.Stream, m *segment.Summary) error {
	bounds := Bounds{Times: m.Times(), FirstSeq: m.FirstSeq, NextSeq: m.NextSeq}
	return batch.Merge(chapterKey(name, m.Chapter), bounds.encode(), nil)
}

// LeadingChapters returns the leading ones of some chapters, for as long as they follow each
// other, are wanted, and have nothing in a fresh segment.
func (c *Catalogue) LeadingChapters(name chain.Stream, chapters chain.Range, isWanted func(DatedChapter) bool) ([]DatedChapter, error) {
	var dated []DatedChapter
	end := chapters.First
	err := c.scan(chapterKey(name, chapters.First), chapterKey(name, chapters.Last+1), func(key, value *codec.Reader) bool {
		next := DatedChapter{Chapter: key.U32(), Bounds: readBounds(value)}
		if next.Chapter != end || !isWanted(next) {
			return false
		}
		dated = append(dated, next)
		end++
		return true
	})
	if err != nil || len(dated) == 0 {
		return nil, err
	}
	err = c.scanRows(Fresh, name, chain.Range{First: chapters.First, Last: end - 1}, func() {}, func(chapter uint32, _ uint64, _ *codec.Reader) bool {
		end = min(end, chapter)
		return false
	})
	return dated[:end-chapters.First], err
}
