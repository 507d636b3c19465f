package input

import (
	"fmt"
	"regexp"
	"strings"
)

// filepath.Match reads brackets otherwise than the shell does. It negates only with ^, has
// no named classes, and takes a - or a ] at their edge for a mistake.

const (
	namedInBrackets = `\[:[^\]]*:\]|\[\.[^\]]*\.\]|\[=[^\]]*=\]`
	// brackets has the negation and the members as its groups. The first member may be a ].
	brackets = `\[([!^]?)(\]?(?:` + namedInBrackets + `|\\.|[^\]\\])+|\])\]`
)

var (
	bracketsInName = regexp.MustCompile(brackets)
	partOfName     = regexp.MustCompile(`\\.|` + brackets + `|\[`)
	// member has a named one, or the two ends of a range, as its groups.
	member = regexp.MustCompile(`(?s)(` + namedInBrackets + `)|\\?(.)(?:-\\?(.))?`)
)

// classes are those of the C locale.
var classes = map[string]string{
	"[:alnum:]": "0-9A-Za-z", "[:alpha:]": "A-Za-z", "[:blank:]": " \t", "[:cntrl:]": "\x01-\x1f\x7f",
	"[:digit:]": "0-9", "[:graph:]": "!-~", "[:lower:]": "a-z", "[:print:]": " -~",
	"[:punct:]": "!-/:-@[-`{-~", "[:space:]": " \t-\r", "[:upper:]": "A-Z", "[:xdigit:]": "0-9A-Fa-f",
}

// translateBrackets returns one name of a shell's pattern as filepath.Match needs it.
func translateBrackets(pattern string) (translated string, err error) {
	if !strings.Contains(pattern, "[") {
		return pattern, nil
	}
	translateMember := func(text string) string {
		groups := member.FindStringSubmatch(text)
		named, low, high := groups[1], groups[2], groups[3]
		switch {
		case classes[named] != "":
			return classes[named]
		case named != "":
			err = fmt.Errorf("%s is no class of characters, as [:digit:] is", named)
		case high == "":
			return `\` + low
		case high < low:
			err = fmt.Errorf("the range %s is backwards", text)
		}
		return `\` + low + `-\` + high
	}
	translated = partOfName.ReplaceAllStringFunc(pattern, func(part string) string {
		if part == "[" { // it is never closed
			return `\[`
		}
		if part[0] == '\\' {
			return part
		}
		groups := partOfName.FindStringSubmatch(part)
		negation := strings.Repeat("^", len(groups[1]))
		return "[" + negation + member.ReplaceAllStringFunc(groups[2], translateMember) + "]"
	})
	return translated, err
}
