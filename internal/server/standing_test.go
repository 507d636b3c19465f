package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func (b *bench) expectNoKnownLack(servers ...int) {
	b.t.Helper()
	for _, i := range servers {
		status, account := b.servers[i].Status(), b.servers[i].Account()
		if server.IsKnownToLack(status, account, time.Minute) {
			b.t.Errorf("server %d is said to lack entries: %+v, %+v", i, status, account)
		}
	}
}

func (b *bench) expectKnownLack(servers ...int) {
	b.t.Helper()
	for _, i := range servers {
		status, account := b.servers[i].Status(), b.servers[i].Account()
		if !server.IsKnownToLack(status, account, time.Minute) {
			b.t.Errorf("server %d is not said to lack entries: %+v, %+v", i, status, account)
		}
	}
}

func (b *bench) expectUnconfirmed(servers ...int) {
	b.t.Helper()
	b.expectNoKnownLack(servers...)
	for _, i := range servers {
		if b.isWhole(i) || b.servers[i].Account().LevelAgo != wire.Never {
			b.t.Errorf("server %d claims to hold all that was saved", i)
		}
	}
}

func TestNoServerIsSaidToLackEntriesAfterAPlainStart(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		h := b.Enroll("web-1", 1)
		b.write(h, all, epoch(h, 5, chain.Stop)...)
		b.stop(all...)
		b.tune = func(_ int, c *server.Config) { c.Probation = 0 } // the default
		b.start(all...)
		time.Sleep(5 * time.Second)
		b.expectUnconfirmed(all...)
		b.eventually("the probation ends", func() bool {
			b.expectNoKnownLack(all...)
			return b.isWhole(0)
		})
	})
}

// A slowToIndex disk takes no indexes of a stray until it is let go.
type slowToIndex struct {
	durable.FS
	letGo <-chan struct{}
}

func (d slowToIndex) Open(name string, mode durable.Mode) (durable.File, error) {
	if strings.HasSuffix(name, ".ondisk.tmp") {
		<-d.letGo
	}
	return d.FS.Open(name, mode)
}

// All ten have lost their data folders and kept their disks, so comparing with each other shows nothing.
func TestAServerTakesWritesAndDeniesNothingUntilItHasReadItsStrays(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.startWithDisks()
		h := b.Enroll("web-1", 1)
		items := b.fillDisks(h)
		b.stop(all...)

		letGo, withDisks := make(chan struct{}), b.tune
		b.tune = func(i int, c *server.Config) {
			withDisks(i, c)
			c.Data, c.Store.FS = fmt.Sprint(c.Data, "-new"), slowToIndex{c.Store.FS, letGo}
			c.Store.DiskAfter = oneDay
		}
		b.start(all...)
		time.Sleep(time.Minute)
		other := b.Enroll("web-2", 1)
		b.write(other, all, epoch(other, 2, chain.Stop)...)
		for i := range all {
			if said, shown := b.stateFor(i, "web-1"), b.servers[i].Status().State; said != chain.Starting || shown != chain.CatchingUp {
				t.Errorf("server %d has not read its disks, and is %v to a rebuild and %v to its operator", i, said, shown)
			}
		}

		close(letGo)
		for i := range all {
			b.eventually("its word counts", func() bool { return b.stateFor(i, "web-1") == chain.Ready })
			if missing := b.missing(i, h.Stream(), items); missing > 0 {
				t.Errorf("the word of server %d counts, and it lacks %d records", i, missing)
			}
		}
	})
}
