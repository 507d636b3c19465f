// Package glob matches names as people type them on a command line: * stands for any characters, ? for one, and case is ignored.
// The patterns that the authority signs are those of package trust.
package glob

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A Set matches what any of its globs does. The empty set matches everything.
type Set []Glob

// A Glob is one pattern.
type Glob struct {
	Text     string
	compiled *regexp.Regexp
}

// HasWildcard tells a glob from a plain name.
func HasWildcard(text string) bool { return strings.ContainsAny(text, "*?") }

// Compile fails only for a pattern that is not UTF-8, or is huge.
func Compile(patterns []string) (Set, error) {
	wildcards := strings.NewReplacer(`\*`, ".*", `\?`, ".")
	var set Set
	for _, pattern := range patterns {
		compiled, err := regexp.Compile("(?is)^" + wildcards.Replace(regexp.QuoteMeta(pattern)) + "$")
		if err != nil {
			return nil, fmt.Errorf("the pattern %.200q: %w", pattern, err)
		}
		set = append(set, Glob{Text: pattern, compiled: compiled})
	}
	return set, nil
}

// Matches reports whether g stands for all of name.
func (g Glob) Matches(name string) bool { return g.compiled.MatchString(name) }

// Matches reports whether s has no glob, or one that matches.
func (s Set) Matches(name string) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(g Glob) bool { return g.Matches(name) })
}

// Filter returns the names that s matches.
func (s Set) Filter(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !s.Matches(name) })
}

// Unmatched returns the first glob that matches none of the names, if there is one.
func (s Set) Unmatched(names []string) (text string, isFound bool) {
	for _, g := range s {
		if !slices.ContainsFunc(names, g.Matches) {
			return g.Text, true
		}
	}
	return "", false
}

// Expand replaces each glob among some words by the names that it matches, as a shell does. One that matches none is an error.
func Expand(words, names []string) (expanded []string, err error) {
	set, err := Compile(words)
	for _, g := range set {
		if !HasWildcard(g.Text) {
			expanded = append(expanded, g.Text)
			continue
		}
		matched := Set{g}.Filter(names)
		if len(matched) == 0 {
			return nil, fmt.Errorf("%q matches nothing", g.Text)
		}
		expanded = append(expanded, matched...)
	}
	return expanded, err
}
