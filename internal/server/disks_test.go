package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const disksOfAServer = 4

func diskPath(server, disk int) string { return fmt.Sprintf("/disks/%d/%d", server, disk) }

// startWithDisks has every segment move to a disk at once.
func (b *bench) startWithDisks() *faultfs.Mounts {
	var paths []string
	for i := range len(all) * disksOfAServer {
		paths = append(paths, diskPath(i/disksOfAServer, i%disksOfAServer))
	}
	mounts := faultfs.Mount(b.machine.Disk(), paths...)
	b.tune = func(i int, c *server.Config) {
		c.Store.FS, c.Store.Disks, c.Store.DiskAfter = mounts, paths[i*disksOfAServer:][:disksOfAServer], time.Nanosecond
	}
	b.start(all...)
	return mounts
}

// fillDisks gives each disk two segments. They begin and end in the middle of epochs.
func (b *bench) fillDisks(h *fixture.Host) (items []any) {
	for range 5 {
		items = append(items, epoch(h, 15, chain.Turn)...)
	}
	var checkpoint []any // a new connection has to offer it again
	for some := range slices.Chunk(items, len(items)/(2*disksOfAServer)) {
		b.write(h, all, append(checkpoint, some...)...)
		time.Sleep(5 * time.Second)
		for _, item := range some {
			if _, isCheckpoint := item.(*chain.Checkpoint); isCheckpoint {
				checkpoint = []any{item}
			}
		}
	}
	return items
}

func (b *bench) isWhole(server int) bool {
	status := b.servers[server].Status()
	return status.State == chain.Ready && status.Unsettled == 0 && status.BehindEntries == 0
}

func TestALostDiskIsRepairedAtTheCostOfItsOwnBytesWhileWritesGoOn(t *testing.T) {
	for state, trouble := range map[string]faultfs.Trouble{"failed": faultfs.Dead, "hung": faultfs.Hanging} {
		t.Run(state, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				mounts, h := b.startWithDisks(), b.Enroll("web-1", 1)
				items := b.fillDisks(h)
				repairedBefore := b.servers[0].RepairedEntries()
				entries := b.servers[0].StoredEntries()

				mounts.Set(diskPath(0, 1), trouble)
				defer mounts.Set(diskPath(0, 1), faultfs.None)
				writeMore := func() {
					more, began := epoch(h, 5, chain.Turn), time.Now()
					b.write(h, all, more...)
					if took := time.Since(began); took > time.Second {
						t.Errorf("the writes took %v", took)
					}
					items = append(items, more...)
				}
				writeMore()
				b.eventually("it has noticed", func() bool { return b.servers[0].Voting().Disks[1].State == state })
				writeMore()
				b.eventually("it has repaired and forgotten the disk", func() bool {
					return b.servers[0].RepairedEntries() > repairedBefore && b.isWhole(0) && b.servers[0].Voting().Disks[1].Lost == 0
				})
				if missing := b.missing(0, h.Stream(), items); missing > 0 {
					t.Errorf("it says that it is whole, and lacks %d records", missing)
				}
				if repaired := b.servers[0].RepairedEntries() - repairedBefore; float64(repaired) > 1.1*float64(entries)/disksOfAServer {
					t.Errorf("it has repaired %d entries of %d", repaired, entries)
				}
				if !b.servers[0].Voting().Disks[1].NeedsOperator {
					t.Error("it no longer tells of the disk")
				}
			})
		})
	}
}

// All ten then lack the same, so that comparing with each other shows nothing.
func TestNoServerIsWholeWhileTheSameDiskOfAllTenIsUnmounted(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		mounts, h := b.startWithDisks(), b.Enroll("web-1", 1)
		items := b.fillDisks(h)
		b.stop(all...)
		for _, i := range all {
			mounts.Set(diskPath(i, 1), faultfs.Unmounted)
		}
		b.start(all...)
		for range 90 {
			time.Sleep(time.Second)
			if i := slices.IndexFunc(all, b.isWhole); i >= 0 {
				t.Fatalf("server %d counts towards the margin", i)
			}
		}
		for _, i := range all {
			mounts.Set(diskPath(i, 1), faultfs.None)
		}
		for _, i := range all {
			b.eventually("it is whole again", func() bool { return b.isWhole(i) })
			if missing := b.missing(i, h.Stream(), items); missing > 0 {
				t.Errorf("server %d lacks %d records", i, missing)
			}
		}
	})
}

func setAllDisks(mounts *faultfs.Mounts, trouble faultfs.Trouble) {
	for i := range len(all) * disksOfAServer {
		mounts.Set(diskPath(i/disksOfAServer, i%disksOfAServer), trouble)
	}
}

// R43. No peer can show a server what it has missed, since all ten have started before their disks.
func TestAServerVotesForNoRivalOfWhatIsOnADiskThatIsAway(t *testing.T) {
	for name, isMarked := range map[string]bool{"marked": true, "unmarked": false} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				if !isMarked {
					b.withOldHosts()
				}
				b.offerRivalsWhileDisksAreAway()
			})
		})
	}
}

func (b *bench) offerRivalsWhileDisksAreAway() {
	mounts, h := b.startWithDisks(), b.Enroll("web-1", 1)
	checkpoint, first := h.Begin(), h.Batch(chain.More, []byte("first"))
	rivalBatch := clone(h).Batch(chain.More, []byte("rival"))
	rivalCheckpoint := clone(h).Begin()
	confirmed := h.Batch(chain.More, []byte("confirmed"))
	b.write(h, all, checkpoint, first, confirmed)
	time.Sleep(10 * time.Second)
	// After a restart and a later write, the files of votes have none of this host's.
	b.stop(all...)
	b.start(all...)
	other := b.Enroll("web-2", 1)
	b.write(other, all, epoch(other, 1, chain.Turn)...)

	b.stop(all...)
	setAllDisks(mounts, faultfs.Unmounted)
	b.start(all...)
	time.Sleep(time.Minute)
	l := b.dial(h, 0)
	l.refuses(wire.CodeLater, rivalCheckpoint)
	l.takes(checkpoint)
	l.refuses(wire.CodeLater, rivalBatch)
	l.takes(h.Batch(chain.Turn, []byte("the true host writes on")))
	l.takes(epoch(h, 2, chain.Turn)...)
	l.takes(checkpoint)
	l.refuses(wire.CodeLater, rivalBatch)

	// For a moment after the disks' return, the server still remembers the epoch as it was without them.
	setAllDisks(mounts, faultfs.None)
	for range 100 {
		if l.offer(rivalCheckpoint) == nil || l.offer(rivalBatch) == nil {
			b.t.Fatal("a rival has got a receipt as the disks came back")
		}
		time.Sleep(50 * time.Millisecond)
	}
	b.ready(all...)
	l = b.dial(h, 0)
	l.takes(checkpoint, confirmed)
	l.refuses(wire.CodeRival, rivalBatch)
}
