package index

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
)

// A Query is the keys of some patterns.
type Query struct {
	keys     []uint64 // sorted
	patterns [][]int  // that have each key
	needs    []int    // how many keys each pattern has
}

// NewQuery refuses, by name, the patterns that an index cannot rule out.
func NewQuery(o match.Options) (*Query, error) {
	if len(o.Patterns) == 0 {
		return nil, errors.New("an index needs a pattern: give one, or search without --index")
	}
	q := new(Query)
	byKey := map[uint64][]int{}
	var refused []string
	for i, pattern := range o.Patterns {
		keys := keysOf(pattern, o)
		if len(keys) == 0 {
			refused = append(refused, pattern)
		}
		q.needs = append(q.needs, len(keys))
		for _, key := range keys {
			byKey[key] = append(byKey[key], i)
		}
	}
	if len(refused) > 0 {
		return nil, refusal(refused, o)
	}
	q.keys = slices.Sorted(maps.Keys(byKey))
	for _, key := range q.keys {
		q.patterns = append(q.patterns, byKey[key])
	}
	return q, nil
}

// keysOf returns keys that an entry has whenever a pattern matches it.
func keysOf(pattern string, o match.Options) []uint64 {
	if o.AreExpressions || (o.IgnoreCase || o.FoldsName(pattern)) && match.HasOddCases([]byte(pattern)) {
		return nil
	}
	if !o.WholeWords { // its outer words may be parts of longer ones
		pattern = strings.TrimFunc(pattern, func(r rune) bool { return r < rune(len(inWords)) && inWords[r] != 0 })
	}
	k := new(Keys)
	k.addText([]byte(pattern))
	return k.Sorted()
}

func refusal(patterns []string, o match.Options) error {
	names := fmt.Sprintf("%.100q", patterns[:min(len(patterns), refusalsNamed)])
	if more := len(patterns) - refusalsNamed; more > 0 {
		names += fmt.Sprintf(" and %d more", more)
	}
	reason := "it knows whole words and addresses, but no numbers"
	switch {
	case o.AreExpressions:
		reason = "it knows no expressions"
	case !o.WholeWords:
		reason = "it knows only whole words and addresses, which -w asks for"
	case (o.IgnoreCase || o.FoldsName(patterns[0])) && match.HasOddCases([]byte(patterns[0])):
		reason = "with -i, or in a domain, it knows no Turkish i, Kelvin sign or long s"
	}
	return fmt.Errorf("the index cannot serve %s: %s. Search for such patterns without --index", names, reason)
}

// Leads returns, for each cell of a file, the places of the patterns of which it has all keys.
func (q *Query) Leads(f *File) ([][]int, error) {
	type candidate struct{ pattern, cell int }
	leads := make([][]int, len(f.Cells))
	keysFound := map[candidate]int{}
	err := f.find(q.keys, func(place, cell int) {
		for _, pattern := range q.patterns[place] {
			c := candidate{pattern, cell}
			keysFound[c]++
			if keysFound[c] == q.needs[pattern] {
				leads[cell] = append(leads[cell], pattern)
			}
		}
	})
	return leads, err
}
