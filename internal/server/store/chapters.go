package store

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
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

// A datedChapter is a chapter of which only merged segments have anything.
type datedChapter struct {
	chapter uint32
	times   expiry.Times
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
func widenChapter(batch *pebble.Batch, name chain.Stream, m *summary) error {
	return batch.Merge(chapterKey(name, m.chapter), appendTimes(nil, m.times()), nil)
}

// dropChapterIfCut is called for each row that is removed.
func (s *Store) dropChapterIfCut(batch *pebble.Batch, name chain.Stream, chapter uint32) error {
	if epochsOf(chapter).Last >= s.Cut(name).FirstKept() {
		return nil
	}
	return batch.Delete(chapterKey(name, chapter), nil)
}

// datedChapters returns the leading ones of some chapters, for as long as they follow each
// other, are wanted, and have nothing in a log or a fresh segment.
func (s *Store) datedChapters(name chain.Stream, chapters chain.Range, isWanted func(datedChapter) bool) ([]datedChapter, error) {
	s.catchUp()
	for {
		var v *view
		var dated []datedChapter
		err := s.withCatalogue(func() (err error) {
			v = s.view.Load()
			dated, err = s.catalogue.leadingChapters(name, chapters, isWanted)
			return err
		})
		if err != nil {
			return nil, err
		}
		if s.view.Load().merges != v.merges {
			continue // a fresh row may have gone after its chapter's key was read
		}
		inLogs := v.firstChapterInLogs(s.streams.find(name), chapters)
		return slices.DeleteFunc(dated, func(c datedChapter) bool { return c.chapter >= inLogs }), nil
	}
}

// leadingChapters is datedChapters without a look at the logs. The caller holds mu.
func (c *catalogue) leadingChapters(name chain.Stream, chapters chain.Range, isWanted func(datedChapter) bool) ([]datedChapter, error) {
	var dated []datedChapter
	end := chapters.First
	err := c.scan(chapterKey(name, chapters.First), chapterKey(name, chapters.Last+1), func(key, value *codec.Reader) bool {
		next := datedChapter{chapter: key.U32(), times: readTimes(value)}
		if next.chapter != end || !isWanted(next) {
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

// firstChapterInLogs returns the first of some chapters of which a log has anything, or else
// the one after them.
func (v *view) firstChapterInLogs(st *stream, chapters chain.Range) uint32 {
	first := chapters.Last + 1
	for _, f := range v.logs {
		f.log.mu.RLock()
		for _, p := range f.log.parts[st] {
			if chapters.Has(p.chapter) {
				first = min(first, p.chapter)
			}
		}
		f.log.mu.RUnlock()
	}
	return first
}
