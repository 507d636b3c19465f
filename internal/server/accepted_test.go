package server_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// objectsOn returns the paths of the objects on all disks.
func objectsOn(mounts *faultfs.Mounts) map[string]bool {
	objects := map[string]bool{}
	for i := range len(all) * disksOfAServer {
		disk := diskPath(i/disksOfAServer, i%disksOfAServer)
		owners, _ := mounts.List(disk)
		for _, owner := range owners {
			names, _ := mounts.List(filepath.Join(disk, owner))
			for _, name := range names {
				if filepath.Ext(name) == ".segment" {
					objects[filepath.Join(disk, owner, name)] = true
				}
			}
		}
	}
	return objects
}

// loseAndAccept has all servers lose the objects that one write makes, and accept what they then list. It returns that list.
func (b *bench) loseAndAccept(mounts *faultfs.Mounts, write, writeOn func()) string {
	time.Sleep(10 * time.Second)
	lost := objectsOn(mounts)
	write()
	time.Sleep(10 * time.Second)
	for path := range objectsOn(mounts) {
		lost[path] = !lost[path]
	}
	// After a restart and a later write, the files of votes have none of the lost.
	b.stop(all...)
	b.start(all...)
	b.ready(all...)
	writeOn()
	time.Sleep(10 * time.Second)
	b.stop(all...)
	for path, isLost := range lost {
		if isLost {
			if err := mounts.Remove(path); err != nil {
				b.t.Fatal(err)
			}
		}
	}
	b.start(all...)
	time.Sleep(time.Minute)
	var list []byte
	for _, i := range all {
		list, _ = durable.ReadFile(mounts, filepath.Join(b.data(i), "lost-entries"))
		if err := durable.WriteFile(mounts, filepath.Join(b.data(i), "accepted-losses"), list); err != nil {
			b.t.Fatal(err)
		}
	}
	time.Sleep(time.Minute)
	return string(list)
}

func TestTheAcceptanceOfAnEpochWithoutEntriesOutlastsARestart(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		mounts, h := b.startWithDisks(), b.Enroll("web-1", 1)
		b.ready(all...)
		b.write(h, all, h.Begin(), h.Batch(chain.Turn, []byte("first")))
		list := b.loseAndAccept(mounts,
			func() { b.write(h, all, h.Begin(), h.Batch(chain.Turn)) },
			func() { b.write(h, all, h.Begin(), h.Batch(chain.Stop, []byte("last"))) })
		if list != "web-1/1:2-1\n" {
			t.Errorf("the list is %q, although no entry is lost", list)
		}
		b.stop(all...)
		b.start(all...)
		time.Sleep(2 * time.Minute)
		if b.servers[0].Account().AwaitsFiles {
			t.Error("the acceptance is gone")
		}
	})
}
