package holdings

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

func TestFilesThatLackOrSpoilASavedBatchAreFound(t *testing.T) {
	host := fixture.New().Enroll(workload.HostName(0), 1)
	cluster := host.Enrollment.Cluster
	checkpoint := host.Begin()
	batch := host.Batch(chain.Stop, []byte("an entry"))
	saves := Saves{0: {{First: 1, Count: 1, ReceiptHash: record.Hash(batch.Name()), Time: 1}}}

	// Each case changes the checkpoint and the share that server 4 is given.
	cases := []struct {
		name   string
		change func([]store.Record) []store.Record
		want   string
	}{
		{"all is there", func(r []store.Record) []store.Record { return r }, "[]"},
		{"no share", func(r []store.Record) []store.Record { return r[:1] }, "server 4, 1 of 1 saved batches"},
		{"no checkpoint", func(r []store.Record) []store.Record { return r[1:] }, "server 4, 1 of 1 saved batches"},
		{"a wrong share", func(r []store.Record) []store.Record {
			r[1].Share.Data = bytes.Repeat([]byte{1}, len(r[1].Share.Data))
			return r
		}, "do not give the root"},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var folders [disperse.Servers]string
			for n := range folders {
				records := []store.Record{
					{Stream: host.Stream(), Epoch: 1, Received: host.Now, Checkpoint: checkpoint},
					{Stream: host.Stream(), Epoch: 1, Received: host.Now, Share: fixture.ShareOf(batch, n)},
				}
				if n == 4 {
					records = c.change(records)
				}
				folders[n] = folderWith(t, store.OwnerOf(cluster, n), records)
			}
			var found []error
			err := CheckFiles(t.Context(), cluster, folders, saves, time.Now(), func(err error) { found = append(found, err) })
			if err != nil || !strings.Contains(fmt.Sprint(found), c.want) {
				t.Errorf("found %v, and ended with %v; want %q", found, err, c.want)
			}
		})
	}
}

func TestOnlyAHostWithABatchCountsAsStored(t *testing.T) {
	world := fixture.New()
	idle, busy := world.Enroll("idle", 1), world.Enroll("busy", 1)
	cluster := idle.Enrollment.Cluster
	folder := folderWith(t, store.OwnerOf(cluster, 4), []store.Record{
		{Stream: idle.Stream(), Epoch: 1, Received: idle.Now, Checkpoint: idle.Begin()},
		{Stream: busy.Stream(), Epoch: 1, Received: busy.Now, Checkpoint: busy.Begin()},
		{Stream: busy.Stream(), Epoch: 1, Received: busy.Now, Share: fixture.ShareOf(busy.Batch(chain.Stop, []byte("an entry")), 4)},
	})
	if count, err := CountStored(cluster, 4, folder, []string{"idle", "busy", "unknown"}); count != 1 || err != nil {
		t.Errorf("counted %d hosts, and ended with %v; want one", count, err)
	}
}

func folderWith(t *testing.T, owner store.Owner, records []store.Record) string {
	folder := t.TempDir()
	s, err := store.Open(filepath.Join(folder, "store"), store.Options{Owner: owner})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if err := s.Append(records); err != nil {
		t.Fatal(err)
	}
	return folder
}
