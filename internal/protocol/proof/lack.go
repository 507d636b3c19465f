package proof

import (
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A Lack says why a signed batch, or an epoch's secret, is not at hand (R20).
type Lack uint8

// The reasons. Where several apply to one range of numbers, the highest is reported.
const (
	None     Lack = iota
	Absent        // fewer than four servers have it, and no others could
	Doubtful      // four to six offered shares and no four fit: three liars can do that to what was never saved
	Spoiled       // seven offered shares and no four fit, or it does not decrypt: three liars cannot do that
	Awaited       // servers that are silent or behind could still supply it
)

// lackOf classifies something that could not be put together from the shares of
// offered, when the servers in denied are ready and have said that they do not hold it.
//
// What was saved is on four honest servers. They never deny it, and if all four had
// offered their shares it would have opened. So one of them is silent, and the answer is
// Awaited: three liars cannot make a rebuild call a saved batch lost.
func lackOf(offered, denied disperse.Set) Lack {
	silent := disperse.Everyone &^ offered &^ denied
	switch {
	case silent != 0 && quorum.CanRebuild(offered|silent):
		return Awaited
	case offered.Len() >= disperse.Quorum:
		return Spoiled // four of them are honest, so the host dealt bad shares or more than three lie
	case quorum.CanRebuild(offered):
		return Doubtful
	}
	return Absent
}
