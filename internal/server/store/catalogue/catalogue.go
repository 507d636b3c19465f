// Package catalogue finds the segments that hold a chapter of a stream. It is the only user of Pebble.
//
// It has nothing that cannot be made again from the segments, and no log of its own. A segment's key is
// written after its rows, and together with the holdings of its streams. So whichever keys survive
// a crash say which segments need no second listing.
package catalogue

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
)

const (
	// MaxOpenFiles is the catalogue's share of the process's.
	MaxOpenFiles = 512

	memTablesInCache = 4  // a table that is being filled takes this part of the cache
	lazyCompaction   = 12 // Pebble then compacts once it has half as many flushes
)

// Options configure a catalogue.
type Options struct {
	Dir        string
	Disk       durable.FS // nil keeps the files in memory
	IsReadOnly bool       // that file system is
	Cache      int64      // bytes
	Logger     *slog.Logger

	// Reconcile must call Open. It is called whenever the catalogue has failed, and nobody uses it meanwhile.
	Reconcile func() error
}

// A Catalogue is one store's. The methods that read or write keys may be called only from within Use, UseIfOpen or Open.
type Catalogue struct {
	dir       string
	files     vfs.FS
	disk      durable.FS // nil if the files are in memory
	reconcile func() error
	seen      seenFiles
	packs     packSet
	cache     int64 // bytes
	logger    *slog.Logger

	isReadOnly bool // that file system is

	mu          gate.RWLock // held exclusively to close or replace db
	db          *pebble.DB
	compactions *compactionScheduler // of db
	made        uint64               // how many there have been
	complete    bool                 // it has been reconciled with the segments
	closed      bool                 // for good
	overlaid    atomic.Bool          // its changes stay in memory, since the disk is full
	damaged     atomic.Bool          // it must be made again
	stuck       atomic.Bool          // it can be read, but must be reopened to be written

	unsaved  atomic.Bool  // some of the account is only in Pebble's memory
	nextSave atomic.Int64 // on the caller's clock

	spareBuffers atomic.Pointer[listingBuffers] // of the last listing

	shortages atomic.Uint64 // how often Pebble has met one
}

// errNoCatalogue means that the catalogue must be opened again before it is used.
var errNoCatalogue = errors.New("the catalogue could not be opened")

// ErrClosed is for any use after Close.
var ErrClosed = errors.New("the store is closed")

// New returns a catalogue that is not open yet.
func New(o Options) *Catalogue {
	c := &Catalogue{dir: o.Dir, disk: o.Disk, isReadOnly: o.IsReadOnly, cache: o.Cache, logger: o.Logger, reconcile: o.Reconcile}
	if o.Disk == nil {
		c.files = vfs.NewMem()
	} else {
		c.files = pebbleFS{disk: catalogueDisk{o.Disk, c}}
	}
	return c
}

// Use runs use while the catalogue is open. If the catalogue turns out to be damaged, it has it
// made again, and then runs use again.
func (c *Catalogue) Use(use func() error) error {
	for failures := 0; ; failures++ {
		c.mu.RLock()
		made, shortages, err := c.made, c.shortages.Load(), c.usable()
		if err == nil {
			err = use()
		}
		c.mu.RUnlock()
		if err == nil || failures == 2 || errors.Is(err, ErrClosed) || c.ranShort(shortages, err) {
			return err
		}
		if err := c.restore(made, err); err != nil {
			return err
		}
	}
}

// UseIfOpen is Use for work that is not worth making the catalogue again.
func (c *Catalogue) UseIfOpen(use func() error) error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if err := c.usable(); err != nil {
		return err
	}
	return use()
}

// restore replaces the catalogue that failed, unless another caller has.
func (c *Catalogue) restore(made uint64, cause error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return ErrClosed
	} else if c.made != made {
		return nil
	}
	if !errors.Is(cause, errNoCatalogue) {
		c.noteDamage(cause)
	}
	return c.reconcile()
}

func (c *Catalogue) noteDamage(cause error) {
	c.logger.Warn("the catalogue is damaged, and is being made again", "error", cause)
	c.damaged.Store(true)
}

// Renew has the catalogue opened again, once nobody uses it.
func (c *Catalogue) Renew() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reconcile()
}

// A SegmentError is a failure to list that is not the catalogue's fault.
type SegmentError struct{ Err error }

func (e SegmentError) Error() string { return e.Err.Error() }
func (e SegmentError) Unwrap() error { return e.Err }

// Open opens the files, and calls fill to add what they lack. If that fails, it begins again: with
// no files if they are damaged, or with all changes in memory if the disk is full.
func (c *Catalogue) Open(isDiskFull bool, fill func() error) (err error) {
	for range 3 {
		shortages := c.shortages.Load()
		err = c.reopen(isDiskFull)
		if err == nil {
			c.compactions.extra.Store(int64(runtime.GOMAXPROCS(0) / 2)) // everyone is waiting for this
			err = fill()
			c.compactions.extra.Store(0)
		}
		if err == nil {
			c.complete = true
			return nil
		}
		if c.ranShort(shortages, err) || errors.As(err, new(SegmentError)) {
			break
		}
		if durable.IsFull(err) {
			isDiskFull = true
		} else {
			c.noteDamage(err)
		}
	}
	c.stuck.Store(true) // so that it is tried again
	return err
}

// IsOverlaid reports whether changes stay in memory, since the disk was full.
func (c *Catalogue) IsOverlaid() bool { return c.overlaid.Load() }

// ranShort reports whether err may come of a shortage, since the count of those
// was before. Pebble often passes on only the text of an error.
func (c *Catalogue) ranShort(before uint64, err error) bool {
	return durable.IsShortage(err) || c.shortages.Load() != before
}

