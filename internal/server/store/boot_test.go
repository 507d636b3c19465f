package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A bootedDisk counts the bytes that are read of segments and objects. It can also make each disk
// as slow as one that spins.
type bootedDisk struct {
	durable.FS
	read   atomic.Int64
	spins  bool
	heads  sync.Map // a lock for each disk's folder
	cached sync.Map // the names whose inodes have been read
}

func (d *bootedDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || filepath.Ext(name) != segmentExt {
		return f, err
	}
	return bootedFile{f, d, name}, nil
}

func (d *bootedDisk) Stat(name string) (durable.Info, error) {
	if _, isCached := d.cached.LoadOrStore(name, true); !isCached && filepath.Ext(name) == segmentExt {
		d.seek(name, 0)
	}
	return d.FS.Stat(name)
}

// seek takes 12 ms, and then reads 150 MB/s.
func (d *bootedDisk) seek(name string, bytes int) {
	if d.spins {
		head, _ := d.heads.LoadOrStore(filepath.Dir(name), new(sync.Mutex))
		head.(*sync.Mutex).Lock()
		defer head.(*sync.Mutex).Unlock()
		time.Sleep(12*time.Millisecond + time.Duration(bytes)*time.Second/150e6)
	}
}

type bootedFile struct {
	durable.File
	disk *bootedDisk
	name string
}

func (f bootedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.disk.read.Add(int64(len(b)))
	f.disk.seek(f.name, len(b))
	return f.File.ReadAt(b, offset)
}

// A bootedRack is far larger than what a boot samples of it. Its files keep their times, as those of an image do.
type bootedRack struct {
	*rack
	root   string
	boot   func()
	images *diskOfImages
	meter  *bootedDisk
	blocks []string // the files that have them
}

// onDataFolderAndOnDisk runs a test with the blocks in either place.
func onDataFolderAndOnDisk(t *testing.T, test func(*bootedRack)) {
	t.Parallel()
	for name, disks := range map[string]int{"in the data folder": 0, "on a disk": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &bootedRack{rack: &rack{T: t, dir: t.TempDir(), disks: []string{t.TempDir()}, host: newHost(0), model: model{}}}
			r.root, r.boot = newMachine(t, r.dir)
			r.images = &diskOfImages{FS: durable.OnMachine(r.root)}
			r.meter = &bootedDisk{FS: r.images}
			r.options = Options{FS: r.meter, Disks: r.disks[:disks], DiskAfter: -time.Hour, sampled: 1, manual: true, catalogueOnDisk: true}
			r.store = open(t, r.dir, r.options)
			for range 3 {
				records := []Record{r.host.begin(0)}
				for range 100 {
					records = append(records, r.host.share(500))
				}
				r.append(records)
			}
			for _, f := range r.store.view.Load().segments {
				path := r.store.path(f)
				if f.onDisk {
					path = filepath.Join(r.disks[0], Owner{}.String(), f.object())
				}
				r.blocks = append(r.blocks, path)
			}
			must(t, r.store.Close())
			test(r)
		})
	}
}

// bootUntilVerified returns the part of the blocks that it has read.
func (r *bootedRack) bootUntilVerified() float64 {
	r.boot()
	r.images.FS = durable.OnMachine(r.root)
	r.meter.read.Store(0)
	r.restart()
	if r.store.Unverified() == 0 {
		r.Error("the store vouches for its files without a look")
	}
	for range 2 {
		must(r, r.store.verifySegments())
		for _, d := range r.store.disks.all {
			must(r, r.store.verifyOn(d))
		}
	}
	if r.store.Unverified() > 0 {
		r.Errorf("%d bytes stay unverified", r.store.Unverified())
	}
	stats := r.store.Stats()
	return float64(r.meter.read.Load()) / float64(stats.FreshBytes+stats.DiskBytes)
}

func TestAPlainBootReadsOnlySamples(t *testing.T) {
	onDataFolderAndOnDisk(t, func(r *bootedRack) {
		for range 2 {
			if read := r.bootUntilVerified(); read > 0.15 || r.store.Losses() > 0 {
				r.Errorf("it has read %.2f of its blocks, and counts %d losses", read, r.store.Losses())
			}
		}
	})
}

func TestOneWrongByteIsFoundInALargeImageOnAnotherDevice(t *testing.T) {
	onDataFolderAndOnDisk(t, func(r *bootedRack) {
		flip(r.T, r.blocks[1], func(int) int { return 10 })
		must(r, os.WriteFile(filepath.Join(r.root, "sys/devices/sda/wwid"), []byte("naa.2"), 0o600))
		if read := r.bootUntilVerified(); read < 0.99 || r.store.Losses() == 0 {
			r.Errorf("it has read %.2f of its blocks, and counts %d losses", read, r.store.Losses())
		}
	})
}

// readTheRest does what follows the samples.
func (r *bootedRack) readTheRest() {
	must(r, r.store.readUnreadOn(nil))
	for _, d := range r.store.disks.all {
		must(r, r.store.readUnreadOn(d))
	}
	if left := r.store.Unverified() + r.store.Unread(); left > 0 {
		r.Errorf("%d bytes are left to read", left)
	}
}

