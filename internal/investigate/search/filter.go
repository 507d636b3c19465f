package search

import "github.com/shardwitness/shardwitness/rebuild"

// A Filter picks the entries that a search would call hits. It is for one goroutine.
type Filter struct{ scanner scanner }

// NewFilter returns a filter by the question's patterns and sources.
func (s *Search) NewFilter() *Filter {
	return &Filter{scanner{Search: s, result: new(hostResult)}}
}

// Picks reports whether an entry is of a wanted source, and may match.
func (f *Filter) Picks(e *rebuild.Entry) bool {
	return f.scanner.isOfAWantedSource(e) && f.scanner.matcher.Matches(e.Data)
}
