package cluster

import (
	"os"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// unsynced is a disk for making many hosts' keys, which are then synced together. One by one, the syncs
// for 40,000 hosts take over a minute. No host or server ever runs on it.
type unsynced struct{ durable.FS }

func (unsynced) SyncDir(string) error { return nil }

func (unsynced) MkdirAll(dir string) error { return os.MkdirAll(dir, 0o700) }

func (u unsynced) Open(name string, mode durable.Mode) (durable.File, error) {
	file, err := u.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

type unsyncedFile struct{ durable.File }

func (unsyncedFile) Sync() error { return nil }

// syncedTogetherFrom is the number of hosts from which one sync of the whole file system is quicker than their own.
const syncedTogetherFrom = 500

// onDiskFor calls write with the disk for so many hosts' keys. What it has written is synced when this returns.
func (c *Cluster) onDiskFor(hosts int, write func(durable.FS) error) error {
	if hosts < syncedTogetherFrom {
		return write(durable.OS)
	}
	syncer, err := durable.NewSyncer(c.Dir)
	if err != nil {
		return err
	}
	defer syncer.Close()
	if err := write(unsynced{durable.OS}); err != nil {
		return err
	}
	return syncer.Sync()
}
