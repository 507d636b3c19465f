package batching

import (
	"testing"
	"time"
)

func TestAHostsOnlyInputIsNotHeldBackForItsPartsOrForAMissingOne(t *testing.T) {
	h := newDatagramHost(0)
	h.inputs = h.inputs[2:]
	h.inputs[0].presence.isWatched = true // this host has no clock for the looks
	h.inputs[0].Missing()
	h.udp.Part("a")
	h.udp.Part("b")
	if refused := h.run(time.Minute, DefaultBuffer/61, 0); refused > 0 || h.udp.crowdsOthers() {
		t.Errorf("it is held back with room in the buffer, and %d entries are refused", refused)
	}
}
