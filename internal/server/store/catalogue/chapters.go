package catalogue

import (
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// This file keeps one key for each chapter of each stream, which bounds the times of all that
// merged segments have of it. At full size a chapter has 135 rows, and the key saves Ages from
// reading them when the whole chapter is old (R33).
//
// The bounds are never too narrow. They are widened in the same batch as each row is written,
// which is before readers are shown its segment, so no crash and no older catalogue has the one
// without the other. They are never narrowed, and are removed only once the chapter is cut.
// Bounds that are too wide, as after a loss, only make Ages read the rows.
//
// Logs and fresh segments have no part in them, which keeps this off the path of live writes.

// A DatedChapter is a chapter of which only merged segments have anything.
type DatedChapter struct {
	Chapter uint32
	Times   expiry.Times
}

func chapterKey(name chain.Stream, chapter uint32) []byte {
	return rowPrefix(nil, keyChapter, name, chapter)
}

func appendTimes(b []byte, t expiry.Times) []byte {
	b = codec.I64(b, t.FirstReceived)
	b = codec.I64(b, t.LastReceived)
	b = codec.I64(b, t.FirstSealed)
	return codec.I64(b, t.LastSealed)
}

func readTimes(r *codec.Reader) expiry.Times {
	return expiry.Times{FirstReceived: r.I64(), LastReceived: r.I64(), FirstSealed: r.I64(), LastSealed: r.I64()}
}

// timesMerger has Pebble join the values of a chapter's key, so that a writer need not read it.
var timesMerger = &pebble.Merger{
	Name: "shardwitness.times",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		r := codec.NewReader(value)
		hull := &timesHull{times: readTimes(r)}
		return hull, r.Done()
	},
}

type timesHull struct{ times expiry.Times }

func (h *timesHull) MergeNewer(value []byte) error {
	r := codec.NewReader(value)
	h.times = h.times.Hull(readTimes(r))
	return r.Done()
}

func (h *timesHull) MergeOlder(value []byte) error { return h.MergeNewer(value) }

func (h *timesHull) Finish(bool) ([]byte, io.Closer, error) {
	return appendTimes(nil, h.times), nil, nil
}

// widenChapter adds a row of a merged segment to its chapter's key.
func widenChapter(batch *pebble.Batch, name chain.Stream, m *segment.Summary) error {
	return batch.Merge(chapterKey(name, m.Chapter), appendTimes(nil, m.Times()), nil)
}

// LeadingChapters returns the leading ones of some chapters, for as long as they follow each
// other, are wanted, and have nothing in a fresh segment.
func (c *Catalogue) LeadingChapters(name chain.Stream, chapters chain.Range, isWanted func(DatedChapter) bool) ([]DatedChapter, error) {
	var dated []DatedChapter
	end := chapters.First
	err := c.scan(chapterKey(name, chapters.First), chapterKey(name, chapters.Last+1), func(key, value *codec.Reader) bool {
		next := DatedChapter{Chapter: key.U32(), Times: readTimes(value)}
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
	err = c.scan(rowPrefix(nil, keyFresh, name, chapters.First), rowPrefix(nil, keyFresh, name, end), func(key, _ *codec.Reader) bool {
		firstWithFreshRow := key.U32()
		dated = dated[:firstWithFreshRow-chapters.First]
		return false
	})
	return dated, err
}
