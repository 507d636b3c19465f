package server_test

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A slowDisk takes its time over each read while it is told to, and counts those reads.
type slowDisk struct {
	durable.FS
	slow  atomic.Bool
	reads atomic.Int64
}

type slowFile struct {
	durable.File
	disk *slowDisk
}

func (d *slowDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return slowFile{f, d}, nil
}

func (f slowFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.disk.slow.Load() {
		f.disk.reads.Add(1)
		time.Sleep(100 * time.Millisecond)
	}
	return f.File.ReadAt(b, offset)
}

// An epoch with a rival has to be read to be listed, and its outline is short. A rebuild
// that heard nothing until a buffer was full would take the server for down.
func TestASlowListingIsSentAsItIsMade(t *testing.T) {
	const epochs = 60
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	var records []store.Record
	for range epochs {
		c := h.Begin()
		record := store.Record{Stream: h.Stream(), Epoch: c.Epoch, Received: h.Now, Checkpoint: c}
		records = append(records, record)
		record.Checkpoint = nil
		for _, writer := range []*fixture.Host{clone(h), h} {
			record.Share = fixture.ShareOf(writer.Batch(chain.Turn, []byte("entry")), 0)
			records = append(records, record)
		}
	}
	planted, err := store.Open(filepath.Join(b.data(0), "store"), store.Options{Owner: store.OwnerOf(b.Cluster.ID(), 0)})
	if err == nil {
		err = errors.Join(planted.Append(records), planted.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	disk := &slowDisk{FS: durable.OS}
	b.tune = func(_ int, c *server.Config) { c.Store.FS = disk }
	b.start(0)

	client := wire.NewClient(b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	b.eventually("the server answers", func() bool { return client.AskOne(t.Context(), 0, &wire.AskStatus{}, new(wire.Status)) == nil })
	disk.slow.Store(true)
	defer disk.slow.Store(false)
	var readsBefore int64
	err = client.Ask(t.Context(), 0, &wire.AskOutlines{Stream: h.Stream(), Epochs: chain.Everything}, func(wire.Frame) error {
		readsBefore = disk.reads.Load()
		return wire.ErrEnough
	})
	// The whole listing takes three reads an epoch.
	if err != nil || readsBefore == 0 || readsBefore > 2*epochs {
		t.Errorf("the first outline came after %d reads: %v", readsBefore, err)
	}
}
