package load

import (
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/machine"
)

// A fillingMachine is the real one, but in some periods of the run another program
// has all of its disk. No file can grow then, and what is freed is taken at once.
type fillingMachine struct {
	machine.Real
	periods []workload.Period
	start   atomic.Pointer[time.Time] // of the run, once that is known
}

func (m *fillingMachine) Disk() durable.FS { return fillingDisk{durable.OS, m} }

func (m *fillingMachine) isFull() bool {
	start := m.start.Load()
	if start == nil {
		return false
	}
	now := time.Since(*start)
	return slices.ContainsFunc(m.periods, func(p workload.Period) bool {
		return p.At.Duration() <= now && now < p.End().Duration()
	})
}

type fillingDisk struct {
	durable.FS
	machine *fillingMachine
}

func (d fillingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return fillingFile{f, name, d.machine}, nil
}

type fillingFile struct {
	durable.File
	name    string
	machine *fillingMachine
}

func (f fillingFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.machine.isFull() {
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
