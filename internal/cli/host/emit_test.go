package host

import (
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
)

// Relays that fail make a host unready. They must not also make one give up that is only slowed.
func TestFailingRelaysBearOnReadinessAndNotOnTheTimeoutOfASlowedHost(t *testing.T) {
	for name, c := range map[string]struct {
		stats          emitter.Stats
		isReady, waits bool
	}{
		"working relays":                   {emitter.Stats{Slowed: 1, Relays: 2}, true, true},
		"failing relays":                   {emitter.Stats{Slowed: 1, Relays: 2, RelaysFail: true}, false, true},
		"failing relays and six servers":   {emitter.Stats{Slowed: 1, Relays: 2, RelaysFail: true, Connected: 6}, false, true},
		"failing relays and seven servers": {emitter.Stats{Slowed: 1, Relays: 2, RelaysFail: true, Connected: 7}, true, true},
		"failing relays, and not slowed":   {emitter.Stats{Relays: 2, RelaysFail: true}, false, false},
		"six servers alone":                {emitter.Stats{Slowed: 1, Connected: 6}, false, false},
	} {
		if isReady := hasAWorkingWayToSave(c.stats); isReady != c.isReady {
			t.Errorf("%s: the host is ready: %v", name, isReady)
		}
		if waits := waitsForItsAllowance(c.stats); waits != c.waits {
			t.Errorf("%s: its timeout is put off: %v", name, waits)
		}
	}
}
