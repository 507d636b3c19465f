// Package match finds patterns in entries. It finds at least what grep would, in an entry's
// own bytes and in each of its other views, and both in ASCII and in UTF-8.
package match

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardwitness/shardwitness/internal/investigate/search/views"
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
	// NamesInAnyCase ignores the case of the fixed patterns that have a domain's name, as DNS does.
	NamesInAnyCase bool
}

// withADomain fits a domain's name, alone or in a URL or a mail address.
var withADomain = regexp.MustCompile(`^(?:[A-Za-z]+://)?(?:[^\s/@]*@|\.)?(?:[\pL\pM\w-]+\.)+\pL[\pL\pM\d-]+\.?(?:[:/?]\S*)?$`)

// FoldsName reports whether only NamesInAnyCase has a pattern's case ignored.
func (o Options) FoldsName(pattern string) bool {
	return o.NamesInAnyCase && !o.IgnoreCase && !o.AreExpressions && strings.Contains(pattern, ".") && withADomain.MatchString(pattern)
}

// A Matcher is safe for concurrent use.
type Matcher struct {
	matchesAll bool
	fixed      *dictionary     // nil if no pattern is of this kind
	names      *dictionary     // likewise: the fixed ones that NamesInAnyCase is about
	expression *regexp.Regexp  // nil unless the patterns are expressions
	prefilter  *dictionary     // nil if the expression has none
	streak     streak          // in every match of the expression
	wide       *wideExpression // nil unless the expression means more beyond ASCII
	hasAnchor  bool            // a pattern has ^ or $
	ignoreCase bool
}

// New checks and compiles the patterns.
func New(o Options) (*Matcher, error) {
	var fixed, names, expressions []string
	hasAnchor := false
	for _, pattern := range withPlainCases(o) {
		switch {
		case pattern == "":
			return nil, errors.New("a pattern is empty: to see every entry, give no pattern at all")
		case o.AreExpressions:
			parsed, err := parseExpression(pattern)
			if err != nil {
				return nil, fmt.Errorf("the pattern %.200q: %w", pattern, err)
			}
			hasAnchor = hasAnchor || hasOperator(parsed, syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText)
			expressions = append(expressions, closeQuotation(pattern))
		case o.FoldsName(pattern):
			names = append(names, pattern)
		default:
			fixed = append(fixed, pattern)
		}
	}
	if totalLength(fixed)+totalLength(names) > MaxFixed || totalLength(expressions) > MaxExpressions {
		return nil, fmt.Errorf("there are too many patterns: one search takes %d MiB of fixed text, and %d KiB of expressions",
			MaxFixed>>20, MaxExpressions>>10)
	}

	m := &Matcher{matchesAll: len(o.Patterns) == 0, hasAnchor: hasAnchor, ignoreCase: o.IgnoreCase}
	if len(fixed) > 0 {
		m.fixed = newDictionary(fixed, o.IgnoreCase, o.WholeWords)
	}
	if len(names) > 0 {
		const ignoreCase = true
		m.names = newDictionary(names, ignoreCase, o.WholeWords)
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
	if m.wide, err = newWideExpression(joined); err != nil {
		return nil, err
	}
	m.expression, err = regexp.Compile(joined)
	return m, err
}

// An Answer says whether an entry has something. Of two, max gives "one or the other", and min gives "both".
type Answer int

// The answers.
const (
	No     Answer = iota
	Unsure        // the entry has more views than can be tried, and those that were tried lack it
	Yes
)

// answerOf takes the end of a walk that stops at the first view which has something.
func answerOf(end views.End) Answer {
	switch end {
	case views.Stopped:
		return Yes
	case views.GaveUp:
		return Unsure
	}
	return No
}

// Matches reports whether an entry may have one of the patterns.
func (m *Matcher) Matches(entry []byte) bool { return m.look(entry) != No }

// look tells whether an entry, in any of its views, has any of the patterns.
func (m *Matcher) look(entry []byte) Answer {
	if m.matchesAll {
		return Yes
	}
	lacksPatterns := func(view []byte) bool { return !m.matchesText(view) }
	answer := answerOf(views.Each(entry, lacksPatterns))
	if answer == Yes || !m.hasAnchor {
		return answer
	}
	return max(answer, answerOf(views.EachOfValues(entry, lacksPatterns)))
}

func (m *Matcher) matchesText(text []byte) bool {
	if m.expression == nil {
		return m.fixed != nil && m.fixed.isIn(text) || m.names != nil && m.names.isIn(text)
	}
	if m.hasExpression(text) {
		return true
	}
	if !m.ignoreCase || isPlainASCII(text) || !HasOddCases(text) {
		return false
	}
	return m.hasExpression([]byte(withoutOddCases.Replace(string(text))))
}

func (m *Matcher) hasExpression(text []byte) bool {
	switch {
	case m.wide != nil && !isPlainASCII(text) && m.wide.isIn(text):
		return true
	case !m.streak.isIn(text) || m.prefilter != nil && !m.prefilter.isIn(text):
		return false
	}
	return m.expression.Match(text)
}

// isPlainASCII reports whether Go's classes are grep's for all of a text. Go's \s lacks the vertical tab.
func isPlainASCII(text []byte) bool {
	return !slices.ContainsFunc(text, func(c byte) bool { return c >= utf8.RuneSelf || c == '\v' })
}

// onlyInGrep finds \<, \>, {,N}, [=x=] and [[.x.], unless a backslash takes their meaning away.
var onlyInGrep = regexp.MustCompile(`(?:^|[^\\])(?:\\\\)*(\\[<>]|\{,[0-9]+\}|\[=.=\]|\[\[\..\.\])`)

// parseExpression also refuses what is an operator to grep, and plain text to Go. Such a
// pattern would match nothing, and the search would pass for a proof that nothing does.
func parseExpression(pattern string) (*syntax.Regexp, error) {
	if found := onlyInGrep.FindStringSubmatch(pattern); found != nil {
		return nil, fmt.Errorf(`%s would not mean what it does to grep: write \b for a word's edge, {0,N} for up to N, and any character as itself`, found[1])
	}
	return syntax.Parse(pattern, syntax.Perl)
}

func hasOperator(re *syntax.Regexp, operators ...syntax.Op) bool {
	isInPart := func(part *syntax.Regexp) bool { return hasOperator(part, operators...) }
	return slices.Contains(operators, re.Op) || slices.ContainsFunc(re.Sub, isInPart)
}

// join makes one expression of many. An entry can have several lines, and ^ and $ match at each.
func join(expressions []string, o Options) string {
	joined := "(?:(?:" + strings.Join(expressions, ")|(?:") + "))"
	if o.IgnoreCase {
		joined = "(?i:" + joined + ")"
	}
	if o.WholeWords {
		// Unlike \W, this is not widened. Chinese and Japanese have no space around an address.
		const edge = `[^0-9A-Za-z_]`
		joined = `(?:^|` + edge + `)` + joined + `(?:` + edge + `|$)`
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

func totalLength(patterns []string) (total int) {
	for _, pattern := range patterns {
		total += len(pattern)
	}
	return total
}