// A catalogueDisk tells the catalogue of the failures that Pebble meets.
type catalogueDisk struct {
	durable.FS
	catalogue *Catalogue
}

func (d catalogueDisk) noting(err error) error {
	if durable.IsShortage(err) {
		d.catalogue.shortages.Add(1)
	}
	return err
}

func (d catalogueDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	return f, d.noting(err)
}

func (d catalogueDisk) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	return names, d.noting(err)
}

func (d catalogueDisk) MkdirAll(dir string) error { return d.noting(d.FS.MkdirAll(dir)) }

func (d catalogueDisk) SyncDir(dir string) error { return d.noting(d.FS.SyncDir(dir)) }

// SaveEvery bounds what a start after a crash has to list again. Left to itself
// Pebble saves when its memory is full, which takes months with a few hosts.
const SaveEvery = 10 * time.Second

// Save begins to write out what is in memory, unless it has just done so.
func (c *Catalogue) Save(now time.Duration) {
	due := c.nextSave.Load()
	if c.unsaved.Load() && int64(now) >= due && c.nextSave.CompareAndSwap(due, int64(now+SaveEvery)) {
		c.unsaved.Store(false)
		c.db.AsyncFlush() // it only saves time, and Pebble reports a failure to fail
	}
}

// IsSaveDue reports whether Save would act now.
func (c *Catalogue) IsSaveDue(now time.Duration) bool { return int64(now) >= c.nextSave.Load() }

// reopen opens the catalogue that is on the disk, or an empty one if that is
// damaged. The caller holds mu.
func (c *Catalogue) reopen(overlaid bool) (err error) {
	defer func() {
		if p := recover(); p != nil {
			c.db, err = nil, fmt.Errorf("catalogue: %v", p) // Pebble may panic on a damaged manifest
		}
	}()
	c.made++
	c.complete = false
	if c.db != nil {
		c.db.Close()
		c.db = nil
	}
	if c.damaged.Load() && c.isReadOnly {
		c.files, c.disk = vfs.NewMem(), nil // the damaged files cannot be removed
	}
	if c.damaged.Load() {
		if err := c.files.RemoveAll(c.dir); err != nil {
			return err
		}
	}
	c.damaged.Store(false)
	c.stuck.Store(false)
	c.overlaid.Store(overlaid)
	options, compactions := c.options(), &compactionScheduler{failed: c.HasFailed}
	options.Experimental.CompactionScheduler = compactions
	options.FS = skipNumbers(options.FS, c.dir)
	c.db, err = pebble.Open(c.dir, options)
	if err == nil {
		c.compactions = compactions
		compactions.start()
	}
	return err
}

// Discard has it made again from nothing.
func (c *Catalogue) Discard() { c.damaged.Store(true) }

// HasFailed reports whether it needs Renew.
func (c *Catalogue) HasFailed() bool {
	return c.stuck.Load() || c.damaged.Load()
}

func (c *Catalogue) options() *pebble.Options {
	o := &pebble.Options{
		FS: c.fusedFiles(), DisableWAL: true, MemTableSize: uint64(c.cache / memTablesInCache), CacheSize: c.cache, MaxOpenFiles: MaxOpenFiles,
		// A write must not wait for a flush, which on a full disk never ends.
		MemTableStopWritesThreshold: 1 << 10, L0StopWritesThreshold: 1 << 20,
		FormatMajorVersion: pebble.FormatNewest, Logger: pebbleLogger{c}, Merger: boundsMerger,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(pebble.DataCorruptionInfo) { c.damaged.Store(true) },
			BackgroundError: c.Fail,
		},
	}
	// Most of what is flushed is soon replaced or deleted, so it is neither compressed nor compacted at once.
	o.L0CompactionThreshold = lazyCompaction
	o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	o.Levels[1].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression } // the levels below follow it
	// Pebble's usual scheduler has a goroutine that an Open which fails never stops. It is
	// for a limit on compactions that changes, and ours does not.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	if c.overlaid.Load() {
		o.FS, o.DisableAutomaticCompactions = &overlay{FS: vfs.NewMem(), disk: c.files}, true
	}
	return o
}

// fusedFiles returns the catalogue's files behind a new fuse, if they are on a disk.
func (c *Catalogue) fusedFiles() vfs.FS {
	if files, onDisk := c.files.(pebbleFS); onDisk {
		return pebbleFS{disk: &fuse{FS: files.disk, onBlown: c.Fail}}
	}
	return c.files
}

// Fail has it opened again before it is next written.
func (c *Catalogue) Fail(err error) {
	if !c.stuck.Swap(true) {
		c.logger.Warn("the catalogue cannot be written, and will be opened again", "error", err)
	}
}

// Close saves what it can.
func (c *Catalogue) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed = true; c.db == nil {
		return
	}
	// Flush would wait for ever on a full disk, and it only saves time.
	if flushed, err := c.db.AsyncFlush(); err == nil {
		for waiting := true; waiting && !c.stuck.Load(); {
			select {
			case <-flushed:
				waiting = false
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	c.db.Close() // whatever this loses is listed again
	c.db = nil
}

// usable is called with mu held.
func (c *Catalogue) usable() error {
	if c.closed {
		return ErrClosed
	} else if !c.complete || c.damaged.Load() {
		return errNoCatalogue
	}
	return nil
}

// Size returns its bytes on the disk.
func (c *Catalogue) Size() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.db == nil {
		return 0
	}
	return int64(c.db.Metrics().DiskSpaceUsage())
}

// pebbleLogger drops Pebble's chatter, and does not let it end the process
// when it cannot write: a server with a full disk still has to be read.
type pebbleLogger struct{ *Catalogue }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Debug("catalogue: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.Fail(fmt.Errorf(format, args...)) }
