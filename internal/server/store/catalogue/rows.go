package catalogue

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A Tier is a set of rows. Those of fresh segments live for minutes, so they are
// kept apart, and their coming and going does not churn the rest.
type Tier byte

// The tiers.
const (
	Merged Tier = keyMerged
	Fresh  Tier = keyFresh
)

// A Row stands for one index of a segment.
type Row struct {
	segment.Summary
	Segment uint64 // its id
	Index   frame.Extent
}

// Find calls each with a stream's rows in some chapters, of the segments that count. It stops after
// about limit chapters; through is the last one for which the answer is whole.
func (c *Catalogue) Find(tiers []Tier, name chain.Stream, chapters chain.Range, limit int, counts func(id uint64) bool, each func(Row)) (through uint32, err error) {
	through = chapters.Last
	var seen int    // chapters in this pass
	var last uint32 // of those
	visit := func(chapter uint32, id uint64, value *codec.Reader) bool {
		if chapter > through {
			return false
		}
		if !counts(id) {
			return true
		}
		if seen == 0 || chapter != last {
			seen++
		}
		if seen > limit {
			through = last
			return false
		}
		last = chapter
		at := frame.ReadExtent(value)
		each(Row{Summary: segment.ReadSummary(value, chapter), Segment: id, Index: at})
		return true
	}
	for _, tier := range tiers {
		if err := c.scanRows(tier, name, chapters, func() { seen = 0 }, visit); err != nil {
			return 0, err
		}
	}
	return through, nil
}

// A rowVisitor is shown a row, and says whether it wants the next of that pass.
type rowVisitor func(chapter uint32, id uint64, value *codec.Reader) (more bool)

// scanRows shows a stream's rows in some chapters. It makes one pass over the keys and one over
// each pack, each in order of chapters, and calls beginPass before each.
func (c *Catalogue) scanRows(tier Tier, name chain.Stream, chapters chain.Range, beginPass func(), each rowVisitor) error {
	lower, upper := rowPrefix(nil, byte(tier), name, chapters.First), rowPrefix(nil, byte(tier), name, chapters.Last+1)
	beginPass()
	err := c.scan(lower, upper, func(key, value *codec.Reader) bool {
		chapter, id := key.U32(), key.U64()
		isLeftOver := tier == Fresh && c.packs.has(id) // from a listing that a crash has cut short
		return isLeftOver || each(chapter, id, value)
	})
	if err != nil || tier != Fresh {
		return err
	}
	first := 0 // neighbouring segments have nearly the same streams, and so each at about the same place
	for _, p := range c.packs.all() {
		beginPass()
		first = p.search(lower, first)
		if err := p.scan(first, upper, each); err != nil {
			return err
		}
	}
	return nil
}

// Contents calls each with the stream and the epochs of every index that a
// segment had when it was listed. That needs nothing of the segment itself.
func (c *Catalogue) Contents(id uint64, each func(chain.Stream, chain.Range) error) (found bool, err error) {
	value, closer, err := c.db.Get(contentsKey(id))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	r := codec.NewReader(value)
	for r.Len() > 0 {
		var name chain.Stream
		var epochs chain.Range
		name.Read(r)
		epochs.Read(r)
		if r.Err() != nil {
			return false, r.Err()
		}
		if err := each(name, epochs); err != nil {
			return false, err
		}
	}
	return true, nil
}

// A Listing writes rows of one segment.
type Listing struct {
	id    uint64
	tier  Tier
	batch *pebble.Batch
	count int // of rows
	*listingBuffers
}

type listingBuffers struct {
	key, value, contents []byte
	packed               []byte // the rows of a fresh segment
}

// List begins a listing, which the caller must close.
func (c *Catalogue) List(id uint64, tier Tier) *Listing {
	buffers := c.spareBuffers.Swap(nil)
	if buffers == nil {
		buffers = new(listingBuffers)
	}
	buffers.contents, buffers.packed = buffers.contents[:0], buffers.packed[:0]
	return &Listing{id: id, tier: tier, batch: c.db.NewBatch(), listingBuffers: buffers}
}

