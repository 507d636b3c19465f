package repair

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Server 9 has the lists of servers 3 to 8, and those from 7 on may have been away with it.
func TestSixListsWithFourHoldersDoNotLeaveAllMakingToThose(t *testing.T) {
	t.Parallel()
	const unlisted, four, six disperse.Set = 0b000000111, 0b001111000, 0b111111000
	if makers := enoughMakers(four, unlisted); makers != four|unlisted {
		t.Errorf("with four holders the makers are %09b", makers)
	}
	if makers := enoughMakers(six, unlisted); makers != six {
		t.Errorf("with six holders the makers are %09b", makers)
	}
}
