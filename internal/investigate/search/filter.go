package search

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/rebuild"
)

// A Filter picks the entries that a search would call hits. It is for one goroutine.
type Filter struct {
	scanner   scanner
	globsTold int // how many of the globs that it has met are in the search's filtered
}

// filtered is what all the filters of one search have seen of the sources.
type filtered struct {
	globsMet   sync.Map
	hasLeftOut atomic.Bool
}

// NewFilter returns a filter by the question's patterns and sources.
func (s *Search) NewFilter() *Filter {
	return &Filter{scanner: scanner{Search: s, result: new(hostResult)}}
}

// Picks reports whether an entry is of a wanted source, and may match.
func (f *Filter) Picks(e *rebuild.Entry) bool {
	s := &f.scanner
	if !s.isOfAWantedSource(e) {
		if !s.filtered.hasLeftOut.Load() {
			s.filtered.hasLeftOut.Store(true)
		}
		return false
	}
	for ; f.globsTold < len(s.result.SourcesMet); f.globsTold++ {
		s.filtered.globsMet.Store(s.result.SourcesMet[f.globsTold], true)
	}
	return s.matcher.Matches(e.Data)
}

// SourcesUnmet returns the globs that no filter has met, if any has left an entry out for its source. Those may be mistyped.
func (s *Search) SourcesUnmet() []string {
	if !s.filtered.hasLeftOut.Load() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.question.Sources), func(glob string) bool {
		_, isMet := s.filtered.globsMet.Load(glob)
		return isMet
	})
}
