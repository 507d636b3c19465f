package match

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// appendFolded appends a text with one letter for all cases of each. It keeps the bytes that are not UTF-8.
func appendFolded(to, text []byte) []byte {
	common := commonFolds()
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		switch {
		case size == 1:
			to = append(to, lowerCase[text[0]])
		case int(r) < len(common):
			to = utf8.AppendRune(to, common[r])
		default:
			to = utf8.AppendRune(to, fold(r))
		}
		text = text[size:]
	}
	return to
}

// fold returns the same letter for all that Go's expressions take for cases of one, and also for the Turkish i's.
func fold(r rune) rune {
	least := r
	for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
		least = min(least, other)
	}
	return unicode.ToLower(unicode.ToUpper(least))
}

// commonFolds has fold's results for the basic plane.
var commonFolds = sync.OnceValue(func() []rune {
	folds := make([]rune, 1<<16)
	for r := range folds {
		folds[r] = fold(rune(r))
	}
	return folds
})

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

// withPlainCases returns the patterns. If case is ignored, it adds a plain copy of each expression that has one of oddCases.
func withPlainCases(o Options) []string {
	patterns := slices.Clip(o.Patterns)
	for _, pattern := range o.Patterns {
		if o.IgnoreCase && o.AreExpressions && strings.ContainsAny(pattern, oddCases) {
			patterns = append(patterns, plainExpression(pattern))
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
