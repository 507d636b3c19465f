package match

import (
	"net/netip"
	"regexp"

	"github.com/shardwitness/shardwitness/internal/investigate/search/views"
)

// Conditions say what to look for besides the patterns. Their texts are read with the patterns' options.
type Conditions struct {
	// Networks stand beside the patterns: an entry needs one pattern, or an address in one of these.
	Networks []netip.Prefix
	// And has, for each text that an entry also needs, the spellings of which one will do.
	And [][]string
	// Not rules out the entries that its texts would find as patterns, but see excludedBy.
	Not []string
}

// IsEmpty reports whether the patterns alone decide.
func (c Conditions) IsEmpty() bool { return len(c.Networks)+len(c.And)+len(c.Not) == 0 }

// A Selector decides which entries are hits. It is safe for concurrent use.
type Selector struct {
	patterns *Matcher // nil if there are only networks
	networks networks
	required []*Matcher
	excluded []*Matcher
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
	for _, texts := range excludedBy(o, c.Not) {
		if len(texts.Patterns) == 0 {
			continue
		}
		excluded, err := New(texts)
		if err != nil {
			return nil, err
		}
		s.excluded = append(s.excluded, excluded)
	}
	return s, nil
}

// excludedBy sorts the texts that rule an entry out by how they are matched. Here a needless match hides a hit,
// so no name is taken in another case, and no address within a longer one.
func excludedBy(o Options, texts []string) []Options {
	o.Patterns, o.NamesInAnyCase = nil, false
	ofIPv4, ofIPv6 := o, o
	ofIPv4.WholeWords = true
	ofIPv6.AreExpressions = true
	const before, after = `(?:^|[^0-9A-Za-z_:]|(?:^|[^0-9A-Fa-f:]):)`, `(?:$|[^0-9A-Za-z_:]|:(?:$|[^0-9A-Fa-f:]))`
	for _, text := range texts {
		switch address, _ := netip.ParseAddr(text); {
		case address.Is4():
			ofIPv4.Patterns = append(ofIPv4.Patterns, text)
		case address.Is6():
			ofIPv6.Patterns = append(ofIPv6.Patterns, before+regexp.QuoteMeta(text)+after)
		default:
			o.Patterns = append(o.Patterns, text)
		}
	}
	return []Options{o, ofIPv4, ofIPv6}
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
	for _, excluded := range s.excluded {
		if answer != No && excluded.look(entry) == Yes {
			answer = No
		}
	}
	return answer
}
