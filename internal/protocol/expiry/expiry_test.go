package expiry

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

func TestAFloorTakesSevenServers(t *testing.T) {
	for ahead := range disperse.Everyone + 1 {
		closings := Closings{3, 3, 3, 3, 3, 3, 3, 3, 3, 3}
		for server := range ahead.All() {
			closings[server] = 1002
		}
		want := uint32(3)
		if ahead.Len() >= 7 {
			want = 1002
		}
		if got := closings.HighestFloor(); got != want {
			t.Fatalf("%v allow the floor %d, want %d", closings, got, want)
		}
	}
}
