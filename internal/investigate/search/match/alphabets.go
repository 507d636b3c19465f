package match

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
	"unicode"
)

// This file gives \w, [[:alpha:]] and their like the meaning that they have to grep in UTF-8. To Go they are ASCII only.

func isAlphabetic(r rune) bool {
	isOtherDigit := r > unicode.MaxASCII && unicode.IsDigit(r) // [[:digit:]] is only 0 to 9
	return isOtherDigit || unicode.In(r, unicode.L, unicode.Nl, unicode.Other_Alphabetic)
}

func isAlphanumeric(r rune) bool { return isAlphabetic(r) || unicode.IsDigit(r) }
func isWordRune(r rune) bool     { return isAlphanumeric(r) || r == '_' }

func isSpace(r rune) bool {
	const notToGrep = "\u0085\u00a0\u2007\u202f"
	return unicode.IsSpace(r) && !strings.ContainsRune(notToGrep, r)
}

func isPrintable(r rune) bool { return unicode.IsGraphic(r) || unicode.In(r, unicode.Cf, unicode.Co) }
func isVisible(r rune) bool   { return isPrintable(r) && !isSpace(r) }

var classes = map[string]func(rune) bool{
	"alnum": isAlphanumeric,
	"alpha": isAlphabetic,
	"blank": func(r rune) bool { return r == '\t' || isSpace(r) && unicode.Is(unicode.Zs, r) },
	"cntrl": func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp) },
	"graph": isVisible,
	"lower": func(r rune) bool { return unicode.In(r, unicode.Ll, unicode.Lt, unicode.Other_Lowercase) },
	"print": isPrintable,
	"punct": func(r rune) bool { return isVisible(r) && !isAlphanumeric(r) },
	"space": isSpace,
	"upper": func(r rune) bool { return unicode.In(r, unicode.Lu, unicode.Lt, unicode.Other_Uppercase) },
	"word":  isWordRune,
}

// rangesByClass gives the ranges of each class, as they are written between brackets. Each is worked out at its first use.
var rangesByClass = func() map[string]func() string {
	all := map[string]func() string{}
	for name, has := range classes {
		lacks := func(r rune) bool { return !has(r) }
		all["[:"+name+":]"] = sync.OnceValue(func() string { return rangesOf(has) })
		all["[:^"+name+":]"] = sync.OnceValue(func() string { return rangesOf(lacks) })
	}
	all[`\w`], all[`\W`] = all["[:word:]"], all["[:^word:]"]
	all[`\s`], all[`\S`] = all["[:space:]"], all["[:^space:]"]
	return all
}()

func rangesOf(has func(rune) bool) string {
	var ranges strings.Builder
	for r := rune(0); r <= unicode.MaxRune; r++ {
		if !has(r) {
			continue
		}
		first := r
		for r < unicode.MaxRune && has(r+1) {
			r++
		}
		fmt.Fprintf(&ranges, `\x{%x}-\x{%x}`, first, r)
	}
	return ranges.String()
}

var (
	// piece finds a quotation, an escape, or brackets with all that is between them.
	piece = regexp.MustCompile(`(?s)\\Q.*?\\E|\\.|\[\^?\]?(?:\[:\^?[a-z]+:\]|\\.|[^\]])*\]`)
	// pieceInBrackets finds an escape or a named class.
	pieceInBrackets = regexp.MustCompile(`(?s)\\.|\[:\^?[a-z]+:\]`)
)

// mostClasses bounds the memory of the widened expressions. One class takes about 20 KiB.
const mostClasses = 2000

// widenClasses spells out the classes of a valid expression for all alphabets.
func widenClasses(expression string) (string, error) {
	count := 0
	widen := func(class string) string {
		if rangesByClass[class] == nil {
			return class
		}
		if count++; count > mostClasses {
			return class
		}
		return rangesByClass[class]()
	}
	widened := piece.ReplaceAllStringFunc(expression, func(found string) string {
		switch {
		case found[0] == '[':
			return "[" + pieceInBrackets.ReplaceAllStringFunc(found[1:], widen)
		case rangesByClass[found] != nil:
			return "[" + widen(found) + "]"
		}
		return found
	})
	if count > mostClasses {
		return "", fmt.Errorf(`there are too many patterns: one search takes %d classes such as \w`, mostClasses)
	}
	return widened, nil
}

// A wideExpression is one whose classes, \b and \B know all alphabets.
//
// Package regexp cannot be told what a word is. So this runs that package's program
// itself, and follows all paths through it at once, in a time that is linear in the text.
type wideExpression struct {
	program   *syntax.Prog
	prefilter *dictionary // nil if it has none
	streak    streak
}

// newWideExpression returns nil for an expression that means the same in all alphabets.
func newWideExpression(expression string) (*wideExpression, error) {
	widened, err := widenClasses(expression)
	if err != nil {
		return nil, err
	}
	parsed, err := syntax.Parse(widened, syntax.Perl)
	if err != nil {
		return nil, fmt.Errorf("the patterns cannot be matched in all alphabets: %.200s", err)
	}
	if widened == expression && !hasOperator(parsed, syntax.OpWordBoundary, syntax.OpNoWordBoundary) {
		return nil, nil
	}
	program, err := syntax.Compile(parsed.Simplify())
	return &wideExpression{program: program, prefilter: prefilterFor(parsed), streak: streakIn(parsed)}, err
}

// noRune stands before the start of a text, and after its end.
const noRune = -1

func (w *wideExpression) isIn(text []byte) bool {
	if !w.streak.isIn(text) || w.prefilter != nil && !w.prefilter.isIn(text) {
		return false
	}
	walk := walk{program: w.program, seenAt: make([]int, len(w.program.Inst)), before: noRune}
	for _, r := range string(text) {
		if walk.matchesBefore(r) {
			return true
		}
	}
	return walk.matchesBefore(noRune)
}

// A walk is all paths through a program, at one place in a text.
type walk struct {
	program     *syntax.Prog
	place       int
	before      rune
	paths, next []uint32 // their instructions, at this place and at the next
	seenAt      []int    // by instruction, the last place at which a path came to it
}

// matchesBefore reports whether a match ends before the text's next rune. If none does, it moves past that rune.
func (w *walk) matchesBefore(r rune) bool {
	w.place++
	w.paths = append(w.paths, uint32(w.program.Start)) // a match may begin anywhere
	for i := 0; i < len(w.paths); i++ {
		at := w.paths[i]
		if w.seenAt[at] == w.place {
			continue
		}
		w.seenAt[at] = w.place
		switch inst := &w.program.Inst[at]; inst.Op {
		case syntax.InstMatch:
			return true
		case syntax.InstAlt, syntax.InstAltMatch:
			w.paths = append(w.paths, inst.Out, inst.Arg)
		case syntax.InstNop, syntax.InstCapture:
			w.paths = append(w.paths, inst.Out)
		case syntax.InstEmptyWidth:
			if unmet := syntax.EmptyOp(inst.Arg) &^ edgesBetween(w.before, r); unmet == 0 {
				w.paths = append(w.paths, inst.Out)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			if inst.MatchRune(r) {
				w.next = append(w.next, inst.Out)
			}
		}
	}
	w.paths, w.next = w.next, w.paths[:0]
	w.before = r
	return false
}

// edgesBetween returns which of ^, $, \b and their like hold between two runes.
func edgesBetween(before, after rune) syntax.EmptyOp {
	inASCII := func(r rune) rune {
		if r > unicode.MaxASCII && isWordRune(r) {
			return 'a'
		}
		return r
	}
	return syntax.EmptyOpContext(inASCII(before), inASCII(after))
}
