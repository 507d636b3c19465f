package quorum

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// WitnessedTime returns when the servers signed some receipts (R23), if there are seven or more.
func WitnessedTime(receipts []Receipt) (time int64, ok bool) {
	times := make([]int64, 0, disperse.Servers)
	for _, r := range receipts {
		times = append(times, r.checked.commit.Time)
	}
	return chain.WitnessedTime(times)
}
