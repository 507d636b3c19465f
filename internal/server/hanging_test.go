package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// On a stallingDisk each sync of a file takes as long as stall said when it began.
type stallingDisk struct {
	durable.FS
	stall *atomic.Int64
}

func (d stallingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return stallingFile{f, d.stall}, nil
}

type stallingFile struct {
	durable.File
	stall *atomic.Int64
}

func (f stallingFile) Sync() error {
	time.Sleep(time.Duration(f.stall.Load()))
	return f.File.Sync()
}

// startWithStallingDisk starts seven servers, and returns the setting of the first one's disk.
func (b *bench) startWithStallingDisk() (stall *atomic.Int64) {
	stall = new(atomic.Int64)
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.FS = stallingDisk{b.machine.Disk(), stall}
		}
	}
	b.start(all[:7]...)
	b.ready(all[:7]...)
	return stall
}

func TestAServerWhoseDiskHangsCountsInNeitherMargin(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		stall := b.startWithStallingDisk()
		h := b.Enroll("web-1", 1)
		l := b.dial(h, 0)
		l.takes(h.Begin())

		stall.Store(int64(time.Minute))
		offer, _ := l.offerOf(h.Batch(chain.More, []byte("waits")), wire.Live)
		if err := l.conn.Send(offer); err != nil {
			t.Fatal(err)
		}
		time.Sleep(25 * time.Second)
		if status := b.servers[0].Status(); !status.DiskFull || status.State == chain.Ready {
			t.Errorf("after 25 s without an acknowledgement its status is %+v", status)
		}

		stall.Store(0)
		time.Sleep(time.Minute)
		if status := b.servers[0].Status(); status.DiskFull || status.State != chain.Ready {
			t.Errorf("the disk works again, and the status is %+v", status)
		}
	})
}

// The server waits for its disk at every look, but not for the same commit.
func TestAServerWhoseDiskIsOnlySlowStaysInTheMargins(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		stall := b.startWithStallingDisk()
		h := b.Enroll("web-1", 1)
		l := b.dial(h, 0)
		l.takes(h.Begin())

		stall.Store(int64(10 * time.Second))
		defer stall.Store(0)
		for second := range 45 {
			offer, _ := l.offerOf(h.Batch(chain.More, []byte("waits")), wire.Live)
			if err := l.conn.Send(offer); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			if status := b.servers[0].Status(); status.DiskFull || status.State != chain.Ready {
				t.Fatalf("after %d s its status is %+v", second+1, status)
			}
		}
	})
}
