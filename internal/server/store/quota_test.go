package store

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A quotaDisk always shows room. While its quota is full it refuses every change, even a removal, as Btrfs can.
type quotaDisk struct {
	durable.FS
	isFull atomic.Bool
}

func (d *quotaDisk) change(work func() error) error {
	if d.isFull.Load() {
		return &fs.PathError{Op: "write", Err: syscall.EDQUOT}
	}
	return work()
}

func (d *quotaDisk) Remove(name string) error {
	return d.change(func() error { return d.FS.Remove(name) })
}

func (d *quotaDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode&durable.Create != 0 && d.isFull.Load() {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EDQUOT}
	}
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return quotaFile{f, d}, nil
}

type quotaFile struct {
	durable.File
	disk *quotaDisk
}

func (f quotaFile) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.disk.change(func() error {
		n, err = f.File.WriteAt(b, offset)
		return err
	})
	return n, err
}

func (f quotaFile) Truncate(size int64) error {
	return f.disk.change(func() error { return f.File.Truncate(size) })
}

func TestUnderAFullQuotaAStoreIsFullAndStartsAndServes(t *testing.T) {
	t.Parallel()
	dir, disk, h, m := t.TempDir(), &quotaDisk{FS: roomyDisk{durable.OS}}, newHost(0), model{}
	options := Options{FS: disk, manual: true, catalogueOnDisk: true}
	s := open(t, dir, options)
	saved, later := h.epochs(2, 5), h.epochs(1, 5)
	must(t, s.Append(saved))
	m.add(saved...)

	disk.isFull.Store(true)
	for range 2 {
		if err := s.Append(later); !errors.Is(err, ErrFull) {
			t.Fatalf("a write gives %v", err)
		}
		must(t, s.keepHouse())
		if !s.Full() {
			t.Error("it says that it has room")
		}
		must(t, s.Close())
		s = open(t, dir, options)
		m.check(t, s)
	}

	disk.isFull.Store(false)
	must(t, errors.Join(s.keepHouse(), s.tendCatalogue(), s.Append(later)))
	m.add(later...)
	settle(t, s)
	m.check(t, s)
}
