package input

import (
	"maps"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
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

// forgetTracesOfEarlierReleases frees the positions in which 42feac1f and its forerunners kept the times of a log's
// links and the name of its last removed file. Nothing reads those any more.
func forgetTracesOfEarlierReleases(host *emitter.Host) {
	for _, source := range host.Sources() {
		if strings.HasPrefix(source, "links:") || strings.HasPrefix(source, "removed:") {
			host.SetPosition(source, nil) // if that fails, the next start tries again
		}
	}
}

// reportPositionsLeftBehind seals a note for each input that keeps something in the spool, after a change of spool
// or of keys. A file or a journal would take this start for its first: it would pass over what was rotated since
// the last run, and repeat the rest. A listener for requests would store a repeated one again. A run that has no
// input of one of these kinds leaves their note to the next that has.
func (s *Set) reportPositionsLeftBehind(host *emitter.Host, sinks map[string]*sink) {
	inner := (*batching.Host)(host)
	owed := inner.LeftBehind()
	stillOwed := owed
	for name, a := range s.adapters {
		_, keepsPosition := a.(resumer)
		switch {
		case keepsPosition && owed.Positions:
			stillOwed.Positions = false
		case takesRequests(name) && owed.Requests:
			stillOwed.Requests = false
		default:
			continue
		}
		sinks[name].log.Warn("the last run had another spool or other keys, and its positions are not here: entries may be lost or repeated")
		sinks[name].reportSeen(emitter.SourceLost, chain.NoPosition)
	}
	if stillOwed != owed {
		inner.SetLeftBehind(stillOwed) // if that fails, the next start only says it again
	}
}

func takesRequests(name string) bool {
	return strings.HasPrefix(name, "http ") || strings.HasPrefix(name, "otlp ")
}
