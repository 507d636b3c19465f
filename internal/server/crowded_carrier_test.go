package server_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A pausingDisk makes writes wait while its lock is held.
type pausingDisk struct {
	durable.FS
	paused sync.RWMutex
}

type pausingFile struct {
	durable.File
	disk *pausingDisk
}

func (d *pausingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return pausingFile{f, d}, nil
}

func (f pausingFile) WriteAt(b []byte, offset int64) (int, error) {
	f.disk.paused.RLock()
	defer f.disk.paused.RUnlock()
	return f.File.WriteAt(b, offset)
}

// behindThieves returns a relay's connection to server 0, on which so many stolen hosts have each offered a batch and
// its rival. The refusals of those wait for the disk, which stands still until the test ends.
func (b *bench) behindThieves(count int, honest *chain.Checkpoint) (*carrier, []*fixture.Host) {
	me := wire.AsRelay(b.addRelay())
	disk := &pausingDisk{FS: faultfs.New()}
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.FS = spareVotes(disk)
		}
	}
	b.start(all[:7]...)
	b.ready(0)
	c := b.carrierAs(me)
	c.saves(honest)
	var thieves []*fixture.Host
	var batches []*chain.Batch
	var rivals []any
	for n := range count {
		thief := b.Enroll(fmt.Sprint("stolen-", n), 1)
		c.saves(thief.Begin())
		copied := clone(thief)
		batches = append(batches, thief.Batch(chain.More, []byte("an entry")))
		rivals = append(rivals, copied.Batch(chain.More, []byte("its rival")))
		thieves = append(thieves, thief)
	}

	disk.paused.Lock()
	b.t.Cleanup(disk.paused.Unlock)
	for i, batch := range batches {
		c.offer(batch)
		c.awaitQueued(thieves[i], batch)
	}
	c.offer(rivals...)
	c.ping()
	time.Sleep(200 * time.Millisecond) // for the rivals to take their places
	return c, thieves
}

// R26. A forged checkpoint needs no disk to be refused, so its answer shows when another host's checkpoints are looked at.
func TestSixteenStreamsThatWaitForTheDiskDoNotHoldUpAnothersCheckpoint(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	c, _ := b.behindThieves(16, h.Begin())
	forged := h.Begin()
	forged.Signature[0]++

	id := c.offer(forged)[0]
	for end := time.Now().Add(2 * time.Second); !c.isAnswered(id) && time.Now().Before(end); c.ping() {
		time.Sleep(50 * time.Millisecond)
	}
	if !c.isAnswered(id) {
		t.Error("the checkpoint has not been looked at")
	}
}

// R26. A host's large batch has to wait behind an earlier offer of its own. That mostly takes only a
// moment, so here that offer waits for the disk. Two other hosts flood.
func TestTwoStreamsThatFloodLeaveAnotherRoomForALargeBatch(t *testing.T) {
	b := newBench(t)
	c, thieves := b.behindThieves(16, b.Enroll("web-1", 1).Begin())
	h := thieves[2]
	for _, thief := range thieves[:2] {
		for range 8 {
			c.offer(thief.Batch(chain.More, make([]byte, 1000<<10)))
		}
	}
	c.ping()

	id := c.offer(h.Batch(chain.More, make([]byte, 1<<20)))[0]
	c.ping()
	if refusal := c.refusals[id]; refusal != nil {
		t.Errorf("the batch is refused: %s", refusal.Reason.Text)
	}
}
