package input

import (
	"log/slog"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/emitter"
)

// unreadPrefix marks, among a host's positions, a source that has been reported as
// no longer read. Its own position stays, in case it is given again.
const unreadPrefix = "unread "

// A resumer is an adapter that keeps a position in the spool.
type resumer interface {
	source() string
}

// reportUnread seals a note for each file or journal that the last run read and
// this one is not given (R25). Taking a line out of the configuration would
// otherwise be a quiet way to silence a log.
func (s *Set) reportUnread(host *emitter.Host, log *slog.Logger) {
	given := map[string]bool{}
	for _, a := range s.adapters {
		if r, ok := a.(resumer); ok {
			given[r.source()] = true
		}
	}
	known := host.Sources()
	for _, source := range known {
		marker := unreadPrefix + source
		reported := slices.Contains(known, marker)
		// If a marker cannot be written, the next start only does the same again.
		switch {
		case strings.HasPrefix(source, unreadPrefix):
		case given[source] && reported:
			host.SetPosition(marker, nil)
		case !given[source] && !reported:
			log.Warn("an input of the last run is no longer given", "input", source)
			host.Input(source+" (no longer configured)").Report(emitter.SourceLost, 0)
			host.SetPosition(marker, []byte{1})
		}
	}
}
