// Package match finds patterns in the bytes of entries, as grep does in the lines of a file.
package match

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// Bounds on the patterns of one search, in bytes. Go compiles an expression into about a hundred times its size.
const (
	MaxFixed       = 32 << 20
	MaxExpressions = 256 << 10
)

// Options say what to look for. An entry matches if any pattern does, and every entry does if there is none.
type Options struct {
	Patterns       []string
	AreExpressions bool // in the syntax of Go's package regexp
	IgnoreCase     bool
	WholeWords     bool // no ASCII letter, digit or underscore may touch the match
}

// A Matcher is safe for concurrent use.
type Matcher struct {
	matchesAll bool
	fixed      *dictionary    // nil if no pattern is for it
	expression *regexp.Regexp // likewise
	prefilter  *dictionary    // nil if the expression has none
	streak     streak         // in every match of the expression
}

// New checks and compiles the patterns.
func New(o Options) (*Matcher, error) {
	var fixed, expressions []string
	for _, pattern := range o.Patterns {
		switch {
		case pattern == "":
			return nil, errors.New("a pattern is empty: to see every entry, give no pattern at all")
		case o.AreExpressions:
			if err := checkExpression(pattern); err != nil {
				return nil, fmt.Errorf("the pattern %.200q: %w", pattern, err)
			}
			expressions = append(expressions, closeQuotation(pattern))
		case o.IgnoreCase && hasLettersBeyondASCII(pattern):
			expressions = append(expressions, regexp.QuoteMeta(pattern))
		default:
			fixed = append(fixed, pattern)
		}
	}
	if totalLength(fixed) > MaxFixed || totalLength(expressions) > MaxExpressions {
		return nil, fmt.Errorf("there are too many patterns: one search takes %d MiB of fixed text, and %d KiB of expressions",
			MaxFixed>>20, MaxExpressions>>10)
	}

	m := &Matcher{matchesAll: len(o.Patterns) == 0}
	if len(fixed) > 0 {
		m.fixed = newDictionary(fixed, o.IgnoreCase, o.WholeWords)
	}
	if len(expressions) == 0 {
		return m, nil
	}
	joined := join(expressions, o)
	parsed, err := syntax.Parse(joined, syntax.Perl)
	if err != nil {
		return nil, err
	}
	m.prefilter = prefilterFor(parsed)
	m.streak = streakIn(parsed)
	m.expression, err = regexp.Compile(joined)
	return m, err
}

// Matches reports whether an entry has any of the patterns.
func (m *Matcher) Matches(entry []byte) bool {
	switch {
	case m.matchesAll || m.fixed != nil && m.fixed.isIn(entry):
		return true
	case m.expression == nil || !m.streak.isIn(entry) || m.prefilter != nil && !m.prefilter.isIn(entry):
		return false
	}
	return m.expression.Match(entry)
}

// onlyInGrep finds \<, \> and {,N}, unless a backslash takes their meaning away.
var onlyInGrep = regexp.MustCompile(`(?:^|[^\\])(?:\\\\)*(\\[<>]|\{,[0-9]+\})`)

// checkExpression also refuses what is an operator to grep, and plain text to Go. Such a
// pattern would match nothing, and the search would pass for a proof that nothing does.
func checkExpression(pattern string) error {
	if found := onlyInGrep.FindStringSubmatch(pattern); found != nil {
		return fmt.Errorf(`%s would not mean what it does to grep: write \b for a word's edge, {0,N} for up to N, and < or > for themselves`, found[1])
	}
	_, err := regexp.Compile(pattern)
	return err
}

// join makes one expression of many. An entry can have several lines, and ^ and $ match at each.
func join(expressions []string, o Options) string {
	joined := "(?:(?:" + strings.Join(expressions, ")|(?:") + "))"
	if o.IgnoreCase {
		joined = "(?i:" + joined + ")"
	}
	if o.WholeWords {
		joined = `(?:^|\W)` + joined + `(?:\W|$)`
	}
	return "(?m)" + joined
}

// closeQuotation ends a \Q that a valid expression has left open. It would take in the expressions after it.
func closeQuotation(expression string) string {
	if _, err := regexp.Compile("(?:" + expression + ")"); err != nil {
		return expression + `\E`
	}
	return expression
}

// hasLettersBeyondASCII reports whether the case of a pattern takes more than a dictionary knows.
func hasLettersBeyondASCII(pattern string) bool {
	return utf8.ValidString(pattern) && strings.ContainsFunc(pattern, func(r rune) bool { return r >= utf8.RuneSelf })
}

func totalLength(patterns []string) (total int) {
	for _, pattern := range patterns {
		total += len(pattern)
	}
	return total
}
