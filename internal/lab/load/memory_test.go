package load

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheHeapIsTouchedAgainOnlyBeforeADistantStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now().Add(time.Minute)
		var ahead time.Duration
		touchAgainBefore(t.Context(), start, func() { ahead = time.Until(start) })
		if ahead != touchedAhead {
			t.Errorf("it is touched %v before the start", ahead)
		}
		touchAgainBefore(t.Context(), time.Now().Add(touchedAhead/2), func() { t.Error("it is touched when that could make the load late") })
	})
}
