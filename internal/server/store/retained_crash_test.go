package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Runs, single shares, copies and rivals go into logs that are kept in memory, while the disk fills and the machine crashes.
func TestNothingCommittedIsLostFromRetainedLogsOfRuns(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 7))
			disk, m, h := faultfs.New(), model{}, newHost(0)
			start := func() *Store {
				return open(t, "/store", Options{FS: disk, manual: true, LogSize: 128 << 10, Reserve: 1, RetainsLogs: true})
			}
			s := start()
			var late [][]Record
			for range 60 {
				var g Group
				var records []Record
				if h.epoch == 0 || random.IntN(4) == 0 {
					records = append(records, h.begin(0))
					g.Add(&records[0])
				}
				shares := drawShares(random, h)
				switch random.IntN(8) {
				case 0: // a hole, which is filled later
					late, shares = append(late, shares), drawShares(random, h)
				case 1: // they come twice
					late = append(late, shares[len(shares)/2:])
				case 2:
					late = append(late, drawShares(random, new(*h))[:1])
				case 3:
					if len(late) > 0 {
						shares, late = late[0], append(late[1:], shares)
					}
				}
				single := random.IntN(min(len(shares), 3))
				for i := range single {
					g.Add(&shares[i])
				}
				addAsRuns(&g, shares[single:])

				if random.IntN(8) == 0 {
					disk.SetCapacity(disk.Used() + random.Int64N(64<<10))
				}
				err := s.Commit(&g)
				disk.SetCapacity(1 << 40)
				must(t, s.measureSpace())
				if errors.Is(err, ErrFull) {
					err = s.Commit(&g)
				}
				must(t, err)
				m.add(append(records, shares...)...)

				must(t, s.turnIfDue())
				if random.IntN(3) > 0 {
					must(t, s.rewriteLogs())
				}
				if random.IntN(20) == 0 {
					disk = disk.Crash(faultfs.Tear, random.Uint64())
					s = start()
				}
			}
			for range 2 {
				if held := tellsTheTruth(t, s, m); len(held) != len(m) {
					t.Fatalf("%d of %d records are left", len(held), len(m))
				}
				settle(t, s)
				mergeFresh(t, s)
			}
		})
	}
}

func drawShares(random *rand.Rand, h *host) []Record {
	if random.IntN(20) == 0 {
		return []Record{h.share(chain.MaxBatch / disperse.Unit)}
	}
	shares := make([]Record, 1<<random.IntN(8))
	for i := range shares {
		h.now += random.Int64N(2e9) - 1e9
		shares[i] = h.share(1 + random.IntN(30))
	}
	return shares
}
