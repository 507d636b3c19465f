package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// The first byte of a key. Rows of fresh segments live for minutes, so they
// are kept apart, and their coming and going does not churn the rest.
const (
	keyChapter   = 'a'
	keyContents  = 'c'
	keySegment   = 'f'
	keyStream    = 'h'
	keyMerged    = 'm'
	keyFresh     = 'n'
	keyPunchable = 'p'
)

// A catalogue finds the segments that hold a chapter of a stream. It has no
// log of its own: a segment's key is written after its rows, and together with
// the holdings of its streams. So whichever keys survive a crash say which
// segments need no second listing.
type catalogue struct {
	dir    string
	files  vfs.FS
	onDisk bool  // files is the store's own file system
	cache  int64 // bytes
	logger *slog.Logger

	isReadOnly bool // that file system is

	mu       gate.RWLock // held exclusively to close or replace db
	db       *pebble.DB
	made     uint64      // how many there have been
	complete bool        // it has been reconciled with the segments
	closed   bool        // for good
	overlaid atomic.Bool // its changes stay in memory, since the disk is full
	damaged  atomic.Bool // it must be made again
	stuck    atomic.Bool // it can be read, but must be reopened to be written

	saving   gate.Lock    // held to write the account
	unsaved  atomic.Bool  // some of the account is only in Pebble's memory
	nextSave atomic.Int64 // on the clock of Store.elapsed

	shortages atomic.Uint64 // how often Pebble has met one
}

// errNoCatalogue means that the catalogue must be opened again before it is used.
var errNoCatalogue = errors.New("the catalogue could not be opened")

func newCatalogue(dir string, o Options) *catalogue {
	c := &catalogue{dir: dir, cache: o.CatalogueCache, logger: o.Logger}
	_, c.isReadOnly = o.FS.(frozenDisk)
	// Pebble writes from goroutines of its own. So a test that numbers the steps
	// of a simulated disk, to fail each in turn, has its files kept in memory.
	c.onDisk = !o.manual || o.FS == durable.OS || o.catalogueOnDisk
	if c.onDisk {
		c.files = pebbleFS{disk: catalogueDisk{o.FS, c}}
	} else {
		c.files = vfs.NewMem()
	}
	return c
}

// ranShort reports whether err may come of a shortage, since the count of those
// was before. Pebble often passes on only the text of an error.
func (c *catalogue) ranShort(before uint64, err error) bool {
	return isShortage(err) || c.shortages.Load() != before
}

// A catalogueDisk tells the catalogue of the failures that Pebble meets.
type catalogueDisk struct {
	durable.FS
	catalogue *catalogue
}

func (d catalogueDisk) noting(err error) error {
	if isShortage(err) {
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

// saveEvery bounds what a start after a crash has to list again. Left to itself
// Pebble saves when its memory is full, which takes months with a few hosts.
const saveEvery = 10 * time.Second

// save begins to write out what is in memory, unless it has just done so. The caller holds mu.
func (c *catalogue) save(now time.Duration) {
	due := c.nextSave.Load()
	if c.unsaved.Load() && int64(now) >= due && c.nextSave.CompareAndSwap(due, int64(now+saveEvery)) {
		c.unsaved.Store(false)
		c.db.AsyncFlush() // it only saves time, and Pebble reports a failure to fail
	}
}

// reopen opens the catalogue that is on the disk, or an empty one if that is
// damaged. The caller holds mu.
func (c *catalogue) reopen(overlaid bool) (err error) {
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
		c.files, c.onDisk = vfs.NewMem(), false // the damaged files cannot be removed
	}
	if c.damaged.Load() {
		if err := c.files.RemoveAll(c.dir); err != nil {
			return err
		}
	}
	c.damaged.Store(false)
	c.stuck.Store(false)
	c.overlaid.Store(overlaid)
	options, compactions := c.options(), &compactionScheduler{failed: c.hasFailed}
	options.Experimental.CompactionScheduler = compactions
	c.db, err = pebble.Open(c.dir, options)
	if err == nil {
		compactions.start()
	}
	return err
}

func (c *catalogue) hasFailed() bool {
	return c.stuck.Load() || c.damaged.Load()
}

func (c *catalogue) options() *pebble.Options {
	o := &pebble.Options{
		FS: c.fusedFiles(), DisableWAL: true, MemTableSize: uint64(c.cache / memTablesInCache), CacheSize: c.cache, MaxOpenFiles: catalogueFiles,
		// A write must not wait for a flush, which on a full disk never ends.
		MemTableStopWritesThreshold: 1 << 10, L0StopWritesThreshold: 1 << 20,
		FormatMajorVersion: pebble.FormatNewest, Logger: pebbleLogger{c}, Merger: timesMerger,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(pebble.DataCorruptionInfo) { c.damaged.Store(true) },
			BackgroundError: c.fail,
		},
	}
	// Pebble's usual scheduler has a goroutine that an Open which fails never stops. It is
	// for a limit on compactions that changes, and ours does not.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	if c.overlaid.Load() {
		o.FS, o.DisableAutomaticCompactions = &overlay{FS: vfs.NewMem(), disk: c.files}, true
	}
	return o
}

// fusedFiles returns the catalogue's files behind a new fuse, if they are on a disk.
func (c *catalogue) fusedFiles() vfs.FS {
	if files, onDisk := c.files.(pebbleFS); onDisk {
		return pebbleFS{disk: &fuse{FS: files.disk, onBlown: c.fail}}
	}
	return c.files
}

