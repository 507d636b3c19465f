package server_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const year = 365 * 24 * time.Hour

// datesOn returns when a server says that it received each epoch of a stream.
func (b *bench) datesOn(server int, stream chain.Stream) (dates []time.Time) {
	b.t.Helper()
	client := wire.NewClient(b.Cluster, wire.AsServer(b.Servers[9].Keys[0].Sign))
	defer client.Close()
	err := client.Ask(b.t.Context(), server, &wire.AskOutlines{Stream: stream, Epochs: chain.Everything}, func(f wire.Frame) error {
		var listed wire.Listed
		err := f.Decode(&listed)
		dates = append(dates, time.UnixMicro(listed.Outline.Received))
		return err
	})
	if err != nil {
		b.t.Fatal(err)
	}
	return dates
}

// A machine boots with a new disk and without NTP. Three liars agree with its clock (R14).
func TestANewDiskUnderAClockThatIsBehindGetsNoOldDates(t *testing.T) {
	b := newBench(t)
	var isBehind atomic.Bool
	b.tune = func(index int, c *server.Config) {
		c.Now = func() time.Time {
			if index <= 3 && isBehind.Load() {
				return time.Now().Add(-year)
			}
			return time.Now()
		}
	}
	began := time.Now().Add(-time.Minute)
	b.start(all[1:]...)
	h := b.Enroll("web-1", 1)
	repaired := epoch(h, 2, chain.Turn)
	b.write(h, all[1:], repaired...)

	isBehind.Store(true)
	b.start(0)
	b.ready(0)
	b.eventually("the clocks of all peers are heard", func() bool { return b.servers[0].ClocksHeard() == 9 })
	b.write(h, []int{0}, epoch(h, 2, chain.Stop)...)

	dates := b.datesOn(0, h.Stream())
	if len(dates) != 2 || slices.ContainsFunc(dates, began.After) {
		t.Fatalf("the repaired epoch and the live one are dated %v", dates)
	}
}
