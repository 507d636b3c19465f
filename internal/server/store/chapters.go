package store

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
)

// datedChapters returns the leading ones of some chapters, for as long as they follow each
// other, are wanted, and have nothing in a log or a fresh segment.
func (s *Store) datedChapters(name chain.Stream, chapters chain.Range, isWanted func(catalogue.DatedChapter) bool) ([]catalogue.DatedChapter, error) {
	s.catchUp()
	for {
		var v *view
		var dated []catalogue.DatedChapter
		err := s.catalogue.Use(func() (err error) {
			v = s.view.Load()
			dated, err = s.catalogue.LeadingChapters(name, chapters, isWanted)
			return err
		})
		if err != nil {
			return nil, err
		}
		if s.view.Load().merges != v.merges {
			continue // a fresh row may have gone after its chapter's key was read
		}
		inLogs, err := v.firstChapterInLogs(s.streams.find(name), chapters)
		if err != nil {
			continue // a log has become a fresh segment meanwhile
		}
		return slices.DeleteFunc(dated, func(c catalogue.DatedChapter) bool { return c.Chapter >= inLogs }), nil
	}
}

// firstChapterInLogs returns the first of some chapters of which a log has anything, or else
// the one after them.
func (v *view) firstChapterInLogs(st *stream, chapters chain.Range) (first uint32, err error) {
	first = chapters.Last + 1
	for _, f := range v.logs {
		err := f.readParts(st, func(p *logPart) {
			if chapters.Has(p.Chapter) {
				first = min(first, p.Chapter)
			}
		})
		if err != nil {
			return 0, err
		}
	}
	return first, nil
}
