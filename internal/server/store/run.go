package store

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
	"github.com/shardwitness/shardwitness/internal/server/store/wal"
)

// A Run is shares that are appended as one record.
type Run = wal.Run

// RunLen returns how many of the leading shares may make one Run. That is a unit of damage, and so no larger than a segment's.
func RunLen(shares []chain.Share) int {
	size := new(Run).Size()
	for n := range shares {
		size += wal.SizeInRun(&shares[n])
		if n > 0 && size > segment.MaxRun {
			return chain.RunLen(shares[:n])
		}
	}
	return chain.RunLen(shares)
}
