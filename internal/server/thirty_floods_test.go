package server_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A narrowDisk takes time for each byte that is written to a file.
type narrowDisk struct{ durable.FS }

type narrowFile struct{ durable.File }

const narrowDiskPerSecond = 16 << 20

func (d narrowDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return narrowFile{f}, nil
}

func (f narrowFile) WriteAt(b []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Second / narrowDiskPerSecond)
	return f.File.WriteAt(b, offset)
}

// R27. Thirty hosts offer far more than the disk can write, within their allowances. They may be busy or stolen:
// the server gets the same bytes. So it must refuse none of them, and must not make a quiet host wait behind them.
func TestThirtyLoudHostsLoseNothingAndDoNotHoldUpAQuietOne(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.tune = func(_ int, c *server.Config) { c.Store.FS = narrowDisk{b.machine.Disk()} }
		b.start(all[:7]...)
		b.ready(0)
		quiet := b.Enroll("quiet", 1)
		quietLine := b.dial(quiet, 0)
		quietLine.takes(quiet.Begin())

		// To prepare a flood takes a commit, so none begins before all are ready.
		var prepared []func()
		for i := range 30 {
			prepared = append(prepared, b.prepareFlood(fmt.Sprint("loud-", i)))
		}
		began := time.Now()
		var floods sync.WaitGroup
		var unfinished atomic.Int32
		for _, flood := range prepared {
			unfinished.Add(1)
			floods.Go(func() {
				defer unfinished.Add(-1)
				flood()
			})
		}
		var longest time.Duration
		for ; unfinished.Load() > 0; time.Sleep(10 * time.Millisecond) {
			offered := time.Now()
			quietLine.takes(quiet.Batch(chain.More, []byte("entry")))
			longest = max(longest, time.Since(offered))
		}
		floods.Wait()

		// Floods add 5 MiB to a commit at most. A record waits for the commit under way, and for its own.
		const twoCommits = 2 * (5 << 20) * time.Second / narrowDiskPerSecond
		t.Logf("the floods took %s, and the quiet host waited for up to %s", time.Since(began), longest)
		if longest > twoCommits || time.Since(began) < 4*twoCommits {
			t.Errorf("the quiet host may wait for %s, while the floods take four times as long", twoCommits)
		}
	})
}

// prepareFlood returns a function that offers server 0 six MiB of a new host at once, and waits until all is acknowledged.
func (b *bench) prepareFlood(name string) func() {
	const batches = 6
	h := b.Enroll(name, 1)
	l := b.dial(h, 0)
	l.takes(h.Begin())
	var offers []wire.Message
	for range batches {
		offer, _ := l.offerOf(h.Batch(chain.More, make([]byte, chain.MaxEntry)), wire.Urgent)
		offers = append(offers, offer)
	}
	return func() {
		go func() {
			for _, offer := range offers {
				l.conn.Send(offer) // a failure shows in the answers
			}
		}()
		for acknowledged := 0; acknowledged < batches; {
			var ack wire.Ack
			frame, err := l.conn.Receive()
			if err != nil || frame.Decode(&ack) != nil {
				b.t.Errorf("%s gets a frame of kind %d (%v): %q", name, frame.Kind, err, frame.Body)
				return
			}
			acknowledged += len(ack.IDs)
		}
	}
}
