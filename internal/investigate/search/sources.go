package search

import (
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file decides which entries --source is about. An entry is left out only if its sealed source shows that it is of another.

// besideALog begins the sender of an entry whose file was found beside a followed log.
const besideALog = "beside "

// isOfAWantedSource is true of an entry that has no sealed source, or a shortened one, since that may have come by any. It is
// also true of a file that was found beside such a log or a wanted one, since that may be one of the log's rotated files.
func (s *scanner) isOfAWantedSource(e *rebuild.Entry) bool {
	if e.Source == "" || s.isWanted(e.Source) || mayBeShortened(e.Source, chain.MaxOriginName) {
		return true
	}
	log, isBesideALog := strings.CutPrefix(e.Sender, besideALog)
	return isBesideALog && (s.isWanted(log) || mayBeShortened(e.Sender, chain.MaxOriginSender))
}

// mayBeShortened reports whether chain.NewOrigin may have taken the middle out of a text. That leaves it a little
// shorter than the limit, since a character that is cut on either side goes too.
func mayBeShortened(text string, limit int) bool {
	const mostCutAway = 8
	return len(text) >= limit-mostCutAway && strings.Contains(text, "...")
}

func (s *scanner) isWanted(source string) bool {
	if source != s.source {
		s.source, s.wantedSource = source, s.meetSource(source)
	}
	return s.wantedSource
}

// meetSource decides whether a source is wanted. A glob may leave out its kind, as in "/var/log/auth.log", or be only that, as in "relp".
// It keeps which globs have met a source, so that a mistyped one does not pass for a source with no hit.
func (s *scanner) meetSource(source string) (isWanted bool) {
	kind, name, _ := strings.Cut(source, " ")
	for _, glob := range s.sources {
		if !slices.ContainsFunc([]string{source, kind, name}, glob.Matches) {
			continue
		}
		isWanted = true
		if !slices.Contains(s.result.SourcesMet, glob.Text) {
			s.result.SourcesMet = append(s.result.SourcesMet, glob.Text)
		}
	}
	return isWanted || len(s.sources) == 0
}

// meetInputs takes those that the host has sealed that it reads. A glob that fits one is not mistyped, even if that input has logged nothing.
// An input that is itself a pattern proves nothing, since its entries have the names of its files.
func (s *scanner) meetInputs(inputs []rebuild.Input) {
	for _, input := range inputs {
		if !strings.ContainsAny(input.Name, `*?[\`) {
			s.meetSource(input.Name)
		}
	}
}
