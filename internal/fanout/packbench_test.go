package fanout_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/lab/rig"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// BenchmarkPacking counts how well one of the fleet's forty relays packs, on a model of the servers.
// A server pays for each column, and for each share that comes alone. Its time means nothing.
func BenchmarkPacking(b *testing.B) {
	plan, err := rig.Steady("../../workloads/fleet.json", 1)
	if err != nil {
		b.Fatal(err)
	}
	var hosts []int
	for n := 0; n < plan.Hosts; n += 40 {
		hosts = append(hosts, n+20)
	}
	var batches []fanout.ModelBatch
	for _, batch := range rig.Batches(plan, hosts, 64*time.Millisecond, 20*time.Second) {
		batches = append(batches, fanout.ModelBatch{Host: batch.Host, At: batch.Cut, Size: batch.Units() * disperse.Unit})
	}

	const usual = 60 * time.Millisecond
	// The relay brings each server about 6.5 MB a second.
	for _, c := range []struct {
		name  string
		rate  int
		from  time.Duration
		takes time.Duration
		liars int // read and sign everything at once
	}{
		{"steady", 12e6, 0, usual, 0},
		{"outage", 12e6, 15 * time.Second, usual, 0},
		{"overload", 4e6, 0, usual, 0},
		{"overload-and-liars", 4e6, 0, usual, 3},
		{"slow-disks", 12e6, 0, 5 * time.Second, 0},
		{"slow-disks-and-liars", 12e6, 0, 5 * time.Second, 3},
	} {
		b.Run(c.name, func(b *testing.B) {
			var servers [disperse.Servers]fanout.ModelServer
			for i := range servers {
				servers[i] = fanout.ModelServer{From: c.from, Rate: c.rate + c.rate*(disperse.Quorum-i)/100, Takes: c.takes}
				if i >= disperse.Servers-c.liars {
					servers[i] = fanout.ModelServer{Rate: 1e9}
				}
			}
			n := fanout.PlayModel(batches, servers)
			b.ReportMetric(float64(n.Shares)/float64(n.Columns+n.Alone), "shares/parcel")
			b.ReportMetric(100*float64(n.Alone)/float64(n.Shares), "%-alone")
			b.ReportMetric(100*float64(n.Partial)/float64(n.Columns), "%-partial")
			b.ReportMetric(float64(n.MostOfOneRoot), "most-columns")
		})
	}
}
