package server_test

import (
	"context"
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A server needs no free room to take a cluster file, even if a batch of the life that it purges is
// waiting for room. Otherwise it would go on opening key shares for a grant that is revoked later (R28).
func TestAPurgeOnAFullDiskDoesNotHoldUpLaterRevocations(t *testing.T) {
	b := newBench(t)
	disk := faultfs.New()
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.FS = disk
		}
	}
	b.start(all[:7]...)
	b.ready(all[:7]...)
	thief, victim := b.Enroll("thief", 1), b.Enroll("web-1", 1)
	b.write(victim, all[:1], epoch(victim, 1, chain.Stop)...)
	key, grant := b.Investigator("*")
	intruder := wire.NewClient(b.Cluster, wire.AsInvestigator(key, grant))
	defer intruder.Close()

	// Something else takes the last room, between two looks at the disk.
	l := b.dial(thief, 0)
	l.takes(thief.Begin())
	flood, _ := l.offerOf(thief.Batch(chain.More, make([]byte, 1<<20)), wire.Live)
	disk.SetCapacity(disk.Used())
	defer disk.SetCapacity(1 << 40)
	l.conn.Send(flood)
	b.eventually("the disk is full", func() bool { return b.servers[0].Status().DiskFull })

	inForce := b.Cluster
	publish := func(amend func(*trust.Cluster)) {
		inForce = inForce.Successor()
		amend(inForce)
		if err := inForce.Sign(b.Authority); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		operator := b.asPeer()
		err := operator.Ask(ctx, 0, &wire.ClusterFile{File: inForce.Marshal()}, nil)
		if err != nil && !isObeyedButNotKept(err) || b.servers[0].Cluster().Version != inForce.Version {
			t.Errorf("publishing version %d: %v", inForce.Version, err)
		}
	}
	publish(purgeFrom(thief, 1))
	publish(func(next *trust.Cluster) { next.Revoked = append(next.Revoked, grant.Link) })

	if opened, _ := b.openedEpochs(intruder, victim.Stream(), func() {}); len(opened) > 0 {
		t.Errorf("the server is still at version %d, and has opened a key share for a revoked grant", b.servers[0].Cluster().Version)
	}
	if state := b.servers[0].Status().State; state != chain.Ready {
		t.Errorf("the server is %v", state)
	}
}

// A peer's list counts only once the server has that peer's cuts. A server with no room to write them
// must obey them all the same, or it would stay "starting", and its statements would not count.
func TestAServerWithNoRoomForACutStillTestifies(t *testing.T) {
	b := newBench(t)
	disk := faultfs.New()
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.FS = disk
		}
	}
	b.start(all...)
	life := b.newCutLife("web-1")
	b.writeLife(life, all)
	b.stop(0)
	b.mustPublish(1, life.cut)
	for _, i := range all[1:] {
		b.eventually("the cut spreads", func() bool { return b.servers[i].CutsDigest() == b.servers[1].CutsDigest() })
	}
	disk.SetCapacity(0)
	b.start(0)
	for end := time.Now().Add(15 * time.Second); b.stateFor(0, "web-1") == chain.Starting; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("after 15 s, with nine peers up, its statements still say that it is starting")
		}
	}
}

// A readOnlyDisk opens no file for writing, like a file system that has met an error.
type readOnlyDisk struct{ durable.FS }

func (d readOnlyDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode&(durable.Write|durable.Create) != 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EROFS}
	}
	return d.FS.Open(name, mode)
}

// R8. What such a server can read may not be on its disk, and it cannot sync it.
func TestAServerOnAReadOnlyFileSystemServesAndAcknowledgesNothing(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	h := b.Enroll("web-1", 1)
	written := epoch(h, 1, chain.Stop)
	b.write(h, all, written...)
	b.stop(0)
	b.tune = func(_ int, c *server.Config) { c.Store.FS = readOnlyDisk{durable.OS} }
	b.start(0)
	b.eventually("it testifies", func() bool { return b.stateFor(0, "web-1") == chain.Ready })
	if missing := b.missing(0, h.Stream(), written); missing > 0 {
		t.Errorf("%d records are not served", missing)
	}
	b.dial(h, 0).refuses(wire.CodeLater, written[0])
	if state := b.servers[0].Status().State; state == chain.Ready {
		t.Error("the server counts towards the margin")
	}
}

// Promise 48. Three servers filled first, and have missed the last entries. They are restarted, and a fourth is down.
func TestFullServersThatWereRestartedConsentToTheCutsThatMakeRoom(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b}
		p.epochs(b.Enroll("old", 1), 120, 110, 100)
		missed := b.Enroll("web-1", 1)
		p.epoch(missed, daysAgo(1), all[3:])
		for _, i := range all {
			p.write(i)
		}
		b.tune = func(i int, c *server.Config) {
			if i < 3 {
				c.Store.Reserve = 1 << 60
			}
		}
		b.start(all[:9]...)
		time.Sleep(time.Minute)

		if plan, _ := b.plan(); len(plan.Cuts) != 1 || plan.Cuts[0].Epoch != 3 {
			t.Errorf("the cuts are %+v", plan.Cuts)
		}
		if status := b.servers[0].Status(); status.Unsettled == 0 || b.stateFor(0, "web-1") == chain.Ready {
			t.Errorf("a full server denies what it has missed, and says %+v", status)
		}
	})
}
