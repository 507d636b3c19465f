package store

import (
	"math/rand/v2"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// BenchmarkLookUp finds the rows of one stream of a fleet, which has a row in each of many fresh
// segments. The catalogue has been saved every few segments, as a busy server's is.
func BenchmarkLookUp(b *testing.B) {
	const streams, segments, savedEvery = 40_000, 30, 3
	s := open(b, b.TempDir(), Options{manual: true})
	var hosts []*host
	for i := range streams {
		hosts = append(hosts, newHost(i))
	}
	for segment := range segments {
		records := make([]Record, streams)
		for i := range records {
			if segment == 0 {
				records[i] = hosts[i].begin(0)
			} else {
				records[i] = hosts[i].share(1)
			}
		}
		must(b, s.Append(records))
		settle(b, s)
		if segment%savedEvery == 0 {
			must(b, s.catalogue.Use(s.saveAccount))
			must(b, database(s).Flush())
		}
	}
	for b.Loop() {
		parts, _, err := s.parts(hosts[rand.IntN(streams)].stream, chain.Only(1), chaptersStep)
		if err != nil || len(parts) != segments {
			b.Fatalf("it finds %d parts, and ends with %v", len(parts), err)
		}
	}
	b.ReportMetric(float64(database(s).Metrics().ReadAmp()), "tables/seek")
}