func (c *catalogue) fail(err error) {
	if !c.stuck.Swap(true) {
		c.logger.Warn("the catalogue cannot be written, and will be opened again", "error", err)
	}
}

func (c *catalogue) close() {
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
func (c *catalogue) usable() error {
	if c.closed {
		return ErrClosed
	} else if !c.complete || c.damaged.Load() {
		return errNoCatalogue
	}
	return nil
}

func (c *catalogue) size() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.db == nil {
		return 0
	}
	return int64(c.db.Metrics().DiskSpaceUsage())
}

// scan calls each for the keys from lower up to upper, until it returns false.
func (c *catalogue) scan(lower, upper []byte, each func(key, value *codec.Reader) bool) error {
	it, err := c.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		key, value := codec.NewReader(it.Key()[len(lower)-suffixOf(lower):]), codec.NewReader(it.Value())
		more := each(key, value)
		if err = errors.Join(key.Err(), value.Err()); !more {
			break
		}
	}
	return errors.Join(err, it.Close())
}

// scanAll calls each for all keys of one kind.
func (c *catalogue) scanAll(kind byte, each func(key, value *codec.Reader)) error {
	return c.scan([]byte{kind}, []byte{kind + 1}, func(key, value *codec.Reader) bool {
		each(key, value)
		return true
	})
}

// contents calls each with the stream and the epochs of every index that a
// segment had when it was listed. That needs nothing of the segment itself.
func (c *catalogue) contents(f *file, each func(chain.Stream, chain.Range) error) (found bool, err error) {
	value, closer, err := c.db.Get(contentsKey(f.id))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	r := codec.NewReader(value)
	for r.Len() > 0 {
		var name chain.Stream
		var epochs chain.Range
		name.Read(r)
		epochs.Read(r)
		if r.Err() != nil {
			return false, r.Err()
		}
		if err := each(name, epochs); err != nil {
			return false, err
		}
	}
	return true, nil
}

// suffixOf returns how much of a lower bound varies among the keys in range.
func suffixOf(lower []byte) int {
	if lower[0] == keyFresh || lower[0] == keyMerged || lower[0] == keyChapter {
		return 4 // the chapter
	}
	return 0
}

// rowPrefix keeps streams in the order that segments have them, which makes
// listing one cheap. No name contains a zero.
func rowPrefix(b []byte, tier byte, st chain.Stream, chapter uint32) []byte {
	return codec.U32(codec.U32(append(append(append(b, tier), st.Host...), 0), st.Life), chapter)
}

func rowKey(b []byte, tier byte, st chain.Stream, chapter uint32, id uint64) []byte {
	return codec.U64(rowPrefix(b, tier, st, chapter), id)
}

func (f *file) tier() byte {
	if f.generation == 0 {
		return keyFresh
	}
	return keyMerged
}

// possibleTiers is tier, but also for a segment of which only the id is known.
func (f *file) possibleTiers() []byte {
	if f.first == 0 {
		return []byte{keyFresh, keyMerged}
	}
	return []byte{f.tier()}
}

func appendRow(b []byte, m *summary, at extent) []byte {
	held := m.held(chain.Everything)
	b = codec.Uvarint(at.append(b), len(held))
	for _, g := range held {
		b = append(b, byte(g.First), byte(g.Last))
	}
	b = codec.Uvarint(codec.Uvarint(b, m.firstSeq), m.nextSeq-m.firstSeq)
	b = codec.I64(b, m.written)
	for _, t := range [...]int64{m.minTime, m.maxTime, m.oldest, m.newest} {
		b = codec.Varint(b, m.written-t)
	}
	return b
}

func readRow(r *codec.Reader, chapter uint32) (p part) {
	p.chapter, p.index = chapter, readExtent(r)
	for range r.Count(1<<chapterBits, 2) {
		for e, last := int(r.U8(255)), int(r.U8(255)); e <= last; e++ {
			p.epochs[e/64] |= 1 << (e % 64)
		}
	}
	p.firstSeq = r.Uvarint(chain.MaxSeq)
	p.nextSeq, p.written = p.firstSeq+r.Uvarint(2*chain.MaxSeq), r.I64()
	for _, t := range [...]*int64{&p.minTime, &p.maxTime, &p.oldest, &p.newest} {
		*t = p.written - r.Varint()
	}
	if p.isEmpty() {
		r.Fail()
	}
	return p
}

// find returns the parts of v's segments in some chapters. It stops after
// about limit chapters; through is the last one for which the answer is whole.
// The caller holds mu.
func (c *catalogue) find(v *view, st chain.Stream, chapters chain.Range, limit int) (parts []part, through uint32, err error) {
	through = chapters.Last
	for _, tier := range v.tiers {
		seen, last := 0, uint32(0)
		err := c.scan(rowPrefix(nil, tier, st, chapters.First), rowPrefix(nil, tier, st, through+1), func(key, value *codec.Reader) bool {
			chapter, f := key.U32(), v.byID[key.U64()]
			if f == nil || f.gone.Load() {
				return true
			} else if seen == 0 || chapter != last {
				if seen++; seen > limit {
					through = last
					return false
				}
			}
			p := readRow(value, chapter)
			p.file, last = f, chapter
			parts = append(parts, p)
			return true
		})
		if err != nil {
			return nil, 0, err
		}
	}
	return parts, through, nil
}

// pebbleLogger drops Pebble's chatter, and does not let it end the process
// when it cannot write: a server with a full disk still has to be read.
type pebbleLogger struct{ *catalogue }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Debug("catalogue: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.fail(fmt.Errorf(format, args...)) }
