package input

import (
	"log/slog"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
)

// unreadPrefix marks, among a host's positions, a source that has been reported as
// no longer read. Its own position stays, in case it is given again.
const unreadPrefix = "unread "

// listenerPrefix marks, among a host's positions, a listener that the last run had.
const listenerPrefix = "listener "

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
	for _, source := range withoutSlots(known) {
		marker := unreadPrefix + source
		reported := slices.Contains(known, marker)
		// If a marker cannot be written, the next start only does the same again.
		switch {
		case strings.HasPrefix(source, unreadPrefix), strings.HasPrefix(source, listenerPrefix), source == cutLineSource:
		case given[source] && reported:
			host.SetPosition(marker, nil)
		case !given[source] && !reported:
			reportUnconfigured(host, log, source)
			host.SetPosition(marker, []byte{1})
		}
	}
}

// reportRemovedListeners does the same for listeners. They have no position, so the
// spool is given one that only says that they were there.
func (s *Set) reportRemovedListeners(host *emitter.Host, log *slog.Logger) {
	known := host.Sources()
	for _, source := range known {
		listener, isListener := strings.CutPrefix(source, listenerPrefix)
		if isListener && !slices.Contains(s.listeners, listener) {
			reportUnconfigured(host, log, listener)
			host.SetPosition(source, nil) // if that fails, the next start only says it again
		}
	}
	for _, listener := range s.listeners {
		if slices.Contains(known, listenerPrefix+listener) {
			continue
		}
		if err := host.SetPosition(listenerPrefix+listener, []byte{1}); err != nil {
			log.Warn("cannot remember a listener, so a start without it would seal no note", "input", listener, "error", err)
		}
	}
}

// reportPositionsLeftBehind seals a note for each file or journal after a change of spool. Such an
// input would take this start for its first: it would pass over what was rotated since the last
// run, and repeat the rest. A run that has no such input leaves the note to the next that has.
func (s *Set) reportPositionsLeftBehind(host *emitter.Host, sinks map[string]*sink) {
	inner := (*batching.Host)(host)
	if !inner.HasLeftPositionsBehind() {
		return
	}
	var hasReported bool
	for name, a := range s.adapters {
		if _, keepsPosition := a.(resumer); keepsPosition {
			sinks[name].log.Warn("the last run had another spool, and its positions are not here: entries may be lost or repeated")
			sinks[name].input.Report(emitter.SourceLost, 0)
			hasReported = true
		}
	}
	if hasReported {
		inner.ForgetMove() // if that fails, the next start only says it again
	}
}

func reportUnconfigured(host *emitter.Host, log *slog.Logger, name string) {
	log.Warn("an input of the last run is no longer given", "input", name)
	host.Input(name+" (no longer configured)").Report(emitter.SourceLost, 0)
}
