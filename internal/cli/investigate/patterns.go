package investigate

import (
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/investigate/search/lists"
)

// patternOptions are the flags by which search and tail pick hosts and entries.
type patternOptions struct {
	question           search.Question
	patternFiles       []string
	areExact           bool
	networks, and, not []string
}

// patternFlags describes them with the command's verb.
func (o *patternOptions) patternFlags(cmd *cobra.Command, verb string) {
	flags, q := cmd.Flags(), &o.question
	flags.StringArrayVarP(&q.Patterns, "pattern", "e", nil, "look for `TEXT`; may be repeated")
	flags.StringArrayVarP(&o.patternFiles, "file", "f", nil, "look for each line of `FILE`, or of standard input for -")
	command.ListFlag(cmd, &o.networks, "ip", "look for an `ADDRESS-OR-CIDR` in the forms that logs give it; may be repeated")
	flags.StringArrayVar(&o.and, "and", nil, "take only entries that also have `TEXT`; may be repeated")
	flags.StringArrayVar(&o.not, "not", nil, "leave out entries that have `TEXT`; may be repeated")
	flags.BoolVarP(&q.IgnoreCase, "ignore-case", "i", false, "match letters in any case")
	flags.BoolVarP(&q.WholeWords, "words", "w", false, "match only where no letter, digit or underscore touches the match")
	flags.BoolVarP(&q.AreExpressions, "regexp", "E", false, "take the patterns as regular expressions")
	flags.BoolVarP(&o.areExact, "fixed-strings", "F", false, "take the patterns exactly as they stand, and not as indicators from a report or a spreadsheet")
	cmd.MarkFlagsMutuallyExclusive("regexp", "fixed-strings")
	command.ListFlag(cmd, &q.Hosts, "hosts", verb+" only the hosts that match these `GLOBS`")
	flags.StringArrayVar(&q.Sources, "source", nil, verb+" only entries whose source matches `GLOB`; may be repeated")
}

// completePatterns checks the flags, and adds the patterns of the files and some further ones.
func (o *patternOptions) completePatterns(cmd *cobra.Command, further []string) (err error) {
	q := &o.question
	switch {
	case slices.ContainsFunc(slices.Concat(q.Patterns, further, o.and, o.not), hasLineEnd):
		// To grep that is a list of patterns. As one pattern it would match nothing, and the search would pass for a proof.
		return command.UsageError(`a pattern has a line end: give a list with -f, or use -E and \n to match across lines`)
	case slices.ContainsFunc(q.Sources, hasLineEnd):
		return command.UsageError("a source has a line end: give each with a --source of its own")
	case cmd.Flags().Changed("ip") && len(o.networks) == 0:
		return command.UsageError("--ip is empty: give it an address or a network")
	case cmd.Flags().Changed("hosts") && len(q.Hosts) == 0 || slices.Contains(q.Sources, ""):
		return command.UsageError("a glob is empty: leave the flag out to search all")
	}
	q.NamesInAnyCase = o.reading() == lists.AsIndicators
	if err := o.completeConditions(); err != nil {
		return err
	}
	q.Patterns, err = o.readPatterns(cmd, append(q.Patterns, further...))
	return err
}

func (o *patternOptions) completeConditions() (err error) {
	q := &o.question
	for _, typed := range o.networks {
		network, err := lists.Network(typed)
		if err != nil {
			return command.UsageError("--ip %.100q: %w", typed, err)
		}
		q.Networks = append(q.Networks, network)
	}
	for _, typed := range o.and {
		spellings, err := o.spellingsOf(typed)
		if err != nil {
			return err
		}
		q.And = append(q.And, spellings)
	}
	q.Not, err = o.spellingsOf(o.not...)
	return err
}

func (o *patternOptions) reading() lists.Reading {
	switch {
	case o.question.AreExpressions:
		return lists.AsExpressions
	case o.areExact:
		return lists.AsTheyStand
	}
	return lists.AsIndicators
}

// spellingsOf returns all that some typed patterns stand for.
func (o *patternOptions) spellingsOf(typed ...string) (patterns []string, err error) {
	for _, pattern := range typed {
		spellings, err := lists.Spellings(pattern, o.reading())
		if err != nil {
			return nil, command.UsageError("the pattern %.100q: %w", pattern, err)
		}
		patterns = append(patterns, spellings...)
	}
	return patterns, nil
}

// readPatterns returns all that the typed patterns and those in the files stand for.
func (o *patternOptions) readPatterns(cmd *cobra.Command, typed []string) ([]string, error) {
	patterns, err := o.spellingsOf(typed...)
	if err != nil {
		return nil, err
	}
	for _, name := range o.patternFiles {
		listed, err := readList(cmd, name, func(file io.Reader) ([]string, error) { return lists.Patterns(file, o.reading()) })
		if err != nil {
			return nil, err
		}
		patterns = append(patterns, listed...)
	}
	return patterns, nil
}

func hasLineEnd(pattern string) bool { return strings.ContainsAny(pattern, "\r\n") }
