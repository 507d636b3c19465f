package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

const beyondRetention = 100 * 24 * time.Hour

// thiefFarAhead seals an epoch with the number 1002, and with entries from 1000 on.
func thiefFarAhead(s *script) *script {
	thief := s.thief()
	thief.epochs = nil
	thief.Tree.EraseThrough(1001)
	thief.Tip = chain.Tip{Checkpoint: chain.Hash{1}, Batch: chain.Hash{1}, NextSeq: 1000}
	return thief.begin()
}

// The host's third epoch is young and saved, and four servers attest a floor at a
// thief's old epoch far above it. Whatever is missing in between has not expired.
func TestNothingExpiresAfterAnEpochThatIsProvenYoung(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.Stop)
	thief := thiefFarAhead(s)
	thief.batch(0, chain.More, thief.witnessed(thief.epochs[0], thief.Now))
	s.Now += beyondRetention.Microseconds()
	s.dated(chain.Turn).dated(chain.Stop)

	shown := s.with(thief).without(at(4, 0))
	shown.floor, shown.floored = 1002, 0b1111
	shown.run(t, chain.Whole, nil).is(t, "damaged; valid 13-18; expired 1-12; gap 19-999; clock 1000; open-end 1000")
}

// A thief who has kept the key of epoch 2 signs it again once it has expired. Three liars
// and a server that has since had a new disk serve it. It takes the numbers of entries
// that were saved today.
func TestARivalInAnExpiredPositionIsNotValid(t *testing.T) {
	s := host(t).dated(chain.Turn)
	thief := s.thief()
	thief.epochs = nil
	s.dated(chain.Turn).dated(chain.Turn)
	s.Now += beyondRetention.Microseconds()
	thief.Now = s.Now
	thief.begin().batch(20, chain.Turn)
	s.dated(chain.Stop)
	s.epochs = s.epochs[2:]

	shown := s.with(thief)
	shown.floor, shown.floored = 3, disperse.Everyone&^0b1111
	thief.epochs[0].lacking = shown.floored
	shown.run(t, chain.Whole, nil).is(t, "open; valid 13-24; expired 1-12; open-end 1; rejected-share 7-26; 20 apart")

	// The liars alone cannot open it, but its signed header still claims those numbers.
	thief.epochs[0].lacking = disperse.Everyone &^ 0b111
	shown.run(t, chain.Whole, nil).is(t, "open; valid 13-24; expired 1-12; open-end 1; rejected-share 7")
}