func TestOneWrongByteIsFoundInALargeImageOnTheSameDevice(t *testing.T) {
	onDataFolderAndOnDisk(t, func(r *bootedRack) {
		flip(r.T, r.blocks[1], func(int) int { return 10 })
		r.bootUntilVerified()
		if r.store.Losses() == 0 && r.store.Unread() == 0 { // a sample may meet that byte
			r.Error("the store vouches for a whole disk by samples")
		}
		if r.readTheRest(); r.store.Losses() == 0 {
			r.Error("the store vouches for a damaged segment")
		}
	})
}

func TestARestartForgetsNeitherWhatIsUnreadNorWhatHasBeenRead(t *testing.T) {
	onDataFolderAndOnDisk(t, func(r *bootedRack) {
		r.bootUntilVerified()
		unread := r.store.Unread()
		r.restart()
		r.tend()
		if after := r.store.Unread(); after == 0 || after != unread {
			r.Errorf("%d bytes were unread, and after a restart %d are", unread, after)
		}
		r.readTheRest()
		r.restart()
		if left := r.store.Unverified() + r.store.Unread(); left > 0 {
			r.Errorf("a restart has %d bytes read again", left)
		}
	})
}

func TestOneWrongByteIsFoundWhenTheOperatorHasAllVerified(t *testing.T) {
	onDataFolderAndOnDisk(t, func(r *bootedRack) {
		flip(r.T, r.blocks[1], func(int) int { return 10 })
		r.options.VerifiesAll = true
		if read := r.bootUntilVerified(); read < 0.99 || r.store.Losses() == 0 {
			r.Errorf("it has read %.2f of its blocks, and counts %d losses", read, r.store.Losses())
		}
	})
}

func TestDamageInASampleHasAllOfThatDiskRead(t *testing.T) {
	onDataFolderAndOnDisk(t, func(r *bootedRack) {
		flip(r.T, r.blocks[0], func(int) int { return 10 })
		holed, err := os.ReadFile(r.blocks[2])
		must(r, err)
		for at := 0; at < len(holed); at += sampleSize / 2 {
			holed[at] ^= 1
		}
		must(r, os.WriteFile(r.blocks[2], holed, 0o600))
		r.bootUntilVerified()
		if !r.store.view.Load().segments[0].hurt.Load() {
			r.Error("the store vouches for a damaged segment")
		}
	})
}

// plant makes segments of one epoch of each of some streams, faster than appending could. They share
// one object on each disk, by hard links. The catalogue does not know them.
func plant(t testing.TB, s *Store, segments, streams, runs, runSize int) {
	block := make([]byte, runSize)
	objectSize := frame.AlignUp(int64(runs * runSize * streams))
	hosts := make([]*host, streams)
	for i := range hosts {
		hosts[i] = newHost(i)
	}
	slices.SortFunc(hosts, func(a, b *host) int { return a.stream.Compare(b.stream) })
	sum := frame.Checksum(block)
	for i := range segments {
		f := s.newFile(uint64(1+i), uint64(1+i), 2)
		f.onDisk = true
		out, err := s.fs.Open(s.path(f), durable.Create)
		must(t, err)
		w := segment.NewWriter(f.id, unsynced{out}, 64<<10, s.unpaced())
		var offset int64
		for _, h := range hosts {
			x := segment.Index{Stream: h.stream, Written: h.now}
			for n := range runs {
				var span chain.Span
				if n == 0 {
					span = h.begin(0).Checkpoint.LinkedSpan()
				} else {
					span = spanOf(h.share(1))
				}
				at := frame.Extent{Offset: offset, Length: int64(runSize)}
				x.Pieces = append(x.Pieces, segment.Piece{Epoch: h.epoch, Received: h.now, Span: span, Extents: []frame.Extent{at}, Sum: sum})
				offset = at.End()
			}
			must(t, w.AddIndex(&x))
		}
		must(t, errors.Join(w.Finish(0, objectSize), out.Close()))

		disk := s.opts.Disks[i%len(s.opts.Disks)]
		shared := filepath.Join(disk, "shared")
		if i < len(s.opts.Disks) {
			must(t, errors.Join(os.WriteFile(shared, nil, 0o600), os.Truncate(shared, objectSize)))
		}
		must(t, os.Link(shared, filepath.Join(disk, Owner{}.String(), f.object())))
	}
	must(t, errors.Join(s.Close(), os.RemoveAll(filepath.Join(s.dir, catalogueDir))))
}

