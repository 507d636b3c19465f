package match

import (
	"net/netip"

	"github.com/shardwitness/shardwitness/internal/investigate/search/views"
)

// Conditions say what to look for besides the patterns. Their texts are read with the patterns' options.
type Conditions struct {
	// Networks stand beside the patterns: an entry needs one pattern, or an address in one of these.
	Networks []netip.Prefix
	// And has, for each text that an entry also needs, the spellings of which one will do.
	And [][]string
	// Not rules out exactly the entries that its texts would find as patterns.
	Not []string
}

// IsEmpty reports whether the patterns alone decide.
func (c Conditions) IsEmpty() bool { return len(c.Networks)+len(c.And)+len(c.Not) == 0 }

// A Selector decides which entries are hits. It is safe for concurrent use.
type Selector struct {
	patterns *Matcher // nil if there are only networks
	networks networks
	required []*Matcher
	excluded *Matcher // nil if nothing is
}

// NewSelector checks and compiles the patterns and the conditions.
func NewSelector(o Options, c Conditions) (s *Selector, err error) {
	s = &Selector{networks: newNetworks(c.Networks)}
	if len(o.Patterns) > 0 || len(c.Networks) == 0 {
		if s.patterns, err = New(o); err != nil {
			return nil, err
		}
	}
	for _, spellings := range c.And {
		o.Patterns = spellings
		required, err := New(o)
		if err != nil {
			return nil, err
		}
		s.required = append(s.required, required)
	}
	if len(c.Not) > 0 {
		o.Patterns = c.Not
		s.excluded, err = New(o)
	}
	return s, err
}

// Matches reports whether an entry may be a hit.
func (s *Selector) Matches(entry []byte) bool { return s.Look(entry) != No }

// Look tells whether an entry is a hit. Each condition may be met in a view of its own. Only a text that is found rules an entry out.
func (s *Selector) Look(entry []byte) (answer Answer) {
	if s.patterns != nil {
		answer = s.patterns.look(entry)
	}
	if answer != Yes && len(s.networks) > 0 {
		lacksAddress := func(view []byte) bool { return !s.networks.areIn(view) }
		answer = max(answer, answerOf(views.Each(entry, lacksAddress)))
	}
	for _, required := range s.required {
		if answer != No {
			answer = min(answer, required.look(entry))
		}
	}
	if answer != No && s.excluded != nil && s.excluded.look(entry) == Yes {
		return No
	}
	return answer
}
