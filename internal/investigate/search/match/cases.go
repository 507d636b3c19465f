package match

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// oddCases are the letters beyond ASCII whose other case is within it: the Turkish i's, the Kelvin sign and the long s.
const oddCases = "\u0130\u0131\u212a\u017f"

var withoutOddCases = strings.NewReplacer("\u0130", "i", "\u0131", "i", "\u212a", "k", "\u017f", "s")

// The parts of an expression, as far as it takes to tell a letter from the end of a range.
const (
	quotation  = `\\Q.*?(?:\\E|$)`
	posixClass = `\[:\^?[a-z]+:\]`
	inBrackets = `(?:\\x\{\w+\}|\\x..|\\[0-7]{1,3}|\\.|[^\]])`
)

var (
	partOfExpression = regexp.MustCompile(`(?s)` + quotation + `|\\.|(\[\^?)(\]?(?:` + posixClass + `|` + inBrackets + `)*)\]|.`)
	partOfBrackets   = regexp.MustCompile(`(?s)` + posixClass + `|(?:\]|` + inBrackets + `)(?:-` + inBrackets + `)?`)
)

// withPlainCases returns the patterns. If case is ignored, it adds a plain copy of each that has one of oddCases.
func withPlainCases(o Options) []string {
	patterns := slices.Clip(o.Patterns)
	for _, pattern := range o.Patterns {
		switch {
		case !o.IgnoreCase || !strings.ContainsAny(pattern, oddCases):
		case o.AreExpressions:
			patterns = append(patterns, plainExpression(pattern))
		default:
			patterns = append(patterns, withoutOddCases.Replace(pattern))
		}
	}
	return patterns
}

// plainExpression replaces oddCases, but not at the ends of a range, which would become another range.
func plainExpression(expression string) string {
	plainMember := func(member string) string {
		if utf8.RuneCountInString(member) > 1 {
			return member
		}
		return withoutOddCases.Replace(member)
	}
	return partOfExpression.ReplaceAllStringFunc(expression, func(part string) string {
		groups := partOfExpression.FindStringSubmatch(part)
		opening, members := groups[1], groups[2]
		if opening == "" {
			return withoutOddCases.Replace(part)
		}
		return opening + partOfBrackets.ReplaceAllStringFunc(members, plainMember) + "]"
	})
}