func TestACatalogueThatManyCoresMakeAgainHasEveryStreamWhole(t *testing.T) {
	t.Parallel()
	const segments, streams = 2, 1500
	dir, options := t.TempDir(), Options{Disks: []string{t.TempDir()}, manual: true}
	plant(t, open(t, dir, options), segments, streams, 4, 1)
	s := open(t, dir, options)
	f := s.view.Load().segments[0]
	directory, err := s.findIndexes(f, s.unpaced())
	must(t, err)
	if sections, _ := s.layoutOf(f).Divide(directory.Clusters, 2); len(sections) < 2 || f.Pieces != 4*streams || len(s.account.unread) > 0 {
		t.Fatalf("%d sections have %d pieces, and leave %d streams in doubt", len(sections), f.Pieces, len(s.account.unread))
	}
	for i := range streams {
		name := newHost(i).stream
		held, err := s.Stretches(name)
		if err != nil || len(held) == 0 || held[len(held)-1].Epochs.Last != segments || len(outlines(t, s, name, chain.Everything)) != segments {
			t.Fatalf("of %v it holds %v: %v", name, held, err)
		}
	}
	if contents, _, err := s.contentsOfAll([]*file{f}); len(contents) != streams {
		t.Errorf("a segment's contents name %d streams: %v", len(contents), err)
	}
}

// BenchmarkBoot times a boot with 85,000 segments on sixty disks, each of which is made as slow as one that spins.
func BenchmarkBoot(b *testing.B) {
	dir := b.TempDir()
	root, boot := newMachine(b, dir)
	options := Options{FS: durable.OnMachine(root), manual: true, catalogueOnDisk: true}
	for range 60 {
		options.Disks = append(options.Disks, b.TempDir())
	}
	plant(b, open(b, dir, options), 85_000, 8, 4, segment.MaxRun)
	s := open(b, dir, options)
	for _, f := range s.view.Load().segments {
		for _, v := range []*vouching{&f.ofFile, &f.ofObject} {
			seen, _ := v.get()
			s.vouchFor(f, v, seen)
		}
	}
	must(b, s.Close())

	for b.Loop() {
		boot()
		meter := &bootedDisk{FS: durable.OnMachine(root), spins: true}
		options.FS, options.manual = meter, false
		began, cpu := time.Now(), cpuTime()
		s = open(b, dir, options)
		b.ReportMetric(time.Since(began).Seconds(), "s-to-serve")
		for s.Unverified() > 0 {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(time.Since(began).Seconds(), "s-to-vouch")
		b.ReportMetric((cpuTime() - cpu).Seconds(), "cpu-s")
		b.ReportMetric(float64(meter.read.Load())/1e9, "GB-read")
		if s.Losses() > 0 {
			b.Fatal("the boot has found a loss")
		}
		must(b, s.Close())
	}
}

// BenchmarkRemake times the making of a lost catalogue, for segments of 40,000 streams. Try it with -cpu.
func BenchmarkRemake(b *testing.B) {
	const segments, streams = 60, 40_000
	dir, options := b.TempDir(), Options{Disks: []string{b.TempDir()}, manual: true}
	plant(b, open(b, dir, options), segments, streams, 8, 1)
	for b.Loop() {
		began, cpu := time.Now(), cpuTime()
		s := open(b, dir, options)
		b.ReportMetric(float64(time.Since(began).Microseconds())/(segments*streams), "µs/row")
		b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/(segments*streams), "cpu-µs/row")
		must(b, errors.Join(s.Close(), os.RemoveAll(filepath.Join(dir, catalogueDir))))
	}
}

// BenchmarkLostDisk times what one of sixty disks costs each stream with 90 days, apart from the repair itself.
func BenchmarkLostDisk(b *testing.B) {
	const streams = 4
	dir, options := b.TempDir(), Options{manual: true}
	for range 60 {
		options.Disks = append(options.Disks, b.TempDir())
	}
	plant(b, open(b, dir, options), 85_000, streams, 8, 1)
	s := open(b, dir, options)
	must(b, errors.Join(os.RemoveAll(options.Disks[0]), s.lookAtDisk(s.disks.all[0]), s.checkFiles()))
	report := func(unit string, began time.Duration) {
		b.ReportMetric((cpuTime()-began).Seconds()/streams, unit)
	}
	began := cpuTime()
	must(b, s.readUnread())
	report("doubts-cpu-s/stream", began)
	began = cpuTime()
	for _, name := range s.Streams("") {
		_, err := s.AwaitedStretches(name)
		must(b, err)
	}
	report("awaited-cpu-s/stream", began)
}

// A purge punches holes, which gives a file a new time of change.
func TestTheStoresOwnChangeLeavesASegmentUnreadAndNoSuspect(t *testing.T) {
	onDataFolderAndOnDisk(t, func(r *bootedRack) {
		r.options.FS = durable.OnMachine(r.root) // its files' times do change
		r.boot()
		r.restart()
		r.tend()
		unread, f := r.store.Unread(), r.store.view.Load().segments[0]
		before, _ := f.ofFile.get()
		eventually(r.T, "the file system's clock has gone on", func() bool {
			must(r, r.store.changeKnowingly(f, func() error { return os.Chmod(r.store.path(f), 0o600) }))
			after, _ := f.ofFile.get()
			return after != before
		})
		for _, when := range []string{"at once", "after a restart"} {
			if r.store.Unverified() > 0 || r.store.Unread() != unread || unread == 0 {
				r.Errorf("%s, %d bytes are unverified, and %d of %d unread", when, r.store.Unverified(), r.store.Unread(), unread)
			}
			r.restart()
			r.tend()
		}
	})
}
