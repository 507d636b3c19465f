package sim

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/machine"
)

const roomyDisk = 1 << 40

// A computer outlives the processes that run on it, one after another.
type computer struct {
	world    *world
	name     string
	address  *net.TCPAddr
	distance time.Duration // to the middle of the network

	longestSync atomic.Int64 // a time.Duration
	clockError  atomic.Int64 // a time.Duration
	coresInUse  atomic.Int64 // in percent of one

	// Guarded by world.mu.
	disk     *faultfs.FS
	capacity int64
	process  *process // nil while none runs
	// diskFailed says that a write or a sync was made to fail since the last power
	// cut. The process may then give up, and what it sees may not be on the disk.
	diskFailed bool
	// diskWasFull says that it has been so at some time since the process started.
	diskWasFull bool

	// Guarded by network.mu.
	listener   *listener
	poweredOff bool
}

func (w *world) newComputer(name string) *computer {
	n := w.network
	n.mu.Lock()
	defer n.mu.Unlock()
	c := &computer{world: w, name: name, disk: faultfs.New(), capacity: roomyDisk}
	c.address = &net.TCPAddr{IP: net.IPv4(10, 0, byte(len(n.computers)), 1), Port: port}
	c.distance = n.dice.between(50*time.Microsecond, w.plan.longestDistance)
	c.longestSync.Store(int64(w.plan.longestSync))
	n.computers[c.address.String()] = c
	w.computers = append(w.computers, c)
	return c
}

// now is the computer's wall clock.
func (c *computer) now() time.Time { return time.Now().Add(time.Duration(c.clockError.Load())) }

func (c *computer) setCapacity(bytes int64) {
	c.capacity = bytes
	c.disk.SetCapacity(bytes)
}

// replaceDisk puts other contents on the disk of a computer on which nothing runs.
func (c *computer) replaceDisk(contents *faultfs.FS) {
	c.disk = contents
	c.disk.SetCapacity(c.capacity)
}

// startProcess switches the computer on, if need be, and returns a new process on it.
func (c *computer) startProcess() *process {
	c.world.network.setPower(c, true)
	c.world.network.reset(c) // the connections of its last life
	p := &process{computer: c, disk: c.disk, measured: time.Now()}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	c.process, c.diskWasFull = p, c.capacity != roomyDisk
	return p
}

// kill is kill -9: the kernel hangs up for the process, and keeps what it wrote.
func (c *computer) kill() {
	if c.diskFailed {
		c.cutPower(faultfs.Tear) // a machine is rebooted after its disk has failed
		return
	}
	c.endProcess()
	c.disk = c.disk.Kill()
	c.world.network.reset(c)
}

// cutPower stops the computer without a word to anyone.
func (c *computer) cutPower(loss faultfs.Loss) {
	c.endProcess()
	c.disk, c.diskFailed = c.disk.Crash(loss, c.world.diskDice.seed()), false
	c.world.network.setPower(c, false)
}

// endProcess takes the network from the process, whose disk the caller halts. Its
// goroutines then wind down in their own time, but can leave no mark on anything.
func (c *computer) endProcess() {
	if p := c.process; p != nil {
		c.world.network.unplug(p)
		p.cancel()
	}
	c.process = nil
}

// A process is what one run of a program sees of its computer.
type process struct {
	computer  *computer
	disk      *faultfs.FS
	ctx       context.Context // ends when the process does
	cancel    context.CancelFunc
	afterSync func(file string) // if set, it is told of each sync that succeeds

	mu       sync.Mutex
	used     time.Duration // of the processors,
	measured time.Time     // up to this moment

	// Guarded by network.mu.
	unplugged   bool
	unreachable []*computer
}

var _ machine.Machine = (*process)(nil)

func (p *process) isAlive() bool { return p.ctx.Err() == nil }

// setUnreachable makes every later attempt to connect to these computers fail at once.
func (p *process) setUnreachable(computers []*computer) {
	n := p.computer.world.network
	n.mu.Lock()
	defer n.mu.Unlock()
	p.unreachable = computers
}

// twinWithout returns a process that starts and ends with p, and cannot reach some computers.
func (p *process) twinWithout(computers []*computer) *process {
	return &process{computer: p.computer, disk: p.disk, ctx: p.ctx, cancel: p.cancel, measured: time.Now(), unreachable: computers}
}

func (p *process) Disk() durable.FS { return timedDisk{p.disk, p} }

func (p *process) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return p.computer.world.network.dial(ctx, p, dialer.Timeout, address)
}

func (p *process) ProcessorTime() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used += time.Since(p.measured) * time.Duration(p.computer.coresInUse.Load()) / 100
	p.measured = time.Now()
	return p.used
}

func (p *process) LockFile(name string) (io.Closer, error) { return p.disk.Lock(filepath.Dir(name)) }

// WipeDeadKeys does nothing: no thief in the simulator reads the heap.
func (p *process) WipeDeadKeys() {}

// takeSyncTime lets the simulated time of a sync pass. The catalogue's take none,
// because Pebble syncs some files while it holds a mutex, and the bubble's clock
// stands still while anyone waits for one.
func (p *process) takeSyncTime(name string) {
	c := p.computer
	c.world.trace.add(c.name, []byte(name))
	if p.isAlive() && !strings.Contains(name, "/catalogue") {
		time.Sleep(c.world.diskDice.between(0, time.Duration(c.longestSync.Load())))
	}
}

// takeFailureTime lets time pass when one of Pebble's tables cannot be read, and
// returns the error. A compaction tries again at once, which would stop the clock.
func takeFailureTime(name string, err error) error {
	if err != nil && err != io.EOF && strings.HasSuffix(name, ".sst") {
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

// A timedDisk takes simulated time to sync, so that a fault can fall between a
// write and its sync.
type timedDisk struct {
	*faultfs.FS
	process *process
}

func (d timedDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, takeFailureTime(name, err)
	}
	return timedFile{f, name, d.process}, nil
}

func (d timedDisk) SyncDir(dir string) error {
	d.process.takeSyncTime(dir)
	return d.FS.SyncDir(dir)
}

type timedFile struct {
	durable.File
	name    string
	process *process
}

func (f timedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	return n, takeFailureTime(f.name, err)
}

func (f timedFile) Sync() error {
	f.process.takeSyncTime(f.name)
	err := f.File.Sync()
	if err == nil && f.process.afterSync != nil {
		f.process.afterSync(f.name)
	}
	return err
}

// filesUnder returns the paths of all files in a folder and its subfolders.
func filesUnder(disk durable.FS, dir string) (paths []string) {
	names, _ := disk.List(dir) // a folder that is not there has no files
	for _, name := range names {
		path := filepath.Join(dir, name)
		if _, err := disk.List(path); err == nil {
			paths = append(paths, filesUnder(disk, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}
