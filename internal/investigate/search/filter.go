package search

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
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
func (f *Filter) Picks(e *rebuild.Entry) bool { return f.look(e) != match.No }

// PickInto is Picks, and makes a hit of such an entry.
func (f *Filter) PickInto(hit *Hit, e *rebuild.Entry) bool {
	answer := f.look(e)
	if answer != match.No {
		hit.Entry, hit.MayNotMatch = *e, answer == match.Unsure
	}
	return answer != match.No
}

func (f *Filter) look(e *rebuild.Entry) match.Answer {
	s := &f.scanner
	if !s.isOfAWantedSource(e) {
		if !s.filtered.hasLeftOut.Load() {
			s.filtered.hasLeftOut.Store(true)
		}
		return match.No
	}
	for ; f.globsTold < len(s.result.SourcesMet); f.globsTold++ {
		s.filtered.globsMet.Store(s.result.SourcesMet[f.globsTold], true)
	}
	return s.matcher.Look(e.Data)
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
