package match

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// An expression costs twenty times as much as a dictionary. So an entry is first searched for texts without which it cannot match.

// prefilterFor returns a dictionary that is in every entry which an expression matches, or nil.
func prefilterFor(re *syntax.Regexp) *dictionary {
	texts := requiredBy(re)
	if texts == nil {
		return nil
	}
	const ignoreCase, wholeWords = true, false
	return newDictionary(texts, ignoreCase, wholeWords)
}

// requiredBy returns texts of which every match has one, in some case of its letters. It returns nil if it knows of none.
func requiredBy(re *syntax.Regexp) []string {
	switch re.Op {
	case syntax.OpLiteral:
		// The replacement character also matches any byte that is not UTF-8.
		if slices.Contains(re.Rune, utf8.RuneError) {
			return nil
		}
		return []string{string(re.Rune)}
	case syntax.OpCapture, syntax.OpPlus:
		return requiredBy(re.Sub[0])
	case syntax.OpConcat:
		var best []string
		for _, part := range re.Sub {
			if texts := requiredBy(part); shortest(texts) > shortest(best) {
				best = texts
			}
		}
		return best
	case syntax.OpAlternate:
		var all []string
		for _, alternative := range re.Sub {
			texts := requiredBy(alternative)
			if texts == nil {
				return nil
			}
			all = append(all, texts...)
		}
		return all
	}
	return nil
}

// shortest returns the length of the shortest text, or zero. The longer it is, the fewer entries have one in vain.
func shortest(texts []string) int {
	if len(texts) == 0 {
		return 0
	}
	return len(slices.MinFunc(texts, func(a, b string) int { return len(a) - len(b) }))
}
