package commit

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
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

// Servers 7, 8 and 9 say that they are idle, and store nothing.
func TestPeersThatDoNotHelpCountAsAwayButCannotMakeTheServersOverloaded(t *testing.T) {
	loads := Loads{uptime: func() time.Duration { return 0 }}
	for server, load := range []uint8{0, 10, 20, 30, 40, 50, 200, 0, 0, 0} {
		loads.Note(server, load)
	}
	loads.NoteBystanders(0b1110000000)
	if load := loads.toSign(0); load != 200 {
		t.Errorf("it signs for %d, and the weakest that is needed asks for 200", load)
	}
	loads.Note(6, quorum.Overloaded) // a liar, and relays have left the other three without work
	if load := loads.toSign(0); load != quorum.Overloaded-1 {
		t.Errorf("it signs for %d", load)
	}
}
