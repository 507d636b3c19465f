package input

import (
	"maps"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
)

// A resumer is an adapter that keeps a position in the spool.
type resumer interface {
	source() string
}

// rosterOfFormat2 returns the inputs of a spool that has no roster. The emitter that wrote it knew files and
// journals by their positions, and marked those that it had reported as gone, and its listeners.
func (s *Set) rosterOfFormat2(host *emitter.Host) map[string]standing {
	roster := map[string]standing{}
	known := host.Sources()
	givenNow := slices.Collect(maps.Values(s.given))
	for _, key := range withoutSlots(known) {
		if slices.Contains(known, "unread "+key) {
			continue
		}
		if listener, isListener := strings.CutPrefix(key, "listener "); isListener && !slices.Contains(givenNow, listener) {
			roster[listener] = configured
		} else if path, isFile := strings.CutPrefix(key, "file:"); isFile {
			roster["follow "+path] = configured
		} else if dir, isJournal := strings.CutPrefix(key, "journal:"); isJournal {
			roster["journal "+dir] = configured
		} else if key == "journal" {
			roster["journal of this machine"] = configured
		}
	}
	return roster
}

// reportPositionsLeftBehind seals a note for each file or journal after a change of spool or of keys. Such an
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
			sinks[name].log.Warn("the last run had another spool or other keys, and its positions are not here: entries may be lost or repeated")
			sinks[name].input.Report(emitter.SourceLost, 0)
			hasReported = true
		}
	}
	if hasReported {
		inner.ForgetMove() // if that fails, the next start only says it again
	}
}
