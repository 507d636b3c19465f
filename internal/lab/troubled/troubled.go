// Package troubled runs an honest server on a machine that is in trouble: its
// clock is wrong, or its disk is full. The product has no flag for either, and
// only root could cause them for real, so the server is given a clock and a disk
// that follow a small file, which the lab rewrites while it runs.
package troubled

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/server"
)

// lookEvery is how soon a server follows a change of its file.
const lookEvery = 20 * time.Millisecond

// Config says which server to run.
type Config struct {
	ClusterFile string
	Identity    string
	Data        string
	Listen      string // default: its address in the cluster file
	TroubleFile string // a cluster.Trouble, in JSON
	MemoryLimit int64  // bytes; zero leaves the default
	Logger      *slog.Logger
}

// Serve runs the server until ctx ends.
func Serve(ctx context.Context, c Config) (err error) {
	trusted, err := identity.LoadCluster(c.ClusterFile)
	if err != nil {
		return err
	}
	id, err := identity.Load(c.Identity)
	if err != nil {
		return err
	}
	m := &machine{file: c.TroubleFile}
	if err := m.read(); err != nil {
		return err
	}
	go m.follow(ctx, c.Logger)

	config := server.Config{Cluster: trusted, ClusterFile: c.ClusterFile, Identity: id, Data: c.Data, Logger: c.Logger, Now: m.now}
	config.Store.FS = disk{durable.OS, m}
	if config.Limits, err = applyLimits(c.MemoryLimit); err != nil {
		return err
	}
	s, err := server.Open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	listener, err := net.Listen("tcp", cmp.Or(c.Listen, s.Address()))
	if err != nil {
		return err
	}
	return s.Serve(ctx, listener)
}

// applyLimits holds the process to its limits, as 'shardwitness serve' does.
func applyLimits(memory int64) (budget.Limits, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return budget.Limits{}, err
	}
	limits := budget.Limits{OpenFiles: int(min(files.Cur, 1<<30)), Memory: memory}
	if memory > 0 {
		debug.SetMemoryLimit(budget.Divide(limits).Heap)
	}
	return limits, nil
}

// A machine has the trouble that its file last named.
type machine struct {
	file    string
	trouble atomic.Pointer[cluster.Trouble]
}

func (m *machine) read() error {
	text, err := os.ReadFile(m.file)
	if err != nil {
		return err
	}
	trouble := new(cluster.Trouble)
	if err := json.Unmarshal(text, trouble); err != nil {
		return err
	}
	m.trouble.Store(trouble)
	return nil
}

func (m *machine) follow(ctx context.Context, log *slog.Logger) {
	tick := time.NewTicker(lookEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if err := m.read(); err != nil {
			log.Error("the lab's file cannot be read, so the trouble stays as it is", "error", err)
			return
		}
	}
}

func (m *machine) now() time.Time {
	trouble := m.trouble.Load()
	if trouble.ClockStoppedAt != 0 {
		return time.UnixMicro(trouble.ClockStoppedAt)
	}
	// Add would move the monotonic reading too, which no real change of the clock does.
	return time.Now().Round(0).Add(trouble.ClockOffset)
}

func (m *machine) diskFull() bool { return m.trouble.Load().DiskFull }

// A disk is the real one, until something else takes all its room. From then on
// no file can grow, and what the server frees is taken at once too.
type disk struct {
	durable.FS
	machine *machine
}

func (d disk) Space(dir string) (free, total int64, err error) {
	free, total, err = d.FS.Space(dir)
	if d.machine.diskFull() {
		free = 0
	}
	return free, total, err
}

func (d disk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return file{f, name, d.machine}, nil
}

type file struct {
	durable.File
	name    string
	machine *machine
}

func (f file) WriteAt(b []byte, offset int64) (int, error) {
	if f.machine.diskFull() {
		size, err := f.Size()
		if err != nil {
			return 0, err
		}
		if offset+int64(len(b)) > size {
			return 0, &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
		}
	}
	return f.File.WriteAt(b, offset)
}

func (f file) Sync() error {
	time.Sleep(f.machine.trouble.Load().SyncDelay)
	return f.File.Sync()
}
