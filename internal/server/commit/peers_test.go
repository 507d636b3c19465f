package commit

import (
	"testing"
	"time"
)

func TestAServerSignsForTheLoadOfTheSeventhLeastLoaded(t *testing.T) {
	loads := Loads{uptime: func() time.Duration { return 0 }}
	for server, load := range []uint8{0, 0, 255, 0, 255, 10, 0, 90, 255, 0} {
		loads.Note(server, load)
	}
	expect := func(want uint8) {
		t.Helper()
		if load := loads.toSign(0); load != want {
			t.Errorf("it signs for %d, and should for %d", load, want)
		}
	}
	expect(90)
	for _, away := range []int{2, 4, 8, 9} {
		loads.Forget(away)
		expect(90)
	}
}