// Add writes the row of the index at some place. The rows must come in the order of the segment.
func (l *Listing) Add(name chain.Stream, m *segment.Summary, at frame.Extent) error {
	l.count++
	l.contents = m.Bounds().Append(name.Append(l.contents))
	l.value = m.Append(at.Append(l.value[:0]))
	if l.tier == Fresh {
		l.key = rowPrefix(l.key[:0], keyFresh, name, m.Chapter)
		l.packed = appendPackedRow(l.packed, l.key, l.value)
		return nil
	}
	l.key = rowKey(l.key[:0], keyMerged, name, m.Chapter, l.id)
	return errors.Join(widenChapter(l.batch, name, m), l.batch.Set(l.key, l.value, nil), commitIfLarge(l.batch))
}

// Commit follows the last row.
func (l *Listing) Commit() error { return l.batch.Commit(pebble.NoSync) }

// Finish ends the listings that together have all rows of one segment, in order.
func (c *Catalogue) Finish(listings []*Listing) error {
	first := listings[0]
	for _, l := range listings[1:] {
		first.contents = append(first.contents, l.contents...)
		first.packed = append(first.packed, l.packed...)
		first.count += l.count
	}
	if first.tier == Fresh {
		p, err := newPack(first.id, slices.Clone(first.packed), first.count)
		if err == nil {
			err = c.writeFreshRows(p)
		}
		if err != nil {
			return err
		}
	}
	err := c.db.Set(contentsKey(first.id), first.contents, pebble.NoSync)
	c.spareBuffers.Store(first.listingBuffers)
	return err
}

// LetPebbleCatchUp is for a caller who lists many segments. No write waits for a flush or a compaction, so
// that one could otherwise fill the memory, or leave thousands of tables for each look-up to seek in.
func (c *Catalogue) LetPebbleCatchUp() {
	const mostTablesToSeek = 32
	for !c.HasFailed() {
		work := c.db.Metrics()
		isFlushBehind := work.MemTable.Size > uint64(c.cache) && work.Flush.NumInProgress > 0
		isCompactionBehind := work.ReadAmp() > mostTablesToSeek && work.Compact.NumInProgress > 0
		if !isFlushBehind && !isCompactionBehind {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// Close frees the listing's memory.
func (l *Listing) Close() { l.batch.Close() }

// Unlist removes a segment's rows and contents, and the keys of its chapters that are cut.
func (c *Catalogue) Unlist(id uint64, tiers []Tier, firstKept func(chain.Stream) uint32) error {
	batch := c.db.NewBatch()
	defer batch.Close()
	if c.packs.remove(id) {
		// A fresh segment has no part in the chapters' keys.
		return errors.Join(batch.Delete(packKey(id), nil), batch.Delete(contentsKey(id), nil), batch.Commit(pebble.NoSync))
	}
	var key []byte
	_, err := c.Contents(id, func(name chain.Stream, epochs chain.Range) error {
		chapter := segment.ChapterOf(epochs.First)
		for _, tier := range tiers {
			key = rowKey(key[:0], byte(tier), name, chapter, id)
			if err := batch.Delete(key, nil); err != nil {
				return err
			}
		}
		if segment.EpochsOf(chapter).Last < firstKept(name) {
			if err := batch.Delete(chapterKey(name, chapter), nil); err != nil {
				return err
			}
		}
		return commitIfLarge(batch)
	})
	return errors.Join(err, batch.Delete(contentsKey(id), nil), batch.Commit(pebble.NoSync))
}

const batchSize = 1 << 20

func commitIfLarge(batch *pebble.Batch) error {
	if batch.Len() < batchSize {
		return nil
	}
	defer batch.Reset()
	return batch.Commit(pebble.NoSync)
}
