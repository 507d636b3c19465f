package batching

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// isOnlyPatternHeldBack fills most of the buffer in an outage. The host also misses an input of an earlier run.
func isOnlyPatternHeldBack(files ...string) bool {
	h := newDatagramHost(0)
	h.inputs = h.inputs[2:]
	h.inputs[0].presence.isWatched = true // this host has no clock for the looks
	h.inputs[0].Missing()
	for _, name := range files {
		h.udp = h.udp.Part(name)
	}
	return h.run(time.Minute, DefaultBuffer/61, 0) > 0 || h.udp.crowdsOthers()
}

func TestAHostsOnlyFileIsNotHeldBackForItsPatternOrForAMissingInput(t *testing.T) {
	if isOnlyPatternHeldBack("a") {
		t.Error("it is held back with room in the buffer")
	}
}

func TestAHostsOnlyPatternIsNotHeldBackForItsOtherFiles(t *testing.T) {
	isHeldBack := isOnlyPatternHeldBack("quiet", "loud")
	knownbug.Expect(t, "the files of a host's only pattern are held to its rate", func(t testing.TB) {
		if isHeldBack {
			t.Error("it is held back with room in the buffer")
		}
	})
}
