package catalogue

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

func openIn(t *testing.T, dir string, cache int64) *Catalogue {
	c := New(Options{Dir: dir, Disk: durable.OS, Cache: cache, Logger: slog.New(slog.DiscardHandler)})
	must(t, c.Open(false, func() error {
		_, err := c.LoadAccount(0)
		return err
	}))
	t.Cleanup(c.Close)
	return c
}

func streamOf(n int) chain.Stream {
	return chain.Stream{Host: fmt.Sprintf("host-%05d", n/2), Life: uint32(1 + n%2)}
}

// listedRows has the rows that were written, by the number of their stream.
type listedRows map[int][]Row

// listSome lists a fresh segment that has a random part of the first chapters of some streams, in two sections.
func (all listedRows) listSome(t *testing.T, c *Catalogue, id uint64, streams int) {
	sections := []*Listing{c.List(id, Fresh), c.List(id, Fresh)}
	for n := range streams {
		for chapter := range uint32(6) {
			if rand.N(1+id%4) > 0 {
				continue
			}
			row := Row{Segment: id, Index: frame.Extent{Offset: rand.Int64N(1 << 30), Length: 200}}
			row.Add(chapter<<segment.ChapterBits+1, &chain.Span{FirstSeq: 1, NextSeq: 9, MaxTime: rand.Int64()}, 1, 2)
			must(t, sections[2*n/streams].Add(streamOf(n), &row.Summary, row.Index))
			all[n] = append(all[n], row)
		}
	}
	for _, l := range sections {
		must(t, l.Commit())
		defer l.Close()
	}
	must(t, c.Finish(sections))
}

func (all listedRows) check(t *testing.T, c *Catalogue, counts func(id uint64) bool) {
	t.Helper()
	inOrder := func(rows []Row, wanted chain.Range) []Row {
		rows = slices.DeleteFunc(append([]Row{}, rows...), func(r Row) bool { return !wanted.Has(r.Chapter) || !counts(r.Segment) })
		slices.SortFunc(rows, func(a, b Row) int {
			return cmp.Or(cmp.Compare(a.Chapter, b.Chapter), cmp.Compare(a.Segment, b.Segment))
		})
		return rows
	}
	for n := range len(all) + 2 {
		chapters := chain.Range{First: rand.Uint32N(4), Last: 3 + rand.Uint32N(4)}
		var found []Row
		through, err := c.Find([]Tier{Fresh}, streamOf(n), chapters, 1+rand.N(4), counts, func(r Row) { found = append(found, r) })
		must(t, err)
		whole := chain.Range{First: chapters.First, Last: through}
		if !chapters.Has(through) || !reflect.DeepEqual(inOrder(found, whole), inOrder(all[n], whole)) {
			t.Fatalf("stream %d, chapters %v through %d: found %v", n, chapters, through, found)
		}
	}
}

func TestFreshRowsAreFoundAlikeInPacksAndUnderKeys(t *testing.T) {
	t.Parallel()
	const cache, segments, streams = 1 << 20, 24, 1000
	dir, all := t.TempDir(), listedRows{}
	c := openIn(t, dir, cache)
	account := Changes{Segments: map[uint64]*Segment{}}
	for id := range uint64(segments) {
		all.listSome(t, c, id, streams)
		account.Segments[id] = new(Segment)
	}
	must(t, c.WriteAccount(account))
	var memory int64
	for _, p := range c.packs.all() {
		memory += p.memory()
	}
	if packs := len(c.packs.all()); packs == 0 || packs == segments || memory > packsInCache*cache {
		t.Fatalf("%d packs take %d bytes", packs, memory)
	}
	all.check(t, c, func(id uint64) bool { return id != 1 })

	for _, id := range []uint64{0, segments - 1} {
		must(t, c.Unlist(id, []Tier{Fresh}, func(chain.Stream) uint32 { return 0 }))
		for n := range all {
			all[n] = slices.DeleteFunc(all[n], func(r Row) bool { return r.Segment == id })
		}
	}
	all.check(t, c, func(uint64) bool { return true })
	c.Close()
	all.check(t, openIn(t, dir, cache), func(uint64) bool { return true })
}

// A crash can leave rows of a segment that the account does not have yet, or no longer.
func TestWhatACrashLeavesOfAListingNeitherCountsTwiceNorKeepsMemory(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := openIn(t, dir, 1<<20)
	listedRows{}.listSome(t, c, 4, 100)
	c.cache = 0
	listedRows{}.listSome(t, c, 8, 100)
	c.Close()

	c = openIn(t, dir, 1<<20)
	if len(c.packs.all()) > 0 {
		t.Error("it keeps the pack of a segment that does not count")
	}
	again := listedRows{}
	again.listSome(t, c, 8, 100)
	again.check(t, c, func(uint64) bool { return true })
}

func TestAReleaseThatKnowsNoPacksFindsTheCatalogueDamaged(t *testing.T) {
	t.Parallel()
	c := openIn(t, t.TempDir(), 1<<20)
	listedRows{}.listSome(t, c, 4, 10)
	if c.scanAll(keySegment, func(key, _ *codec.Reader) { key.U64() }) == nil {
		t.Error("it would take the segment for empty")
	}
}
